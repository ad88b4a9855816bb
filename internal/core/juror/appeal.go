package juror

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// An appeal is for one count over the bar: see crossing.go. Its juror may make another from nextAt on.
type appeal struct {
	name   gossip.ID
	nextAt time.Duration
}

func (j *Juror) appealEvery() time.Duration {
	return max(params.Fresh, time.Duration(len(j.jury.Jurors))*time.Second/params.FewCrossings)
}

// mayAppeal says whether the juror should now do so for a case. On a full line or machine long proofs are slow anyway.
func (j *Juror) mayAppeal(now role.Moment, c *openCase, waited time.Duration) bool {
	if now.Pressed {
		waited /= params.MaxStretch
	}
	needed := now.Mono < j.busyUntil && waited >= 2*params.Stuck && !c.closed && !c.class.mayBeJunk()
	return needed && now.Mono >= j.own.nextAt && !j.awaitsCrossing(now, j.ownCase) && j.crosses(c.entry)
}

// TakeAppeal takes a juror's, and returns a fetch if it lacks the proof.
func (j *Juror) TakeAppeal(now role.Moment, from roster.ID, name gossip.ID) []wire.Message {
	rank, sits := j.jury.Rank(from)
	last := j.appeals[rank]
	if !sits || j.rank >= params.Proposers || name != last.name && now.Mono < last.nextAt {
		return nil
	}
	if name != last.name {
		j.appeals[rank] = appeal{name, now.Mono + j.appealEvery()/2} // That leaves time for a slow link.
	}
	if j.knows(named(name)) {
		j.grant(now, named(name).key)
		return nil
	}
	return []wire.Message{gossip.Names(wire.Fetch, gossip.Proofs, j.jury.Period, []gossip.ID{name}).For(from)}
}

// answersAppeal says whether a proof is the one that its sender has appealed for, and the juror lacks.
func (j *Juror) answersAppeal(x *exhibit) bool {
	rank, sits := j.jury.Rank(x.from.Link)
	p := named(j.appeals[rank].name)
	return sits && p.key == x.key && p.count <= x.count && !j.knows(p) && j.crosses(x.entry)
}

// grant has a case proposed apart from all that might sink it.
func (j *Juror) grant(now role.Moment, k key) {
	if c := j.cases[k]; c != nil {
		c.appealed = true
		j.classify(now, c)
	}
}
