// Package check judges a recorded run against the four promises.
//
// It reads a history and nothing else, and shares no code with the node: the
// threshold, the tickets, the receipts' signatures and their Merkle paths are worked out
// here again, with the standard library. docs/promises.md gives each rule.
//
// Where the history leaves in doubt when something happened, the node gets the
// benefit of that doubt and no more. The same history gives the same result.
package check

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// Time is an instant, counted from the trace's t=0.
type Time = history.Time

// Run checks a history, which must be one that its Validate method accepts.
func Run(h *history.History) *Result {
	r := newRun(h)
	res := &Result{Finished: h.Watched > 0, Threshold: r.threshold, Needed: r.needed, Unchecked: r.reach.unchecked}
	res.Summary.Nodes, res.Summary.Liars = h.Header.Nodes, r.Header.Nodes-len(r.honest)
	res.Summary.RosterChanges = len(r.eras) - 1
	res.Summary.LostPeers, res.MailUnknown = len(r.lost), len(r.unknown) >= r.threshold
	if s := h.Header.Sampling; s != nil {
		res.Summary.Sampling = &Sampling{float64(s.RatePPM) / million, s.Need, s.Sample, s.Odds}
	}

	r.checkHeals(res) // First, since a bad heal causes more violations than are kept.
	r.checkPopular(res)
	r.checkEntries(res)
	r.checkCertified(res)
	r.checkLookups(res)
	r.checkDenials(res)
	r.checkWhole(res)
	r.checkReceipts(res)
	r.checkDisowned(res)
	r.checkUnsampled(res)
	r.checkAudits(res)
	r.checkUndercounts(res)
	r.checkTallies(res)
	r.checkEpochs(res)
	r.checkStale(res)
	r.checkWithheld(res)
	r.checkUnexplained(res)
	r.measure(res)
	res.Owed = r.account()
	return res
}

// Times is the part of Run that gives the result its Flags, FlagS and ScoreS. It is no verdict.
func Times(h *history.History) *Result {
	res := new(Result)
	newRun(h).checkPopular(res)
	owed := summarize(slices.DeleteFunc(slices.Clone(res.Flags), func(f Flag) bool { return f.Apart }))
	res.Summary.FlagS, res.Summary.ScoreS = owed.FlagS, owed.ScoreS
	return res
}

// each works out f(0) to f(n-1) on every core, and returns them in order.
func each[T any](n int, f func(i int) T) []T {
	out := make([]T, n)
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(n, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				out[i] = f(i)
			}
		})
	}
	workers.Wait()
	return out
}

// groups holds a list for each item in one array: a large run has millions of
// items, most with a single delivery.
type groups[T any] struct {
	ends   []uint32
	values []T
}

// group calls fill twice, to size the lists and then to fill them.
func group[T any](items int, fill func(add func(history.ItemID, T))) groups[T] {
	g := groups[T]{ends: make([]uint32, items)}
	fill(func(item history.ItemID, _ T) { g.ends[item]++ })
	var total uint32
	for i, size := range g.ends {
		g.ends[i] = total
		total += size
	}
	g.values = make([]T, total)
	fill(func(item history.ItemID, v T) {
		g.values[g.ends[item]] = v
		g.ends[item]++
	})
	return g
}

func (g groups[T]) of(item history.ItemID) []T {
	if item == 0 {
		return g.values[:g.ends[0]]
	}
	return g.values[g.ends[item-1]:g.ends[item]]
}
