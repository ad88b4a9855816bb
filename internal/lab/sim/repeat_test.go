package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// Liars send their own true reports down a large relay's path, over and over. In a network this
// small the other paths have room for all of its mail, so the harm would show as a long wait.
func TestRepeatsTakeNothingFromALargeRelay(t *testing.T) {
	t.Parallel()
	const tooLong = 7 * time.Second
	hs := newHardship(t, "steady", workload.Options{Nodes: int(size(9, 24)), Epochs: 2, Rate: 1, Liars: new(1.0 / 3)})
	giant, random := hs.firstHonest(), rand.New(rand.NewPCG(1, 1))
	hs.add(trace.Line{Attack: trace.Repeat, Count: int(size(10_000, 100_000)), Victims: []int{giant}, By: hs.header.Liars})
	hs.relay(giant, 30*workload.DefaultRate, random)
	for _, peer := range hs.header.Liars {
		hs.relay(peer, int(size(1, 20))*workload.DefaultRate, random)
	}
	h, _ := hs.run(t)

	asked, late := map[history.ItemID]history.Time{}, map[history.ItemID]bool{}
	var longest time.Duration
	for _, r := range h.Reports {
		if r.Peer != giant || r.Sent >= h.Watched {
			continue
		}
		if _, known := asked[r.Item]; !known {
			asked[r.Item] = r.Sent
		}
		if waited := r.Sent - asked[r.Item]; r.Body.State != "saved" {
			longest = max(longest, waited)
			if waited >= tooLong {
				late[r.Item] = true
			}
		}
	}
	needCases(t, "of the large relay's reports", len(asked), 10)
	if t.Log("the longest wait was", longest); len(late) > 0 {
		t.Errorf("%d of them waited for %v or more", len(late), tooLong)
	}
}
