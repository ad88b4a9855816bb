package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/samber/lo"
	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/mail/sweep"
)

func newSweep() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sweep",
		Short: "Move unread copies of reported spam to Junk, and back if they are cleared",
		Long: `Move the unread copies of reported spam from your users' inboxes to Junk, through Dovecot.

It finds the last week's mail that would now be "spam". One that it has moved goes back to the inbox
if it is cleared or allowed, if its sender is known, or if this site's own reports of it are withdrawn.
It deletes nothing, and leaves alone what a user has read, flagged, filed elsewhere or moved back.

Run it each minute, on the node's machine, as a user who may run doveadm. It prints a line for each move.`,
		Example: "  sudo tallyfold sweep --dry-run\n  sudo tallyfold sweep --junk INBOX.Spam --user '*@example.org'",
		Args:    cobra.NoArgs,
	}
	a, flags := newAsker(cmd), cmd.Flags()
	var s sweep.Sweeper
	flags.BoolVar(&s.DryRun, "dry-run", false, "print the moves, and make none")
	flags.StringVar(&s.Junk, "junk", "Junk", "the `folder` for spam; it is made for a user who has none")
	flags.StringArrayVar(&s.Dovecot.Users, "user", nil, "sweep only for this `user`, who may have wildcards (default: all that Dovecot can list)")
	doveadm := flags.String("doveadm", "doveadm", "the `command` that runs doveadm, such as \"docker exec mail doveadm\"")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if s.Junk == "" || strings.EqualFold(s.Junk, "INBOX") || strings.ContainsAny(s.Junk, "*%") {
			return errors.New("--junk must name one folder, other than INBOX")
		}
		s.Dovecot.Command = strings.Fields(*doveadm)
		if _, err := exec.LookPath(lo.FirstOrEmpty(s.Dovecot.Command)); err != nil {
			return fmt.Errorf("%w; install Dovecot, or give --doveadm", err)
		}
		node, err := a.connect()
		if err != nil {
			return err
		}
		if !s.DryRun {
			if s.Dovecot.Lock, err = lockSweeps(a.api.address); err != nil {
				return err
			}
			defer s.Dovecot.Lock.Close()
		}
		if standing, err := node.Status(cmd.Context()); err == nil && standing.Stale {
			cmd.PrintErrln("The node is stale, so some moves may wait for a later sweep; `tallyfold status` says why.")
		}
		copies, err := node.CopiesNow(cmd.Context())
		if err != nil {
			return advise(err, a.api.address)
		}
		out, verb := cmd.OutOrStdout(), lo.Ternary(s.DryRun, "would move", "moved")
		s.Tell = func(m sweep.Move) {
			if a.json {
				_ = json.NewEncoder(out).Encode(m) // The moves matter more than their log.
			} else {
				fmt.Fprintf(out, "%s: %s to %s: queue_id=%s message_id=%s\n", m.User, verb, m.To, m.QueueID, m.MessageID)
			}
		}
		s.Warn = func(user string, messages int) {
			cmd.PrintErrf("%s: left %d in INBOX that the reader may have fetched from %s. To tell, Dovecot needs our recipe for that folder (imapsieve_mailbox2_from); see docs/spam.md.\n", user, messages, s.Junk)
		}
		return s.Run(cmd.Context(), copies)
	}
	return cmd
}

// lockSweeps takes a name in Linux's abstract namespace, which needs no folder, and is free again once the file is closed.
func lockSweeps(api string) (*os.File, error) {
	name, err := net.ListenUnix("unix", &net.UnixAddr{Name: "@tallyfold-sweep-" + api})
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, errors.New("another sweep is running; give this again once that has ended")
	}
	if err != nil {
		return nil, err
	}
	defer name.Close()
	return name.File()
}
