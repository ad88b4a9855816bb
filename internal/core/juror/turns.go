package juror

// Every update costs every peer, so one juror at a time should make them: the lead, once in a beat.
// That is the first in rank, until another has a fair part of the plain listings certified, and so shows it to be slow, down or lying.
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
	proposers lately[[32]byte, sighting]
	// ballotTook is how long the lead's last listings took from their proposal, up to a limit: a lying lead can draw that out.
	ballotTook time.Duration
	// beatAt is when this juror last proposed plain listings.
	beatAt time.Duration
}

type sighting struct {
	rank int
	at   time.Duration
}

// waiting is how long something has waited to be proposed.
type waiting struct {
	class class
	since time.Duration
	// heldUntil is set while a proposal that names it may yet be certified, and ledUntil while the lead's first may.
	heldUntil, ledUntil time.Duration
	// coveredBy has a bit for each rank that has had it held. Each can do so once, so
	// a liar that proposes and then sits on the votes gains one ballot's time.
	coveredBy uint64
	proposed  int // so many times, by this juror
}

// How many round trips a ballot is given, from when its proposal is heard. In one the votes go
// and the update comes. A ballot with entries needs more, for jurors to fetch their proofs.
const (
	emptyBallotTrips = 1
	ballotTrips      = 4
	recountsPerTrip  = 32
)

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
func (j *Juror) gathering(of class) time.Duration {
	if of != listing {
		return params.SlowBeat(j.seat.Sizes().Juries, j.seat.EpochLength())
	}
	return params.Beat(j.seat.Sizes().Juries)
}

// trip is the unit of a juror's waits. On full lines the long messages of a ballot are late, though heartbeats are not.
func trip(now role.Moment) time.Duration { return max(now.RoundTrip, now.Stretch(2*params.Tick)) }

// due returns when this juror should propose a case.
func (j *Juror) due(now role.Moment, w *waiting) time.Duration {
	since, wait := w.since, j.gathering(w.class)
	if now.Pressed && w.class == listing { // Fewer updates leave more time for the rest. Other classes have one ballot at a time anyway.
		wait = min(max(wait, 2*trip(now)), now.Stretch(wait))
	}
	switch {
	case j.rank != j.lead && w.class != listing:
		wait = now.Stretch(wait+params.Grace) + j.ballotTook + j.behind(j.rank, 3*trip(now))
	case j.rank != j.lead:
		wait += now.Stretch(params.Grace) + j.ballotTook + j.behind(j.rank, trip(now))
	case w.class.mayBeJunk():
		wait = now.Stretch(wait)
	case w.class == listing: // So after a lull it waits only a gap, for the other members' proofs.
		since = min(since, j.beatAt)
	}
	return max(w.since+params.Gap, since+wait, w.heldUntil)
}

// pulseDue returns when this juror should propose a pulse.
func (j *Juror) pulseDue(now role.Moment) time.Duration {
	wait := params.Idle + params.Gap*time.Duration(j.seat.Sizes().Juries) + j.behind(j.rank, now.RoundTrip)
	return max(j.lastCheckpoint+wait, j.idle.heldUntil)
}

// cover leaves the proposal of a juror whose turn is earlier the time for a ballot.
func (j *Juror) cover(now role.Moment, h *hearing) {
	step, took := now.RoundTrip, time.Duration(0)
	if h.rank == j.lead && !h.IsPulse() { // Only the lead is left more for being slow, or liars in turn would be.
		step, took = trip(now), j.ballotTook
	}
	behind := j.behind(j.rank, step) - j.behind(h.rank, step)
	if behind <= 0 {
		return
	}
	hold := func(w *waiting, roundTrips time.Duration) {
		ends := now.Mono + min(roundTrips*step, max(params.BallotLife, ballotTrips*step))
		if bit := uint64(1) << (h.rank % 64); w.coveredBy&bit == 0 {
			w.coveredBy, w.heldUntil = w.coveredBy|bit, max(w.heldUntil, ends+behind+took)
		}
		if h.rank == j.lead && w.ledUntil == 0 {
			w.ledUntil = ends
		}
	}
	if h.IsPulse() && j.idle.coveredBy == 0 { // Only once, or a few liars in turn could make every peer stale.
		hold(&j.idle, emptyBallotTrips)
	}
	var recounts []*openCase
	for _, p := range h.points {
		if c := j.cases[p.key]; c != nil && c.class == recount {
			recounts = append(recounts, c)
		} else if c != nil {
			hold(&c.waiting, ballotTrips)
		}
	}
	for _, c := range recounts { // They are long, and voters fetch them only now.
		hold(&c.waiting, ballotTrips+time.Duration(len(recounts)/recountsPerTrip))
	}
}

// early says whether a proposal's rank cannot yet have had its turn: the lead is late with nothing in it by half
// as much as that rank must allow. Otherwise every liar on the jury could have an update certified as often as the lead.
func (j *Juror) early(now role.Moment, h *hearing) bool {
	if h.rank == j.lead {
		return false
	}
	from := h.expires
	if h.IsPulse() {
		from = j.lastCheckpoint + params.Idle/2
	}
	for _, p := range h.points {
		if c := j.cases[p.key]; c != nil { // It may have been fetched for this ballot, which must outlast the wait.
			from = min(from, max(c.since+min(j.gathering(c.class), params.Idle)+params.Grace/2, c.ledUntil))
		}
	}
	return now.Mono < from+j.behind(h.rank, now.RoundTrip)/2
}

// earnsLead says whether the plain listings that have just been closed are a fair part of those that wait, and mostly the oldest.
// Or a liar could take the lead with any one, or with the half that other liars vote for, whenever the lead is slow.
func (j *Juror) earnsLead(listed int) bool {
	left, oldest := 0, 0
	for _, c := range j.order {
		switch {
		case c.class != listing:
		case !c.closed:
			left++
		case left+oldest < listed:
			oldest++
		}
	}
	return listed >= min(rules.MaxEntries/2, left/4) && 3*oldest > 2*listed
}

// follow gives a rank the lead. A new lead waits no longer for others' ballots.
func (j *Juror) follow(rank int) {
	if rank == j.rank && rank != j.lead {
		for _, c := range j.order {
			if c.proposed == 0 {
				c.heldUntil = 0
			}
		}
	}
	j.lead = rank
}

// Restart begins every wait again. After a stall all ranks are overdue, and would all propose the same entries.
func (j *Juror) Restart(now role.Moment) {
	j.sweep()
	j.beatAt = now.Mono
	for _, c := range j.order {
		c.waiting = waiting{class: c.class, since: now.Mono}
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
	by, wait, burst := asker{-1, false}, j.gathering(listing), a.burst
	if rank != j.lead || pulse {
		by, wait, burst = asker{rank, pulse}, params.OthersWait+j.behind(rank, params.Tick), min(burst, params.ProposalBurst+1)
	}
	if a.buckets[by] == nil {
		a.buckets[by] = new(flow.NewBucket(a.perWait/wait.Seconds(), burst))
	}
	return a.buckets[by].Take(now.Mono)
}
