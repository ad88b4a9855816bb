package juror

// Every update costs every peer, so one juror at a time should make them: the lead, once in a beat.
// That is the first in rank, until another ends more waiting for plain listings, and so shows it to be slow, down or lying.
//
// Jurors need not agree on who leads. The others keep the order of their ranks, so a wrong guess costs one wait.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
)

// turns is what a juror knows of whose turn it is to propose.
type turns struct {
	lead int
	// proposers has the rank from which each proposal came first, by digest: an update does not say.
	proposers lately[[32]byte, int]
	// beatAt is when the lead last proposed plain listings, and ledAt when it last had some certified, and so had its merit.
	beatAt, ledAt, merit time.Duration
}

// waiting is how long something has waited to be proposed.
type waiting struct {
	class class
	since time.Duration
	// heldUntil is set while a proposal that names it may yet be certified, and signedUntil while the first that this juror signed may.
	heldUntil, signedUntil time.Duration
	// coveredBy has a bit for each rank that has had it held. Each can do so once, so
	// a liar that proposes and then sits on the votes gains one ballot's time.
	coveredBy uint64
	proposed  int // so many times, by this juror
}

// place returns how many jurors have their turns before a rank.
func (t *turns) place(rank int) int {
	switch {
	case rank == t.lead:
		return 0
	case rank < t.lead:
		return rank + 1
	}
	return rank
}

// behind is how much longer than the lead a rank waits. Each leaves the one before it a step's time to have its proposal seen.
func (t *turns) behind(rank int, step time.Duration) time.Duration {
	place := t.place(rank)
	return time.Duration(place)*step + time.Duration(place/params.Proposers)*params.Standby
}

// gathering is the longest that the lead lets the entries of a class gather.
func (j *Juror) gathering(now role.Moment, of class) time.Duration {
	if of != listing {
		return params.SlowBeat(j.seat.Sizes().Juries, j.seat.EpochLength())
	}
	return min(now.Urgent().Slow(params.Beat(j.seat.Sizes().Juries)), params.LongestBeat)
}

// trip is the unit of a juror's waits. On full lines the long messages of a ballot are late, though heartbeats are not.
func trip(now role.Moment) time.Duration {
	return max(now.RoundTrip, now.Urgent().Stretch(2*params.Tick))
}

// ballotTime is how long a ballot is given. In one round trip the votes go and the update comes. The rest are for jurors to fetch proofs.
// Only those of plain listings are short, and mostly there already.
func ballotTime(now role.Moment, of class, entries int) time.Duration {
	const leastTrips, entriesPerTrip = 4, 64
	if of == recount {
		entries *= 2
	}
	return min(time.Duration(leastTrips+entries/entriesPerTrip)*trip(now), params.BallotLife)
}

// due returns when this juror should propose a case.
func (j *Juror) due(now role.Moment, w *waiting) time.Duration {
	wait, step := j.gathering(now, w.class), trip(now)
	at := w.since + wait
	switch {
	case w.class == listing: // After a lull it waits only a gap, for the other members' proofs.
		at = max(w.since+params.Gap, min(at, j.beatAt+wait))
	case w.class == recount:
		step *= 3
	default:
		at, step = w.since+now.Stretch(wait), 3*step
	}
	if j.rank != j.lead {
		at += now.Urgent().Stretch(params.Grace) + j.behind(j.rank, step)
	}
	return max(at, w.heldUntil)
}

// pulseDue returns when this juror should propose a pulse.
func (j *Juror) pulseDue(now role.Moment) time.Duration {
	wait := params.Idle + params.Gap*time.Duration(j.seat.Sizes().Juries) + j.behind(j.rank, trip(now))
	return max(j.lastCheckpoint+wait, j.idle.heldUntil)
}

// casesOf returns the cases that a proposal names.
func (j *Juror) casesOf(m *motion) (named []*openCase) {
	for _, p := range m.points {
		if c := j.cases[p.key]; c != nil {
			named = append(named, c)
		}
	}
	return named
}

// cover leaves the proposal of a juror whose turn is earlier the time for a ballot.
func (j *Juror) cover(now role.Moment, h *hearing) {
	behind := j.behind(j.rank, trip(now)) - j.behind(h.rank, trip(now))
	if behind <= 0 {
		return
	}
	hold := func(w *waiting, ballot time.Duration) {
		if bit := uint64(1) << (h.rank % 64); w.coveredBy&bit == 0 {
			w.coveredBy, w.heldUntil = w.coveredBy|bit, max(w.heldUntil, now.Mono+ballot+behind)
		}
	}
	if h.IsPulse() && j.idle.coveredBy == 0 { // Only once, or a few liars in turn could make every peer stale.
		hold(&j.idle, trip(now))
	}
	named := j.casesOf(&h.motion)
	switch beat := j.gathering(now, listing); { // Only the lead is left more, or liars in turn would be.
	case h.rank != j.lead || len(named) == 0:
	case named[0].class == listing:
		behind, j.beatAt = behind+beat, max(j.beatAt, h.began)
	case now.Mono < j.beatAt+2*beat: // A later beat may carry them.
		behind += beat + ballotTime(now, listing, 0)
	}
	for _, c := range named {
		hold(&c.waiting, ballotTime(now, c.class, len(named)))
	}
}

