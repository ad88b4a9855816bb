package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/score"
	"tallyfold.org/tallyfold/internal/node/access"
)

func scoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "score FOLDER...",
		Short: "Score the keys of mail on real corpora, beside Pyzor's and Rspamd's",
		Long: `Score the keys of mail on real corpora, beside Pyzor's and Rspamd's.

Each FOLDER is one corpus, of which the later half is scored. Its messages are in folders with names such as
spam, spam-2 or easy-ham. If they are all of one kind, write spam=FOLDER or ham=FOLDER.
It needs Debian's pyzor and rspamd, and no network. docs/keys.md defines the figures.`,
		Example: "  tallylab score out/sa spam=phishing_pot/email ham=$HOME/Maildir",
		Args:    cobra.MinimumNArgs(1),
	}
	// Scoring alone needs neither program; the time that it saves was not measured. It is off because the figures are
	// meant to be compared. Turn it on where they are not installed. See journal/near-keys.md.
	alone := cmd.Flags().Bool("alone", false, "leave out Pyzor and Rspamd")
	// Tuning keeps a recipe from being fitted to the mail that judges it; that gain was not measured. It is off because
	// published figures are of the later half. Turn it on while changing the recipe. See journal/near-keys.md.
	tuning := cmd.Flags().Bool("tuning", false, "score the earlier half and leave the later unseen, as is right while changing the recipe")
	reports := cmd.Flags().Bool("reports", false, "instead, show what relays catch, and what wanted mail they hit, if spam is reported")
	own := cmd.Flags().StringSlice("own", nil, "the `networks` of the receivers' own servers, for --reports")
	cmd.RunE = func(cmd *cobra.Command, folders []string) error {
		ours, err := access.ParseNetworks(*own)
		if err != nil {
			return fmt.Errorf("--own: %w", err)
		}
		var corpora []*score.Corpus
		for _, folder := range folders {
			c, err := score.Load(folder, *tuning)
			if err != nil {
				return err
			}
			if c.LeftOut > 0 {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s: leaving out %d messages that have no date or are there twice\n", c.Name, c.LeftOut)
			}
			corpora = append(corpora, c)
		}
		if *reports {
			sheets, err := score.Catch(cmd.Context(), corpora, ours, *alone)
			if err == nil {
				score.Print(cmd.OutOrStdout(), corpora, sheets...)
			}
			return err
		}
		score.Edit(corpora)
		methods := []score.Method{score.Marks, score.Hints}
		if !*alone {
			methods = append(methods, score.Pyzor, score.Rspamd)
		}
		var sheets []*score.Sheet
		for _, method := range methods {
			fmt.Fprintf(cmd.ErrOrStderr(), "scoring %s\n", method.Name)
			sheet, err := score.Score(cmd.Context(), method, corpora)
			if err != nil {
				return err
			}
			sheets = append(sheets, sheet)
		}
		out := cmd.OutOrStdout()
		score.Print(out, corpora, sheets...)
		fmt.Fprintln(out)
		score.Print(out, corpora, score.Scopes(corpora))
		return nil
	}
	return cmd
}
