package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/keyset"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
)

func newFingerprint() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fingerprint [FILE]",
		Short: "Print the keys of a mail message",
		Long: `Print the key whose listing would mark a message, and exit 1 if it has none.

Signed mail has none, and nor has mail that may be one person's, such as a bounce or a code.
Only reports of spam, which have other keys, can mark such mail.
With --all, the keys that can only hint are printed too, one a line, each followed by its kind.

The message, with its header, is read from FILE or from standard input. Of an mbox, the first is taken.
Mail with an aligned DKIM signature has other keys than mail without. No signature is checked here:
its X-Tallyfold is believed, or else your server's Authentication-Results.
Its keys are others again at a relay that accepted the
sender on an earlier day. The recipe is "` + fingerprint.Version + `".`,
		Example: `  tallyfold fingerprint message.eml | xargs -n 1 tallyfold check`,
		Args:    cobra.MaximumNArgs(1),
	}
	signer := cmd.Flags().String("signer", "", "take the message as signed by its author's `domain`, whatever its header says")
	familiar := cmd.Flags().Bool("familiar", false, "print the keys at a relay that accepted the signed sender on an earlier day")
	all := cmd.Flags().Bool("all", false, "also print the keys that only hint, each followed by its kind")
	cmd.RunE = func(cmd *cobra.Command, files []string) error {
		raw, err := firstMessage(cmd.InOrStdin(), files)
		if errors.Is(err, errMoreMessages) {
			fmt.Fprintln(cmd.ErrOrStderr(), "This is a mailbox, and only its first message was read; `tallyfold replay` reads them all.")
		} else if err != nil {
			return err
		}
		m, sketch := keyset.Describe(raw, *signer)
		lines := keyLines(m, *familiar && m.Aligned, *all)
		if len(lines) == 0 {
			why := cmp.Or(sketch.Spared, "its sender has signed it")
			return fmt.Errorf("this message is never marked by a count of deliveries: %s; --all prints any keys that hint", why)
		}
		_, err = cmd.OutOrStdout().Write(lines)
		return err
	}
	return cmd
}

// keyLines has the keys that a relay with no stock looks up.
func keyLines(m client.Message, familiar, hints bool) (lines []byte) {
	traits := m.Traits
	m.Traits = nil
	plan := judge.PlanFor(m, familiar, nil)
	for _, key := range plan.Marks {
		lines = fmt.Appendf(lines, "%x\n", key)
	}
	if !hints {
		return lines
	}
	for _, key := range plan.Body {
		lines = fmt.Appendf(lines, "%x copy\n", key)
	}
	if plan.Trusted {
		return lines
	}
	for _, t := range traits {
		for _, key := range fingerprint.ScopeOf(m).Sought(t) {
			lines = fmt.Appendf(lines, "%x %s\n", key, t.Kind)
		}
	}
	return lines
}

var errMoreMessages = errors.New("there is more than one message")

// firstMessage returns it even with errMoreMessages.
func firstMessage(in io.Reader, files []string) (raw []byte, err error) {
	if len(files) > 0 {
		f, err := os.Open(files[0])
		if err != nil {
			return nil, err
		}
		defer f.Close()
		if info, err := f.Stat(); err == nil && info.IsDir() {
			return nil, fmt.Errorf("%s is a folder; name one message in it, or try `tallyfold replay %[1]s`", files[0])
		}
		in = f
	}
	found := false
	err = mailbox.Split(in, "", func(m mailbox.Message) error {
		if found {
			return errMoreMessages
		}
		raw, found = m.Raw, true
		return nil
	})
	return raw, err
}
