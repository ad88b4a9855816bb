package cli

// This file has what the commands that ask a running node have in common.

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
)

// asker holds the flags that say which node to ask, and how to show its answer.
type asker struct {
	api  endpoint
	dir  string
	json bool
}

func newAsker(cmd *cobra.Command) *asker {
	a := &asker{}
	apiFlag(cmd, &a.api)
	cmd.Flags().StringVar(&a.dir, "dir", "", "ask the node that runs in this `folder`")
	cmd.Flags().BoolVar(&a.json, "json", false, "print the answer as JSON")
	cmd.MarkFlagsMutuallyExclusive("api", "dir")
	return a
}

func (a *asker) connect() (*client.Client, error) { return a.api.connectIn(a.dir, nil) }

// ask makes a call and prints its answer. In show, a tab starts a column.
func ask[T any](cmd *cobra.Command, a *asker, call func(context.Context, *client.Client) (T, error), show func(io.Writer, T)) (answer T, err error) {
	node, err := a.connect()
	if err != nil {
		return answer, err
	}
	if answer, err = call(cmd.Context(), node); err != nil {
		return answer, advise(err, a.api.address)
	}
	if a.json {
		return answer, json.NewEncoder(cmd.OutOrStdout()).Encode(answer)
	}
	out := bufio.NewWriter(cmd.OutOrStdout()) // A table writes each cell by itself.
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	show(table, answer)
	return answer, cmp.Or(table.Flush(), out.Flush())
}

func advise(err error, address string) error {
	if dial, ok := errors.AsType[*net.OpError](err); ok && dial.Op == "dial" {
		return fmt.Errorf("no node answers at %s (%w); start one with `tallyfold run`, or name another with --api or --dir", address, dial.Err)
	}
	if unavailable(err) {
		return fmt.Errorf("%w; `tallyfold status` shows how far it has got", err)
	}
	return err
}

func unavailable(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Code == http.StatusServiceUnavailable
}

// showResults prints a line for each observation or lookup.
func showResults(w io.Writer, answer client.Results) {
	for _, r := range answer.Results {
		fmt.Fprintf(w, "%s\t%s\n", r.Fingerprint, describeResult(r))
	}
	fmt.Fprintln(w, describeStanding(answer.Standing))
}

func describeResult(r client.Result) string {
	if r.Error != "" {
		return "refused: " + r.Error
	}
	var text string
	switch r.Status {
	case client.Popular:
		text = fmt.Sprintf("popular: %d holders by %s, counted in epoch %d", r.Count, r.Scheme, r.CountedIn)
	case client.Reported:
		text = fmt.Sprintf("reported: %d holders by %s, counted in epoch %d; too few to rule out liars", r.Count, r.Scheme, r.CountedIn)
		text += describeMemory(r.Remembered)
	case client.NotPopular:
		text = "not popular by " + r.Scheme + describeMemory(r.Remembered)
		if r.MemoryUnread {
			text += "; the node cannot tell yet whether it was listed earlier"
		}
		if r.Allowed {
			text = "listed, but on this node's allow list"
		}
	default:
		text = r.Status
		if r.Certified() {
			text += ", but certified: it scores already, and is listed once no node can deny it"
		}
	}
	if r.Cleared {
		text += "; cleared, so it scores nothing"
	}
	if r.ReportEpoch != 0 {
		text = fmt.Sprintf("%s for epoch %d; %s", cmp.Or(r.State, "accepted"), r.ReportEpoch, text)
	}
	return text
}

func describeMemory(m *client.Memory) string {
	if m == nil {
		return ""
	}
	was := "listed"
	if m.Reported {
		was = client.Reported
	}
	return fmt.Sprintf(", but remembered: it was %s %v ago", was, time.Duration(m.AgeSeconds)*time.Second)
}

func describeStanding(s client.Standing) string {
	if s.Stale {
		return fmt.Sprintf("Epoch %d. This node is stale; `tallyfold status` says why.", s.Epoch)
	}
	return fmt.Sprintf("Epoch %d.", s.Epoch)
}

// refusals makes a command fail if any result has.
func refusals(answer client.Results, err error) error {
	refused := 0
	for _, r := range answer.Results {
		if r.Error != "" {
			refused++
		}
	}
	if refused > 0 {
		return fmt.Errorf("the node refused %d of %d", refused, len(answer.Results))
	}
	return err
}
