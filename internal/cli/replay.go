package cli

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/replay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/access"
)

func newReplay() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replay MAILBOX...",
		Short: "Show what your Inbox and your Junk would have scored, and the campaigns in them",
		Long: `Show what your Inbox and your Junk would have scored, and the campaigns in them.

A MAILBOX is an mbox file, a Maildir, or a folder of those or of single messages. It is only read,
and neither a node nor the network is used. Each message stands for a copy that another relay got.
As in a small network with the default settings, four copies list a key if they come within a window of
a week, and it then scores for seven days. A network also sees the copies that you did not get.

Junk is what is in a folder with a name such as Junk or Spam. Each such message is taken to be reported
as it arrives. Sent mail is not scored. All else that is not deleted counts as the Inbox, and the earliest
quarter of that seeds the relay.

Senders become known as they would at a new relay. No signature is checked: a message counts as
signed if your server's Authentication-Results says that DKIM passed for its author's domain.`,
		Example: "  tallyfold replay ~/Maildir\n  tallyfold replay --scored inbox.mbox --junk unwanted.mbox",
	}
	flags, rule := cmd.Flags(), replay.Rule{Window: roster.MaxWindow}
	flags.IntVar(&rule.Copies, "copies", replay.NetworkCopies, "list a text once this many messages have had its key")
	flags.Var((*roster.WindowFlag)(&rule.Window), "window", "count as a network with this window does, in whole epochs of five minutes")
	flags.DurationVar(&rule.Within, "within", 0, "count the copies that are exactly this recent, instead")
	cmd.MarkFlagsMutuallyExclusive("window", "within")
	top := flags.Uint("top", 20, "how many campaigns to show")
	marked := flags.Bool("marked", false, "list every message that would have been marked, instead of the campaigns")
	scored := flags.Bool("scored", false, "list every message that would have had a score, instead of the campaigns")
	cmd.MarkFlagsMutuallyExclusive("marked", "scored")
	junk := flags.StringArray("junk", nil, "take all of this `mailbox` for Junk, whatever its name")
	own := ownFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		switch {
		case len(paths)+len(*junk) == 0:
			return errors.New("name a mailbox, as in `tallyfold replay ~/Maildir`")
		case rule.Copies < 1:
			return errors.New("--copies must be at least 1")
		case rule.Within <= 0 && flags.Changed("within"):
			return errors.New("--within must be above zero, such as 24h")
		}
		ours, err := own()
		if err != nil {
			return err
		}
		mail, err := replay.ReadFolders(cmd.Context(), paths, *junk, ours, cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		unreported := mail.Run(rule)
		out := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		printOutcomes(out, mail.Received)
		printScores(out, mail, unreported)
		switch {
		case *marked:
			printMarked(out, mail.Received)
		case *scored:
			printScored(out, mail)
		default:
			printCampaigns(out, replay.Campaigns(mail.Received, rule.Copies), rule.Copies, *top)
		}
		return out.Flush()
	}
	return cmd
}

// ownFlag returns what reads the flag.
func ownFlag(cmd *cobra.Command) func() ([]netip.Prefix, error) {
	own := cmd.Flags().StringSlice("own", nil, "the public `networks` of your own servers in other domains, if they have passed this mail on")
	return func() ([]netip.Prefix, error) {
		networks, err := access.ParseNetworks(*own)
		if err != nil {
			return nil, fmt.Errorf("--own: %w", err)
		}
		return networks, nil
	}
}

