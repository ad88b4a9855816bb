package juror

// Whoever is asked for a vote must verify every proof. So only a jury's narrow part is asked, unless its votes are withheld or absent.
// While they are only slow the rest would be no help, having every proof to fetch.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
)

type narrowing struct {
	width role.Width
	// Once a certificate has needed the whole jury, that is asked until wideUntil at least.
	// wideFor doubles each time, as liars can vote only until the jury is narrow again.
	wideUntil, wideFor time.Duration
	// votedAt is when each of the narrow part last sent a vote, however late. One for lastPulse does not count: liars who bury an item give those.
	votedAt   []time.Duration
	lastPulse [32]byte
}

func (j *Juror) noteWidth(now role.Moment, u rules.VerifiedUpdate) {
	wasNarrow := j.width.Narrow(j.jury)
	if j.width.Take(u); wasNarrow && !j.width.Narrow(j.jury) && now.Mono >= j.wideUntil {
		j.wideFor = max(2*j.wideFor, params.FirstWidening)
		j.wideUntil = now.Mono + j.wideFor
	}
}

// needsAll says whether the narrow part will not do for a ballot: it has fallen short and shown no quorum since, or its links are gone,
// or its votes have stopped coming. Liars seldom leave it many votes short, so the more are missing, the longer they are awaited.
func (j *Juror) needsAll(now role.Moment, b *ballot, up func(rank int) bool) bool {
	willing := func(rank int) bool { return j.votedAt[rank] > max(0, b.began-now.Stretch(params.Idle)) }
	short := b.began < j.wideUntil || !j.width.Narrow(j.jury) && !j.jury.NarrowCarries(willing)
	quorum, hadTimeToLink := j.jury.NarrowQuorum(), j.worked >= now.Stretch(params.Heartbeat)
	if quorum == 0 || short || hadTimeToLink && !j.jury.NarrowCarries(up) {
		return true
	}
	wait := ballotTime(now, b.class, len(b.points)) * time.Duration(quorum+4*(quorum-b.counted)) / time.Duration(quorum)
	return now.Mono-b.countedAt >= min(max(wait, j.gathering(now, b.class)), life(now)/2)
}
