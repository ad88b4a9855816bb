package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/watch"
)

func newWatch() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch",
		Short: "Print each new listing and clearing, with this relay's earlier copies",
		Long: `Watch prints what is listed or cleared now, and then each new listing and clearing, until SIGINT or SIGTERM.
A listing comes with the queue ids and Message-IDs of the copies that this relay received before it,
and a clearing with those that it had scored. So do this site's own reports of spam,
and their withdrawals, with or without a network. With --json each is one line.

While the node is down or stale it waits, and then catches up.`,
		Args: cobra.NoArgs,
	}
	a := newAsker(cmd)
	since := cmd.Flags().Duration("since", 0, "also print the lapsed listings of so long a `time`, if this relay has copies")
	noCopies := cmd.Flags().Bool("no-copies", false, "leave the copies out, which a node gives only on its own machine")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		// systemd takes a death by that for a clean end. Its notes are not written aside, where one could land in the middle of an event.
		signal.Ignore(syscall.SIGPIPE)
		node, err := a.connect()
		if err != nil {
			return err
		}
		// An address that was typed may be wrong. The node of a folder is only down.
		if _, err := node.Status(cmd.Context()); err != nil && !unavailable(err) && cmd.Flags().Changed("api") {
			return advise(err, a.api.address)
		}
		out := bufio.NewWriter(cmd.OutOrStdout())
		w := watch.Watcher{Node: node, NoCopies: *noCopies}
		w.Tell = func(events []watch.Event) error {
			for _, e := range events {
				showEvent(out, e, a.json)
			}
			return out.Flush()
		}
		w.Trouble = func(err error) {
			if err != nil {
				cmd.PrintErrln("Waiting:", err)
			} else {
				cmd.PrintErrln("Caught up.")
			}
		}
		if *since > 0 {
			w.Since = time.Now().Add(-*since)
		}
		err = w.Run(cmd.Context())
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == http.StatusForbidden {
			return fmt.Errorf("%w; or give --no-copies", err)
		}
		return err
	}
	return cmd
}

func showEvent(out io.Writer, e watch.Event, asJSON bool) {
	if asJSON {
		encoder := json.NewEncoder(out)
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(e) // Flush returns the error.
		return
	}
	fmt.Fprintf(out, "%s %s %s", e.At.Format(time.RFC3339), e.Kind, e.Fingerprint)
	if e.Local {
		fmt.Fprint(out, " at this site")
	} else if e.Kind == watch.Listed {
		fmt.Fprintf(out, " %s by %s", e.Status, e.Scheme)
	}
	fmt.Fprintln(out)
	for _, c := range e.Copies {
		fmt.Fprintf(out, "  %s %s: server=%s queue_id=%s message_id=%s\n", c.At.Format(time.RFC3339), c.Status, c.Server, c.QueueID, c.MessageID)
	}
}
