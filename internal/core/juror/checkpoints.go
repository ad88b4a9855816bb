package juror

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// Book is what a juror may know of its peer's updates. feed.Book says what each method means.
type Book interface {
	Stores() bool
	CaughtUp() bool
}

// checkpointer is what a juror knows of whether its jury is at work.
type checkpointer struct {
	// lastCheckpoint is when the newest checkpoint was proposed, since that is when lists begin to age.
	lastCheckpoint time.Duration
	// lastListing is when the jury last certified one of this juror's cases.
	lastListing time.Duration
	// late says that a plain listing of ordinary holders waits, and stuck that it does so for long, or while the jury lists nothing.
	late, stuck bool
	lookAt      time.Duration
	// worked is its time at work, as of tickedAt. A listing's wait is counted in that, and never begins again: liars can bring a Restart about.
	worked, tickedAt time.Duration
	// restedAt is when it was last not at work.
	restedAt time.Duration
}

// StandsBy says whether its jury is the stand-by.
func (j *Juror) StandsBy() bool { return j.jury.Index == j.seat.Sizes().Juries }

// resting says that it is on the stand-by, and every jury is at work.
func (j *Juror) resting() bool { return j.StandsBy() && j.Silent == 0 }

// atWork says that its epoch has begun, it is not cut off, and it is needed.
func (j *Juror) atWork(now role.Moment) bool {
	return !now.Wall.Before(j.start) && now.Connected && !j.resting()
}

// keepTime is for the start of a tick.
func (j *Juror) keepTime(now role.Moment) {
	if j.atWork(now) {
		j.worked += now.Mono - j.tickedAt
	} else {
		j.restedAt, j.lastCheckpoint, j.idle = now.Mono, now.Mono-params.Idle, waiting{}
	}
	if j.restedAt == now.Mono {
		j.Restart(now)
	} else if now.Headless { // Waits only stand still. A late rank's is longer than the time between late heads.
		for _, c := range j.order {
			c.since = min(now.Mono, c.since+now.Mono-j.tickedAt)
		}
	}
	if !j.book.CaughtUp() || j.withholds() { // Or every rank would be overdue at once.
		j.lastCheckpoint = max(j.lastCheckpoint, now.Mono-params.Idle)
	}
	j.tickedAt = now.Mono
}

// waitedElsewhere returns for how long a proof that has just come is taken to have waited for the jury whose work this one takes over.
// Otherwise each would vouch for the list until the item had waited as long again. Too much only has the item go before a checkpoint.
func (j *Juror) waitedElsewhere(now role.Moment, proof rules.Proof) time.Duration {
	switch {
	case now.Wall.Before(j.start), proof.CountedIn < j.jury.Epoch && now.Wall.Before(j.start.Add(params.JuryLead)):
		waited := params.Stuck
		for _, r := range proof.Reports { // By the oldest, or a liar's could make it seem new.
			waited = max(waited, now.Wall.Sub(r.Date()))
		}
		return min(waited, params.Fresh)
	case j.StandsBy() && now.Mono-j.restedAt < params.JuryLead:
		return params.Fresh / 2
	}
	return 0
}

// hears says whether an item is this jury's business.
func (j *Juror) hears(item evidence.Item) bool {
	own := j.seat.Rules.Assign(item).Jury
	return own == j.jury.Index || j.StandsBy() && j.Silent&(1<<own) != 0
}

// mayJudge says whether a checkpoint need wait no longer for its verdict.
// A stand-by that has just been called leaves time for the proofs that wait to reach it.
func (j *Juror) mayJudge(now role.Moment) bool {
	briefed := !j.StandsBy() || now.Mono-j.restedAt >= params.Heartbeat
	return briefed && j.book.CaughtUp() && !j.withholds()
}

// withholds says whether the juror knows of a reason why the list should not be believed.
func (j *Juror) withholds() bool { return j.stuck || j.stalled || j.Behind }

// swamped says that recounts must wait for listings. A backlog does so even at a juror with room, as the slowest voters set a jury's speed.
func (j *Juror) swamped(now role.Moment) bool {
	backlog := len(j.cases)+len(j.candidates) > rules.MaxEntries
	return j.stuck && (now.Pressed || backlog)
}

// findStuck keeps liars from having a jury look alive, by voting only for checkpoints and for their own items. They might
// instead show a proof only to late ranks, to have those refuse checkpoints. So the first ranks are told of what waits.
func (j *Juror) findStuck(now role.Moment) {
	j.late, j.stuck = false, false
	names := j.findStalled(now)
	looks, waiting := rules.MaxEntries, 0
	for _, c := range j.order {
		waited := j.worked - c.openedAt
		if c.closed || c.class != listing || waited < params.Stuck {
			continue
		}
		if looks--; looks < 0 {
			break
		}
		if !j.isOwed(now, c) {
			continue
		}
		j.late, j.stuck = true, j.stuck || waited >= params.Fresh || now.Mono-j.lastListing >= params.Stuck
		if waiting++; now.Pressed && waiting > params.FetchWindow { // The first ranks have the same backlog.
			break
		}
		if now.Mono >= c.pressAt && j.rank >= params.Proposers {
			c.pressAt, names = now.Mono+params.Stuck, append(names, c.first.name())
		}
	}
	if len(names) > 0 {
		j.send(gossip.Names(wire.Announce, gossip.Proofs, j.jury.Period, names).ForEach(j.jury.First(params.Proposers))...)
	}
}
