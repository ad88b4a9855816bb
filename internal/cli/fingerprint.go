package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
)

func newFingerprint() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fingerprint [FILE]",
		Short: "Print the keys of a mail message",
		Long: `Print the keys that a relay would report for a message, one a line, and exit 1 if it has none.

The message, with its header, is read from FILE or from standard input. Of an mbox, the first is taken.
Mail with an aligned DKIM signature has other keys than mail without. No signature is checked here:
the topmost Authentication-Results is believed. Its keys are others again at a relay that accepted the
sender on an earlier day. The recipe is "` + fingerprint.Version + `".`,
		Example: `  tallyfold fingerprint message.eml | xargs -n 1 tallyfold check`,
		Args:    cobra.MaximumNArgs(1),
	}
	signer := cmd.Flags().String("signer", "", "take the message as signed by its author's `domain`, whatever its header says")
	familiar := cmd.Flags().Bool("familiar", false, "print the keys at a relay that accepted the signed sender on an earlier day")
	cmd.RunE = func(cmd *cobra.Command, files []string) error {
		raw, err := firstMessage(cmd.InOrStdin(), files)
		if errors.Is(err, errMoreMessages) {
			fmt.Fprintln(cmd.ErrOrStderr(), "This is a mailbox, and only its first message was read; `tallyfold replay` reads them all.")
		} else if err != nil {
			return err
		}
		from := fingerprint.Sender{Domain: strings.ToLower(*signer), Familiar: *familiar}
		if from.Domain == "" {
			from.Domain = mailbox.Describe(raw).Aligned
		}
		keys := fingerprint.Read(raw).Keys(from)
		if len(keys) == 0 {
			return errors.New("this message is empty or nearly so, and is never counted; was its header left out?")
		}
		for _, key := range keys {
			if _, err := fmt.Fprintf(cmd.OutOrStdout(), "%x\n", key); err != nil {
				return err
			}
		}
		return nil
	}
	return cmd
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
