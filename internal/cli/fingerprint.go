package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/scan"
)

func newFingerprint() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fingerprint [FILE]",
		Short: "Print the fingerprint of a mail message",
		Long: `Print the fingerprint under which the milter counts a message's text.

The message, with its header, is read from FILE or from standard input.`,
		Example: `  tallyfold check --scheme claim "$(tallyfold fingerprint message.eml)"`,
		Args:    cobra.MaximumNArgs(1),
	}
	signer := cmd.Flags().String("signer", "", "print the name under which a gateway stamps the text when this `domain` has signed it")
	cmd.RunE = func(cmd *cobra.Command, files []string) error {
		raw, err := readMessage(cmd.InOrStdin(), files)
		if err != nil {
			return err
		}
		keys := fingerprint.Read(raw).Keys(fingerprint.Sender{Domain: *signer}).Report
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

func readMessage(in io.Reader, files []string) ([]byte, error) {
	if len(files) > 0 {
		f, err := os.Open(files[0])
		if err != nil {
			return nil, err
		}
		defer f.Close()
		in = f
	}
	raw, err := io.ReadAll(io.LimitReader(in, scan.MaxMessageBytes+1))
	if len(raw) > scan.MaxMessageBytes {
		return nil, fmt.Errorf("a message of more than %d MiB is never counted", scan.MaxMessageBytes>>20)
	}
	// A message saved from a mailbox begins with a line that is no header.
	if bytes.HasPrefix(raw, []byte("From ")) {
		_, raw, _ = bytes.Cut(raw, []byte("\n"))
	}
	return raw, err
}
