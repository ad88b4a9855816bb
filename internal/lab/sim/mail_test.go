package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

// TestMailOutlastsFaults offers peers 0 and 1 a message a second, while peer 0 is in trouble.
func TestMailOutlastsFaults(t *testing.T) {
	t.Parallel()
	const messages = 20
	for _, tc := range []struct{ fault, repair string }{
		{trace.Kill, trace.Restart},
		{trace.Kill, trace.Wipe},
		{trace.Pause, trace.Resume}, // For longer than a request may take.
	} {
		t.Run(tc.repair, func(t *testing.T) {
			t.Parallel()
			var lines []trace.Line
			for second := range messages {
				if fault := map[int]string{2: tc.fault, 15: tc.repair}[second]; fault != "" {
					lines = append(lines, trace.Line{T: float64(second), Fault: fault, Peers: []int{0}})
				}
				lines = append(lines, trace.Line{T: float64(second), Deliver: fmt.Sprintf("%032x", second), To: []int{0, 1}})
			}
			header := trace.Header{Nodes: 8, Epoch: 10, Epochs: 2, Popular: 0.625, Rare: 0.25}
			h, err := Run(t.Context(), Options{Header: header, Next: linesOf(lines), Seed: 1})
			if err != nil {
				t.Fatal(err)
			}
			for _, offer := range h.Offers[:messages] {
				if _, ok := acceptance(h, 0, offer.Item); !ok {
					t.Errorf("peer 0 never accepted the message of t=%v", offer.At)
				}
				if post, ok := acceptance(h, 1, offer.Item); !ok || post.Sent-offer.At > 100*time.Millisecond {
					t.Errorf("peer 1's message of t=%v was held back: %+v", offer.At, post)
				}
			}
		})
	}
}

func linesOf(lines []trace.Line) func() (trace.Line, error) {
	return func() (line trace.Line, err error) {
		if len(lines) == 0 {
			return line, io.EOF
		}
		line, lines = lines[0], lines[1:]
		return line, nil
	}
}

func acceptance(h *history.History, peer int, item history.ItemID) (history.Post, bool) {
	for _, post := range h.Posts {
		if post.Peer == peer && slices.Contains(post.Accepted, item) {
			return post, true
		}
	}
	return history.Post{}, false
}
