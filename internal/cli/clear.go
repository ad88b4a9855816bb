package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/mail/keyset"
)

func newClear() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "clear MESSAGE|FINGERPRINT...",
		Short: "Ask that a message be marked no more, anywhere",
		Long: `Ask that a message be marked no more. Once more members than may lie have asked, or a quorum
of the authorities, every member and follower stops scoring it. Its count stays as it is.

MESSAGE is a file with its header, or - for standard input. That asks for all its keys, its Pyzor
digest too. A FINGERPRINT from a mark or a refusal clears all mail that has it. That of a hint
ends only that hint.

The keys and the reason are public. The message does not leave this machine.`,
		Example: `  tallyfold clear newsletter.eml --reason "the parish newsletter"
  tallyfold clear --list
  tallyfold clear newsletter.eml --authority authority
  tallyfold clear newsletter.eml --undo`,
	}
	a, flags := newAsker(cmd), cmd.Flags()
	reason := flags.String("reason", "", "one line of `text` for the other operators")
	life := flags.Duration("for", clearing.DefaultLife, "how long the request lasts, up to a year")
	undo := flags.Bool("undo", false, "take the request back")
	signer := flags.String("signer", "", "take the message as signed by its author's `domain`, whatever its header says")
	authority := flags.String("authority", "", "ask as the authority whose `folder` this is; with no message, give its requests again")
	list := flags.Bool("list", false, "show what anyone asks to clear, and how many do")
	for _, other := range []string{"reason", "for", "undo", "signer", "authority"} {
		cmd.MarkFlagsMutuallyExclusive("list", other)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *list == (len(args) > 0) && (*authority == "" || *undo) {
			return errors.New("name a message or a fingerprint, or else give --list")
		}
		if *list {
			_, err := ask(cmd, a, func(ctx context.Context, c *client.Client) (client.Clearings, error) { return c.ClearingsAsked(ctx) }, showClearings)
			return err
		}
		changes := make([]clearing.Change, len(args))
		for i, arg := range args { // All are read first, so that a slip in one asks for none.
			keys, err := keysToClear(cmd.InOrStdin(), arg, *signer)
			if err == nil {
				changes[i], err = clearing.NewChange(keys, *reason, time.Now(), *life, *undo)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", arg, err)
			}
		}
		if *authority != "" {
			return clearAsAuthority(cmd, a, *authority, changes)
		}
		for i, change := range changes {
			if _, err := ask(cmd, a, func(ctx context.Context, c *client.Client) (client.ClearingCertificate, error) {
				return c.Clear(ctx, asRequest(change))
			}, showAsked(change)); err != nil {
				return fmt.Errorf("%s: %w", args[i], err)
			}
		}
		return nil
	}
	return cmd
}

// keysToClear takes an argument for a fingerprint only if no file has that name.
func keysToClear(stdin io.Reader, arg, signer string) (keys [][]byte, err error) {
	r := client.ClearRequest{Signer: signer}
	if arg == "-" {
		r.Message, err = io.ReadAll(stdin)
	} else {
		r.Message, err = os.ReadFile(arg)
	}
	if errors.Is(err, fs.ErrNotExist) {
		r.Fingerprints = asListed([]string{strings.TrimPrefix(arg, "fingerprint=")})
		if keys, err = keyset.Named(r); err != nil {
			err = errors.New("there is no such file, and it is no fingerprint in hex")
		}
		return keys, err
	}
	if err != nil {
		return nil, err
	}
	return keyset.Named(r)
}

func asRequest(c clearing.Change) client.ClearRequest {
	r := client.ClearRequest{Reason: c.Reason, ForSeconds: uint32(c.Until - c.Made), Undo: c.Undo}
	for _, key := range c.Keys {
		r.Fingerprints = append(r.Fingerprints, hex.EncodeToString([]byte(key)))
	}
	return r
}

func showAsked(change clearing.Change) func(io.Writer, client.ClearingCertificate) {
	return func(w io.Writer, c client.ClearingCertificate) {
		if change.Undo {
			fmt.Fprintf(w, "Undone:\t%s\n", c.Fingerprint)
			if c.Own {
				fmt.Fprintln(w, "Still asked:\tby another request of yours; undo its file or fingerprint to end it")
			}
		} else {
			fmt.Fprintf(w, "Asked:\t%s, of %d keys in all, until %s\n", c.Fingerprint, len(change.Keys), minute(time.Unix(change.Until, 0)))
		}
		showClearing(w, c)
	}
}

func showClearing(w io.Writer, c client.ClearingCertificate) {
	fmt.Fprintf(w, "Cleared:\t%s\n", describeClearing(c.Clearing))
	fmt.Fprintf(w, "Members:\t%d of the %d needed\nAuthorities:\t%d of the %d needed\n", c.Members, c.MembersNeeded, c.Authorities, c.AuthoritiesNeeded)
}

func showAskers(w io.Writer, askers []client.Asker) {
	for _, a := range askers {
		who := fmt.Sprintf("Authority %.8x", []byte(a.Authority))
		if a.Member != nil {
			who = fmt.Sprint("Member ", *a.Member)
		}
		fmt.Fprintf(w, "%s:\tasked %s, until %s%s\n", who, minute(a.Made), minute(a.Until), quoted(": ", a.Reason))
	}
}

func showClearings(w io.Writer, all client.Clearings) {
	if len(all.Clearings) == 0 {
		fmt.Fprintln(w, "Nobody asks to clear anything.")
	} else {
		fmt.Fprintln(w, "FINGERPRINT\tMEMBERS\tAUTHORITIES\tOURS\tCLEARED\tREASON")
	}
	for _, c := range all.Clearings {
		fmt.Fprintf(w, "%s\t%d of %d\t%d of %d\t%s\t%s\t%s\n", c.Fingerprint, c.Members, all.MembersNeeded, c.Authorities, all.AuthoritiesNeeded,
			map[bool]string{false: "no", true: "yes"}[c.Own], describeClearing(c), quoted("", c.Reason))
	}
	fmt.Fprintln(w, describeStanding(all.Standing))
}

func describeClearing(c client.Clearing) string {
	if c.Cleared {
		return "until " + minute(c.Until)
	}
	return "no"
}

func minute(t time.Time) string { return t.UTC().Format("2006-01-02 15:04 UTC") }

// quoted keeps a stranger's text from steering the terminal.
func quoted(before, text string) string {
	if text == "" {
		return ""
	}
	return fmt.Sprintf("%s%q", before, text)
}
