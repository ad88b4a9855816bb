package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/connect"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
)

func newSend() *cobra.Command {
	var o postfixFlags
	cmd := &cobra.Command{
		Use:   "send FILE",
		Short: "Send a message through this machine's Postfix, and say what it scored",
		Long: `Send gives a message to this machine's Postfix, as a stranger would, and then says what "tallyfold why" does.
The message is counted, and really delivered: to the postmaster, or to --to.`,
		Example: "  tallyfold send /usr/share/doc/tallyfold/contrib/sample/phish.eml",
		Args:    cobra.ExactArgs(1),
	}
	o.add(cmd)
	a := newAsker(cmd)
	cmd.RunE = func(cmd *cobra.Command, files []string) error {
		id, err := o.send(cmd.Context(), files[0])
		if err != nil {
			return err
		}
		_, err = ask(cmd, a, func(ctx context.Context, node *client.Client) ([]explanation, error) {
			all, err := explainQueueID(ctx, node, id)
			if errors.Is(err, errUnknownID) {
				return nil, errors.New("this node has no record of it, so read its X-Tallyfold header in the mailbox. The node keeps none of mail that is allowed, known or too short to count. If there is no header, give `sudo tallyfold doctor`")
			}
			if err != nil {
				return nil, err
			}
			return all, addEvidence(ctx, node, all, nodeFlags(cmd))
		}, showExplanations)
		if err != nil {
			return fmt.Errorf("it is queued as %s, but %w", id, err)
		}
		return nil
	}
	return cmd
}

func (f postfixFlags) send(ctx context.Context, file string) (queueID string, err error) {
	message, err := firstMessage(nil, []string{file})
	if err != nil {
		return "", err
	}
	if !mailbox.IsMessage(message) {
		return "", fmt.Errorf("%s is not mail; give a whole message, with its header", file)
	}
	postfix, err := connect.ReadPostfix(ctx, f.config)
	if err != nil {
		return "", err
	}
	ports, err := postfix.Ports(f.service)
	if err != nil {
		return "", err
	}
	return postfix.Send(ctx, ports[0], f.to, message)
}