// early says whether a proposal's rank cannot yet have had its turn, even by half of the wait that it must allow: the lead is late with nothing in it,
// or most of it is in a ballot that this juror has just signed. Otherwise every liar on the jury could have an update certified
// as often as the lead, and honest ranks whose ballots wait for the same proofs would all have theirs.
func (j *Juror) early(now role.Moment, h *hearing) bool {
	turn := now.Mono - j.behind(h.rank, now.RoundTrip)/2
	switch {
	case h.rank == j.lead:
		return false
	case h.IsPulse():
		return turn < j.lastCheckpoint+params.Idle/2
	}
	named, late, signed := j.casesOf(&h.motion), false, 0
	for _, c := range named { // It may have been fetched for this ballot, which must outlast the wait.
		wait := min(j.gathering(now, c.class), params.Idle) + params.Grace/2
		if c.coveredBy&(1<<(j.lead%64)) != 0 {
			wait += ballotTime(now, c.class, 0)
		}
		if turn < c.signedUntil {
			signed++
		} else if turn >= min(c.since, h.began)+wait {
			late = true
		}
	}
	return !late || 2*signed > len(named)
}

// makeWay gives new time to the ballots that wait behind a long one, which has just been certified. So a backlog's waits count updates.
func (j *Juror) makeWay(now role.Moment) {
	var ahead [classes]int
	for _, c := range j.order {
		if n := ahead[c.class]; c.closed {
			ahead[c.class]++
		} else if n >= rules.MaxEntries/4 && c.heldUntil != 0 {
			c.heldUntil = max(c.heldUntil, now.Mono+ballotTime(now, c.class, n)+j.behind(j.rank, trip(now)))
		}
	}
}

// follow takes the total wait of the plain listings that a rank has just had certified. It leads if that is more than the lead's, which halves in each beat.
// So a liar gains nothing by a few entries, or by the half that other liars vote for; and jurors soon agree, whatever they have missed.
func (j *Juror) follow(now role.Moment, rank int, waited time.Duration) {
	merit := j.merit >> ((now.Mono - j.ledAt) / j.gathering(now, listing))
	if rank != j.lead && waited <= merit {
		return
	}
	for _, c := range j.order {
		if rank == j.rank && rank != j.lead && c.proposed == 0 { // A new lead waits no longer for others' ballots.
			c.heldUntil = 0
		}
	}
	j.lead, j.merit, j.ledAt = rank, max(merit/2, waited), now.Mono
}

// Restart begins every wait again, but for those of open ballots. After a stall all ranks are overdue, and would all propose the same entries.
func (j *Juror) Restart(now role.Moment) {
	j.sweep()
	j.beatAt = now.Mono
	for _, c := range j.order {
		c.waiting = waiting{class: c.class, since: now.Mono, heldUntil: c.heldUntil}
	}
}

// An allowance paces proposals: so many in a beat for whoever leads, and in params.OthersWait for each other rank; and so many at once.
// Once anything is overdue it is every liar's turn, and each update that they make slows the lead further.
type allowance struct {
	perWait, burst float64
	buckets        map[asker]*flow.Bucket
}

// An asker is a rank, or -1 for the lead. No entries can use up another's pulses.
type asker struct {
	rank  int
	pulse bool
}

func newAllowance(perWait, burst float64) allowance {
	return allowance{perWait, burst, map[asker]*flow.Bucket{}}
}

// spend takes one of a rank's proposals from an allowance, if one is left.
func (j *Juror) spend(now role.Moment, a allowance, rank int, pulse bool) bool {
	by, wait, burst := asker{-1, false}, params.Beat(j.seat.Sizes().Juries), a.burst
	if rank != j.lead || pulse {
		by, wait, burst = asker{rank, pulse}, params.OthersWait+j.behind(rank, params.Tick), min(burst, params.ProposalBurst+1)
	}
	if a.buckets[by] == nil {
		a.buckets[by] = new(flow.NewBucket(a.perWait/wait.Seconds(), burst))
	}
	return a.buckets[by].Take(now.Mono)
}
