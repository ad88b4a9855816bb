package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/samber/lo"
	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/health"
)

func newStatus() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say how a node is doing",
		Long:  "Say how a node is doing. With --json its roles, queues and counters are included.",
		Args:  cobra.NoArgs,
	}
	a := newAsker(cmd)
	wait := cmd.Flags().Duration("wait", 0, "first wait this long for the node to be ready, and fail if it is not")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var unready error
		_, err := ask(cmd, a, func(ctx context.Context, c *client.Client) (client.Status, error) {
			if *wait > 0 {
				unready = awaitReady(ctx, c, *wait)
			}
			status, err := c.Status(ctx)
			if unavailable(err) && status.Network != nil {
				return status, nil // It has no epoch yet, and the status says so.
			}
			return status, err
		}, showStatus)
		return cmp.Or(err, unready)
	}
	return cmd
}

func awaitReady(ctx context.Context, c *client.Client, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for c.Ready(ctx) != nil {
		select {
		case <-time.After(200 * time.Millisecond):
		case <-ctx.Done():
			return fmt.Errorf("the node was not ready within %v; `tallyfold doctor` looks for the cause", wait)
		}
	}
	return nil
}

// describeQueues names only those that hold something, or have overflowed.
func describeQueues(queues []client.Queue) string {
	var busy []string
	for _, q := range queues {
		if q.Waiting > 0 || q.Dropped > 0 {
			busy = append(busy, fmt.Sprintf("%s has %d waiting and has dropped %d", q.Name, q.Waiting, q.Dropped))
		}
	}
	return cmp.Or(strings.Join(busy, "; "), "all empty")
}

func describeProtocols(s client.Status) string {
	parts := []string{fmt.Sprintf("this program speaks up to version %d", s.Protocol)}
	for _, group := range s.Protocols {
		parts = append(parts, fmt.Sprintf("neighbours on version %d: %d", group.Version, len(group.Neighbours)))
	}
	return strings.Join(parts, "; ")
}

func followArgument(s client.Status) string {
	argument := fmt.Sprintf("%x@%s", []byte(s.Network), s.Address)
	if len(s.RosterDigest) == sha256.Size {
		argument += "/" + markOf(s.RosterVersion, [32]byte(s.RosterDigest))
	}
	return argument
}

func showStatus(w io.Writer, s client.Status) {
	if s.Alone {
		showAlone(w, s)
		return
	}
	switch {
	case s.Epoch == 0:
		fmt.Fprintf(w, "State:\tno epoch yet (%s)\n", s.Why)
	case s.Stale:
		fmt.Fprintf(w, "State:\tstale in epoch %d (%s)\n", s.Epoch, s.Why)
	default:
		fmt.Fprintf(w, "State:\tcurrent in epoch %d\n", s.Epoch)
	}
	if s.Cause != nil {
		fmt.Fprintf(w, "Cause:\t%s\nFix:\t%s\n", s.Cause.Found, s.Cause.Fix)
	}
	fmt.Fprintf(w, "Network:\t%x (%s)\n", []byte(s.Network), strings.Join(s.Schemes, ", "))
	if slices.Contains(s.Roles, health.Applicant) {
		fmt.Fprintf(w, "Applicant:\tnot yet one of the %d peers on roster version %d\n", s.Peers, s.RosterVersion)
	} else if s.Follower {
		fmt.Fprintf(w, "Follower:\tof %d peers on roster version %d\n", s.Peers, s.RosterVersion)
	} else {
		fmt.Fprintf(w, "Peer:\t%d, one of %d on roster version %d\n", s.Peer, s.Peers, s.RosterVersion)
	}
	fmt.Fprintf(w, "Neighbours:\t%d, with %d linked and %d answering\n", len(s.Neighbours), s.Links, s.Heard)
	fmt.Fprintf(w, "Protocol:\t%s\n", describeProtocols(s))
	fmt.Fprintf(w, "Popular:\t%d listed; a listing takes %d relays\n", s.Listed, s.Threshold)
	fmt.Fprintf(w, "Window:\tcopies count together for %s\n", roster.FormatWindow(time.Duration(s.WindowSeconds*float64(time.Second))))
	if slices.Contains(s.Schemes, "claim") && s.PopularClaims > s.Threshold {
		fmt.Fprintf(w, "Claims:\t%d make an item popular; with fewer it is only reported\n", s.PopularClaims)
	}
	if !s.Follower {
		fmt.Fprintf(w, "Reports:\t%d of its own that count now; %d not yet saved by the network; %d kept for other relays\n", s.Held, s.PendingReports, s.TalliedReports)
		fmt.Fprintf(w, "Queues:\t%s\n", describeQueues(s.Queues))
	}
	if t := s.NotCounted; t != nil {
		fmt.Fprintf(w, "Mail:\tNOT COUNTED: %s; %s\n", t.Found, t.Fix)
	}
	if s.Address != "" {
		fmt.Fprintf(w, "Followers:\t%d; to start one: tallyfold follow %s\n", s.Followers, followArgument(s))
	}
	showClearRequests(w, s)
	showWarnings(w, s)
	if s.LogDamaged {
		fmt.Fprintln(w, "Warning:\tits log was found damaged; check the disk")
	}
	if s.CatchingUp {
		fmt.Fprintln(w, "Warning:\tit is catching up on the reports that it keeps for others; lookups do not wait for that")
	}
	if s.DiskError != "" {
		fmt.Fprintf(w, "Error:\t%s; free some space and restart it\n", s.DiskError)
	}
}

func showClearRequests(w io.Writer, s client.Status) {
	asked := s.ClearRequests
	if asked == nil {
		return
	}
	lines := []string{fmt.Sprintf("other operators ask for %d", asked.Open) + lo.Ternary(s.Follower, "", "; to join one: tallyfold clear FINGERPRINT")}
	for _, c := range asked.First {
		lines = append(lines, fmt.Sprintf("%s, by %d of %d members and %d of %d authorities%s",
			c.Fingerprint, c.Members, asked.MembersNeeded, c.Authorities, asked.AuthoritiesNeeded, quoted(": ", c.Reason)))
	}
	showLines(w, "To clear", lines...)
}

func showWarnings(w io.Writer, s client.Status) {
	for _, warning := range s.Warnings {
		fmt.Fprintf(w, "Warning:\t%s; %s\n", warning.Found, warning.Fix)
	}
}

func showAlone(w io.Writer, s client.Status) {
	fmt.Fprintln(w, "State:\talone; it scores mail by this site's own recipients and reports")
	fmt.Fprintf(w, "Mail:\t%d checked since the start, %d marked, %d hinted at, %d reported as spam\n",
		s.Counters["mail_checked"], s.Counters["mail_marked"], s.Counters["mail_hinted"], s.Counters["mail_spam_reports"])
	showWarnings(w, s)
}
