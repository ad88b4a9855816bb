package reporter

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
)

// cuts notices when a part of the network is out of reach, even from the side that has most of it.
// Liars on this side can then sign for a report that no honest member gets, and its probes are lost too.
type cuts struct {
	usual   int           // how many neighbours are heard when there is no cut
	wholeAt time.Duration // when there was last no cut,
	cutAt   time.Duration // and when there last was one
}

// watchCuts takes a loss of neighbours for a cut, until it has outlasted every open epoch.
func (r *Reporter) watchCuts(now role.Moment) {
	c := &r.cuts
	switch {
	case now.Heard >= c.usual-len(r.seat.Router.Neighbours)/params.CutShare:
		c.usual, c.wholeAt = max(c.usual, now.Heard), now.Mono
	case now.Mono-c.wholeAt > (1+rules.Window)*r.seat.EpochLength():
		c.usual = now.Heard
	default:
		c.cutAt = now.Mono
	}
}

// reviewProbes has reports probed again, on all paths, if there was a cut since they were last sent.
// A cut takes params.Silence to show, so it waits that long after a probe, and for the end of any cut.
func (r *Reporter) reviewProbes(now role.Moment) {
	for r.probed.Len() > 0 && r.cuts.wholeAt == now.Mono && now.Mono >= r.probed.Front().probedAt+params.Silence {
		if a := r.probed.Pop(); r.cuts.cutAt > a.sentAt {
			a.nextPath, a.sentAt = a.firstPath, now.Mono
			r.probes.Push(a)
		}
	}
}