// printScores is given how many of the Inbox and of Junk score if nothing is reported.
func printScores(out io.Writer, mail *replay.Folders, unreported [2]int) {
	line := func(label string, counts [2]int) {
		fmt.Fprint(out, label)
		for i, folder := range [][]*replay.Message{mail.Inbox, mail.Junk} {
			fmt.Fprintf(out, "\t%d\t%.2f%%", counts[i], 100*float64(counts[i])/float64(max(1, len(folder))))
		}
		fmt.Fprintln(out)
	}
	fmt.Fprintln(out, "\nSCORE\tSTATUS\tINBOX\t\tJUNK")
	for _, f := range judge.Scores {
		line(fmt.Sprintf("%v\t%s", f.Score, f.Status), mail.Count(func(m *replay.Message) bool { return m.Finding.Status == f.Status }))
	}
	line("0\t", mail.Count(func(m *replay.Message) bool { return m.Finding.Score == 0 }))
	line("any\t", mail.Count(func(m *replay.Message) bool { return m.Finding.Score > 0 }))
	line("any\twith no reports", unreported)
	if len(mail.Junk) == 0 {
		fmt.Fprintln(out, "\nNo folder of junk was found, so nothing was reported as spam. Name one with --junk.")
	}
}

func printScored(out io.Writer, mail *replay.Folders) {
	fmt.Fprintln(out, "\nFOLDER\tSCORE\tSTATUS\tARRIVED\tFROM\tSUBJECT\tFILE")
	for i, folder := range [][]*replay.Message{mail.Inbox, mail.Junk} {
		for _, m := range folder {
			if f := m.Finding; f.Score > 0 {
				fmt.Fprintf(out, "%s\t%v\t%s\t%s\t%s\t%s\t%s\n",
					[]string{"Inbox", "Junk"}[i], f.Score, f.Status, arrivalDay(m), forTerminal(m.From, 40), forTerminal(m.Subject, 60), m.Name)
			}
		}
	}
}

func printOutcomes(out io.Writer, messages []*replay.Message) {
	fmt.Fprintf(out, "Messages read: %d\n", len(messages))
	for _, line := range []struct {
		outcome replay.Outcome
		label   string
	}{
		{replay.Marked, "would have been marked"},
		{replay.Unmarked, "not marked"},
		{replay.Exempt, "exempt, from known senders"},
		{replay.Uncounted, "signed, personal or too short to mark"},
	} {
		n := replay.Count(messages, line.outcome)
		fmt.Fprintf(out, "  %s\t%d\t%.1f%%\n", line.label, n, 100*float64(n)/float64(len(messages)))
	}
}

func printCampaigns(out io.Writer, campaigns []replay.Campaign, moreThan int, top uint) {
	fmt.Fprintf(out, "\nCampaigns of more than %d messages: %d\n", moreThan, len(campaigns))
	if len(campaigns) == 0 {
		return
	}
	fmt.Fprintln(out, "MESSAGES\tMARKED\tEXEMPT\tSENDERS\tFIRST\tLAST\tLAST FROM\tLAST SUBJECT")
	for _, c := range campaigns[:min(top, uint(len(campaigns)))] {
		first, last := c[0], c[len(c)-1]
		fmt.Fprintf(out, "%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s\n",
			len(c), replay.Count(c, replay.Marked), replay.Count(c, replay.Exempt), c.Senders(),
			arrivalDay(first), arrivalDay(last), forTerminal(last.From, 30), forTerminal(last.Subject, 45))
	}
	fmt.Fprintln(out, "\n--top shows more of them, and --scored lists each message that has a score.")
}

func printMarked(out io.Writer, messages []*replay.Message) {
	fmt.Fprintln(out, "\nARRIVED\tFROM\tSUBJECT\tFILE")
	for _, m := range messages {
		if m.Outcome == replay.Marked {
			fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", arrivalDay(m), forTerminal(m.From, 40), forTerminal(m.Subject, 60), m.Name)
		}
	}
}

func arrivalDay(m *replay.Message) string {
	if m.Arrived.IsZero() {
		return "-"
	}
	return m.Arrived.Format(time.DateOnly)
}

// forTerminal shortens a sender's text, and takes out what could act on a terminal.
func forTerminal(text string, most int) string {
	var kept []rune
	for _, r := range text {
		if len(kept) == most {
			return string(kept[:most-1]) + "…"
		}
		if !unicode.IsPrint(r) {
			r = ' '
		}
		kept = append(kept, r)
	}
	return string(kept)
}
