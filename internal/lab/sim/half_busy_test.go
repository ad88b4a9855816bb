package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// twiceCalm returns twice the CPU and the line that each peer uses in the second epoch. None gets less than twice
// the mean, since a version deals the work out anew. One more, with just that, is for newcomers.
func (hs *hardship) twiceCalm(t *testing.T) []trace.Limits {
	calm := &hardship{header: hs.header}
	calm.header.Epochs = 2
	end := calm.header.Length()
	calm.lines = lo.Filter(hs.lines, func(l trace.Line, _ int) bool { return l.T < end.Seconds() })
	unreturned := make([]int, hs.header.Nodes) // bytes sent, less those received
	calm.overhear = func(at time.Duration, from, to roster.ID, frame []byte) {
		if at >= end/2 && at < end {
			unreturned[from] += len(frame)
			unreturned[to] -= len(frame)
		}
	}
	h, _ := calm.run(t)
	const mbitsInAByte = 8 / 1e6
	limits, twicePerS := make([]trace.Limits, hs.header.Nodes), 2/(end/2).Seconds()
	for _, u := range h.Usages {
		sign := map[time.Duration]float64{end / 2: -1, end: 1}[u.At.Round(time.Second)]
		limits[u.Peer].Speed += sign * u.CPU.Seconds() * twicePerS
		limits[u.Peer].MbitPerS += sign * float64(u.RxBytes) * mbitsInAByte * twicePerS
	}
	for peer, bytes := range unreturned { // A line is as wide each way, and a large relay sends far more than it gets.
		limits[peer].MbitPerS += float64(max(0, bytes)) * mbitsInAByte * twicePerS
	}
	honest := lo.Reject(limits, func(_ trace.Limits, peer int) bool { return hs.lies(peer) })
	mean := trace.Limits{
		Speed:    lo.MeanBy(honest, func(l trace.Limits) float64 { return l.Speed }),
		MbitPerS: lo.MeanBy(honest, func(l trace.Limits) float64 { return l.MbitPerS }),
	}
	return lo.Map(slices.Concat(limits, []trace.Limits{mean}), func(l trace.Limits, _ int) trace.Limits {
		return trace.Limits{Speed: max(l.Speed, mean.Speed), MbitPerS: max(l.MbitPerS, mean.MbitPerS)}
	})
}

// Machines and lines that are half busy must get through a change, while the liars have no limits.
// The limits on time and staleness are what the plane that filed reports ahead reached here: see journal/what-a-version-moves.md.
func TestHalfBusyMachinesGetThroughARosterChange(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	const founders, newcomers = 66, 2
	hs := newHardship(t, "siege", workload.Options{
		Nodes: founders, Epoch: 20 * time.Second, Epochs: 6, Sizes: map[string]int{"committee_size": 11, "paths": 6, "links": 20, "jury_size": 33},
	})
	limits := hs.twiceCalm(t)
	hs.add(trace.Line{T: 21, Fault: trace.Roster, Join: []int{66, 67}}) // It begins at t=80.
	for peer := range founders + newcomers {
		if !hs.lies(peer) {
			hs.add(trace.Line{T: 22, Fault: trace.Limit, Peers: []int{peer}, Limits: limits[min(peer, founders)]})
		}
	}
	_, s := hs.run(t)
	needCases(t, "roster changes", s.RosterChanges, 1)
	t.Logf("seconds to score: %+v; stale share: %v; %.0f of %.0f reports a second were accepted", s.ScoreS, s.StaleShare, s.AcceptedPerS, s.OfferedPerS)
	if s.ScoreS.P99 > 10.7 || s.StaleShare > 0.0029 {
		t.Error("scores are too slow, or peers too often stale")
	}
}
