package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// waits returns, for each item that five honest peers confirmed within an epoch, the time from then until some list had three quarters of them.
func (hs *hardship) waits(h *history.History) (waits []check.Span) {
	confirmed, holders := map[history.ItemID]check.Span{}, map[history.ItemID][]int{}
	for _, post := range h.Posts {
		for _, item := range post.Accepted {
			if span, seen := confirmed[item]; !hs.lies(post.Peer) && !slices.Contains(holders[item], post.Peer) {
				if !seen {
					span.From = post.Sent
				}
				if max(span.To, post.Received)-min(span.From, post.Sent) < h.Header.Epoch {
					confirmed[item], holders[item] = check.Span{From: min(span.From, post.Sent), To: max(span.To, post.Received)}, append(holders[item], post.Peer)
				}
			}
		}
	}
	counted := map[history.ItemID]time.Duration{}
	for _, l := range h.Lists {
		for _, id := range l.Entries {
			if e := h.Entries[id]; 4*e.Count >= 3*len(holders[e.Item]) && (counted[e.Item] == 0 || l.Received < counted[e.Item]) {
				counted[e.Item] = l.Received
			}
		}
	}
	for item, span := range confirmed {
		if at, ever := counted[item]; len(holders[item]) >= 5 {
			if !ever {
				at = math.MaxInt64 / 2
			}
			waits = append(waits, check.Span{From: span.To, To: at})
		}
	}
	return waits
}

// needStaleJustWhileBehind wants the lists current while all counts are in time, and stale while many are past promise 1's deadline.
func (hs *hardship) needStaleJustWhileBehind(t *testing.T, h *history.History) {
	const many = 2 * params.Overlap
	waits, overdue := hs.waits(h), params.Overdue(h.Header.Epoch)
	waits = slices.DeleteFunc(waits, func(w check.Span) bool { return w.To-w.From < overdue })
	var inTime, stale, behind, current float64
	// After the watch, the audit restarts, wipes and cuts off peers, which must then be stale.
	watched := slices.DeleteFunc(slices.Clone(h.Lists), func(l history.List) bool { return l.Received > h.Watched })
	for _, l := range watched {
		near, past := 0, 0
		for _, w := range waits {
			if w.From+overdue <= l.Received && l.Received < w.To+params.Fresh {
				near++
			}
			if w.From+overdue+params.Fresh <= l.Received && l.Received < w.To {
				past++
			}
		}
		switch {
		case hs.lies(l.Peer) || l.Code == 0:
		case near == 0:
			if inTime++; l.Stale {
				stale++
			}
		case past >= many:
			if behind++; !l.Stale {
				current++
			}
		}
	}
	t.Logf("%v of %v answers were stale while counts were in time, and %v of %v current while they were behind", stale, inTime, current, behind)
	if stale > 0.05*inTime || current > 0.05*behind {
		t.Error("that is over a twentieth")
	}
	needCases(t, "answers while counts were in time", int(inTime), len(watched)/3)
}

// Five relays of eleven share more campaigns than their one core can list.
func TestLargeRelaysConfirmNoMoreThanIsListedInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	const nodes, perSecond, seconds = 11, 1000, 20
	hs := newHardship(t, "steady", workload.Options{Nodes: nodes, Epochs: 5, Rate: 1})
	hs.header.PerMachine, hs.header.Limits = nodes, trace.Limits{Cores: 1, Speed: 1}
	hs.header.Overload = &trace.Overload{From: 0.1, To: hs.header.Length().Seconds()}
	for i := range perSecond * seconds {
		hs.add(trace.Line{T: 1 + float64(i)/perSecond, Deliver: fmt.Sprintf("%040x", i), To: []int{0, 1, 2, 3, 4}})
	}
	h, _ := hs.recordCalm(t)
	waits := slices.DeleteFunc(hs.waits(h), func(w check.Span) bool { return w.From > hs.header.Length() })
	needCases(t, "confirmed campaigns", len(waits), 2*167*seconds)
	if late := slices.DeleteFunc(waits, func(w check.Span) bool { return w.To-w.From <= 2*h.Header.Epoch }); len(late) > 0 {
		t.Errorf("%d were not listed within two epochs", len(late))
	}
}
