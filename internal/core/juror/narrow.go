package juror

// Whoever is asked for a vote must verify every proof. So only a jury's narrow part is asked, unless some of its votes are withheld, absent or far behind.
// While they are all slow the rest would be no help, having every proof to fetch.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
)

type narrowing struct {
	width role.Width
	// Once a ballot has needed the whole jury, that is asked until wideUntil at least.
	// wideFor doubles each time, as liars can vote only until the jury is narrow again.
	wideUntil, wideFor time.Duration
	// votedAt is when each of the narrow part last sent a vote, however late. One for lastPulse does not count: liars who bury an item give those.
	votedAt   []time.Duration
	lastPulse [32]byte
}

// noteWidening takes a certified ballot that was first put to the narrow part alone. While pressed, late votes do not show that any were withheld.
// Nor do those for a pulse: a new jury refuses its first until it has listed what the last one left.
func (j *Juror) noteWidening(now role.Moment, b *ballot) {
	if b.began >= j.wideUntil && !now.Pressed && !b.IsPulse() && !j.jury.NarrowCarries(b.update.Update().Signed) {
		j.wideFor = max(2*j.wideFor, params.FirstWidening)
		j.wideUntil = now.Mono + j.wideFor
	}
}

// needsAll says whether the narrow part will not do for a ballot: it has lately fallen short and shown no quorum since, or its links are gone,
// or its votes have stopped coming, or only the last few are late. Those are awaited longer if a quorum has lately voted.
func (j *Juror) needsAll(now role.Moment, b *ballot, up func(rank int) bool) bool {
	willing := j.jury.NarrowCarries(func(rank int) bool { return j.votedAt[rank] > max(0, b.began-now.Stretch(params.Idle)) && up(rank) })
	absent := j.worked >= now.Stretch(params.Heartbeat) && !j.jury.NarrowCarries(up) // At first its links may still be coming up.
	if absent || b.began < j.wideUntil || !willing && j.width.WideSince(j.jury, b.Time.Add(-params.Stuck)) {
		return true
	}
	wait, most := ballotTime(now, b.class, len(b.points)), params.Idle
	if j.nearlyCarries(b) && b.class == listing && !now.Pressed { // Most voters have all its proofs, however many those are.
		wait = ballotTime(now, listing, 0)
	}
	switch {
	case b.class != listing && 4*b.counted < j.jury.NarrowQuorum(): // Honest jurors refuse it too, as the rest would.
		return false
	case !j.nearlyCarries(b):
		wait, most = 5*wait, life(now)/2
	case willing || b.class != listing:
		wait *= 2
	}
	return now.Mono-b.countedAt >= min(wait, most)
}

// mayNeedAll says whether links to the rest should come up while a ballot waits: it is the lead's and late, or its last votes have paused.
func (j *Juror) mayNeedAll(now role.Moment, b *ballot) bool {
	paused := b.class == listing && !b.IsPulse() && j.nearlyCarries(b) && now.Mono-b.countedAt >= 2*trip(now)
	return paused || j.rank == j.lead && now.Mono-b.began >= ballotTime(now, b.class, len(b.points))
}

func (j *Juror) nearlyCarries(b *ballot) bool { return 5*b.counted >= 4*j.jury.NarrowQuorum() }
