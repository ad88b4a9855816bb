package juror

// A recount that takes an item over the bar changes its status, as a first listing does. So a jury that leaves one waiting makes no pulses either.
//
// But liars can get a recount sunk among junk, by outbidding it at the first ranks, or by making more than a jury can verify.
// That must make nobody stale. So a juror waits for none while the first ranks propose junk, or while many cross.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
)

type crossings struct {
	// stalled says that one has waited for too long.
	stalled bool
	// few has a token for each that the juror will wait for, and demandable one for each that a first rank can have verified beyond the ration.
	few        flow.Bucket
	demandable [params.Proposers]flow.Bucket
	busyUntil  time.Duration
}

func newCrossings() (c crossings) {
	c.few = flow.NewBucket(params.FewCrossings, params.Overlap/2)
	for rank := range c.demandable {
		c.demandable[rank] = flow.NewBucket(2*params.FewCrossings, params.Overlap)
	}
	return c
}

func (c *crossings) noteBusy(now role.Moment) { c.busyUntil = now.Mono + 2*params.Fresh }

// crosses says whether an entry would make an item popular, where a first listing does not.
func (j *Juror) crosses(e rules.Entry) bool {
	listed := e
	listed.Count = j.list.Covered(e.Item, e.CountedIn)
	return e.Count > j.threshold && j.seat.Rules.Reported(listed) && !j.seat.Rules.Reported(e)
}

// awaitsCrossing says whether a case is such a recount, and the juror waits for it.
func (j *Juror) awaitsCrossing(now role.Moment, c *openCase) bool {
	return !c.closed && !c.class.mayBeJunk() && now.Mono >= j.busyUntil && j.crosses(c.entry)
}

// findStalled is findStuck for those. It returns the ones of which the first ranks should be told.
func (j *Juror) findStalled(now role.Moment) (names []gossip.ID) {
	j.stalled = false
	for _, c := range j.order {
		waited := j.worked - c.openedAt
		if waited < params.Stuck || !j.awaitsCrossing(now, c) {
			continue
		}
		if !c.awaited && !j.few.Take(now.Mono) {
			j.noteBusy(now)
		}
		c.awaited, j.stalled = true, j.stalled || waited >= params.Fresh
		if now.Mono >= c.pressAt {
			c.pressAt, names = now.Mono+params.Stuck, append(names, c.name())
		}
	}
	return names
}
