package sim

import (
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

// An item has no holder to spare. One is down when the mail comes, and runs again
// within an epoch of that, just before the others' mail expires.
func TestARestartedPeerTakesMailAtOnce(t *testing.T) {
	t.Parallel()
	header := trace.Header{Nodes: 12, Epoch: 10, Epochs: 2, Popular: 0.33, Rare: 0.1, Liars: []int{8, 9, 10, 11}}
	lines := []trace.Line{
		{T: 5, Fault: trace.Kill, Peers: []int{0}},
		{T: 9.6, Deliver: strings.Repeat("ab", 16), To: []int{0, 1, 2}},
		{T: 18.9, Fault: trace.Restart, Peers: []int{0}},
	}
	h, err := Run(t.Context(), Options{Header: header, Next: linesOf(lines), Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	res := check.Run(h)
	needCases(t, "items that fell due", res.Summary.Checked.Listed, 1)
	if err := firstViolation(res); err != nil {
		t.Error(err)
	}
}

// The silent might be honest, and alone have some listing. So the rest doubt their lists, but list new mail, and are current again in the end.
func TestAPowerCutWhileAThirdAreSilentStopsNoListing(t *testing.T) {
	t.Parallel()
	h := cutPowerWhileAThirdAreSilent(t)
	res := check.Run(h)
	needCases(t, "items that fell due", res.Summary.Checked.Listed, 1)
	if err := firstViolation(res); err != nil {
		t.Error(err)
	}
}

// The checker excuses that doubt. This holds the peers to what it asks after any other restart: 10 s to catch up, and 5 s more.
func TestPeersAreSoonCurrentAfterAPowerCutWhileAThirdAreSilent(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "N85", `is still stale`) {
		return
	}
	for _, l := range cutPowerWhileAThirdAreSilent(t).Lists {
		if l.Stale && l.Sent > 24*time.Second && l.Sent < 90*time.Second {
			t.Fatalf("peer %d restarted at 9s, and at %v is still stale", l.Peer, l.Sent)
		}
	}
}

func cutPowerWhileAThirdAreSilent(t *testing.T) *history.History {
	header := trace.Header{Nodes: 12, Epoch: 10, Epochs: 9, Popular: 0.33, Rare: 0.1, Liars: []int{8, 9, 10, 11}}
	honest := []int{0, 1, 2, 3, 4, 5, 6, 7}
	lines := []trace.Line{
		{T: 1, Attack: trace.Silent, By: header.Liars},
		{T: 2, Deliver: strings.Repeat("ab", 16), To: honest},
		{T: 8, Fault: trace.Kill, Peers: honest},
		{T: 9, Fault: trace.Restart, Peers: honest},
		{T: 21, Deliver: strings.Repeat("cd", 16), To: honest},
	}
	h, err := Run(t.Context(), Options{Header: header, Next: linesOf(lines), Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	return h
}
