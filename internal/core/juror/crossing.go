package juror

// A recount that takes an item over the bar changes its status, as a first listing does. So a jury that cannot list one makes no pulses either.
//
// But liars can get a recount sunk among junk, by outbidding it at the first ranks, or by making more than a jury can verify.
// That must make nobody stale. So while the first ranks propose junk, or many cross, a juror waits only for one that it
// has appealed for. Appeals are so few that the first ranks propose each, and the voters verify it, however loud its holders are.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

type crossings struct {
	// stalled says that one has waited for too long.
	stalled bool
	// few has a token for each that the juror will wait for without an appeal. Until busyUntil it does so for none.
	few       flow.Bucket
	busyUntil time.Duration
	// own is its latest, of which ownCase is the case, and appeals has each rank's.
	own     appeal
	ownCase *openCase
	appeals map[int]appeal
	// demandable has a token for each that a first rank can have verified beyond the ration.
	demandable [params.Proposers]flow.Bucket
}

func newCrossings(jurors int) crossings {
	c := crossings{few: flow.NewBucket(params.FewCrossings, params.Overlap/2), appeals: map[int]appeal{}}
	for rank := range c.demandable {
		c.demandable[rank] = flow.NewBucket(2*params.FewCrossings, float64(params.Overlap+jurors))
	}
	return c
}

// crosses says whether an entry would make an item popular, where a first listing does not.
func (j *Juror) crosses(e rules.Entry) bool {
	listed := e
	listed.Count = j.list.Covered(e.Item, e.CountedIn)
	return e.Count > j.threshold && j.seat.Rules.Reported(listed) && !j.seat.Rules.Reported(e)
}

// awaitsCrossing says whether a case is such a recount, and the juror waits for it.
func (j *Juror) awaitsCrossing(now role.Moment, c *openCase) bool {
	return c != nil && !c.closed && (c == j.ownCase || !c.class.mayBeJunk() && now.Mono >= j.busyUntil) && j.crosses(c.entry)
}

func (c *crossings) noteBusy(now role.Moment) { c.busyUntil = now.Mono + 2*params.Fresh }

// findStalled is findStuck for those. It returns the ones of which the first ranks should be told.
func (j *Juror) findStalled(now role.Moment) (names []gossip.ID) {
	j.stalled = false
	for _, c := range j.order {
		waited := j.worked - c.openedAt
		if waited < params.Stuck {
			continue
		}
		if j.mayAppeal(now, c, waited) {
			j.own, j.ownCase, c.pressAt = appeal{c.name(), now.Mono + j.appealEvery()}, c, 0
		}
		if !j.awaitsCrossing(now, c) {
			continue
		}
		if !c.awaited && !j.few.Take(now.Mono) {
			j.noteBusy(now)
		}
		c.awaited, j.stalled = true, j.stalled || waited >= params.Fresh
		if now.Mono < c.pressAt {
			continue
		}
		if c.pressAt = now.Mono + params.Stuck; c == j.ownCase {
			name := j.own.name
			j.send(wire.Message{Kind: wire.Request, Period: j.jury.Period, Body: name[:]}.ForEach(j.jury.First(params.Proposers))...)
		} else {
			names = append(names, c.name())
		}
	}
	return names
}
