package peer

import (
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

// Standing is what every answer rests on: the epoch, and for how long the list can be believed.
type Standing struct {
	// Epoch is 0 until the peer has caught up. It never decreases.
	Epoch uint64
	// HeardUntil is when, by Mono, most neighbours will have been silent for too long.
	HeardUntil time.Duration
	// CurrentUntil is when, by Mono, the list will be too old.
	CurrentUntil time.Duration
	// Gaps is set while neighbours have a part of the list that this peer lacks.
	Gaps bool
}

// Stale returns why the peer is stale, or "". It is worked out when asked, so
// a peer that wakes from a pause knows before its first tick.
func (s Standing) Stale(now clock.Time) string {
	switch {
	case s.Epoch == 0:
		return "catching up"
	case now.Mono > s.HeardUntil:
		return "most neighbours are silent"
	case now.Mono > s.CurrentUntil:
		return "the list is old"
	case s.Gaps:
		return "the list has gaps"
	}
	return ""
}

// ListAge returns how old the newest update is, or 0 while the peer has no epoch.
func (s Standing) ListAge(now clock.Time) time.Duration {
	if s.Epoch == 0 {
		return 0
	}
	return max(0, now.Mono-(s.CurrentUntil-params.Fresh))
}

// standing works out the Standing.
type standing struct {
	Standing
	// floor is the highest epoch that the log had at the start.
	floor uint64

	// A peer that has had gaps has none again when it has been level since levelAt, and has synced up to levelMark.
	level     bool
	levelAt   time.Duration
	levelMark Mark
	// patientUntil is when it stops waiting for a minority of its neighbours. updates is how many it had taken when that was set.
	patientUntil time.Duration
	updates      uint64
	// working says that the peer is connected, and its juries are at work.
	working bool
}

// Standing returns the peer's epoch, and what tells whether it is stale.
func (p *Peer) Standing() Standing { return p.standing.Standing }

// judge moves the epoch on when it may, and says how long the list is good for.
func (p *Peer) judge() {
	s := &p.standing
	s.HeardUntil, s.CurrentUntil = p.survey.HeardUntil, p.feed.CurrentUntil

	epoch := min(p.feed.Epoch, p.now.Epoch)
	if epoch > s.Epoch && (s.Epoch != 0 || p.mayBegin(epoch)) {
		s.Epoch = epoch
		p.feed.List.Expire(rules.Before(epoch, rules.Retain))
	}

	working := p.now.Connected && p.now.Mono <= s.CurrentUntil
	if working && !s.working {
		p.resume()
	}
	s.working = working
}

// hasGaps says whether the list may lack what others have. A peer must be level with most
// of its neighbours. After a start or a cut those may be liars and peers that are behind
// too, so then it also waits for every neighbour that is still serving it, and for its own disk.
func (p *Peer) hasGaps() bool {
	s, neighbours := &p.standing, p.neighbours()
	level, awaited := 0, false
	for _, id := range neighbours {
		if p.heard(id) && p.feed.Updates.Level(p.now.Mono, id) {
			level++
		} else if s.Gaps {
			awaited = awaited || p.feed.Updates.Awaited(p.now.Mono, id)
		}
	}
	most := level > 0 && 2*level >= len(neighbours)
	patient := p.patient(most)
	waiting := awaited && patient
	if !most || waiting {
		s.level = false
		return true
	}
	if !s.Gaps {
		return false
	}
	if !s.level {
		s.level, s.levelAt, s.levelMark = true, p.now.Mono, p.disk.Appended()
	}
	// Two round trips let the inventories of farther neighbours come.
	return p.now.Mono < s.levelAt+2*p.now.RoundTrip || !p.disk.Safe(s.levelMark)
}

// patient says whether a minority of neighbours is still worth waiting for. A liar can seem to serve
// for ever, so once the peer is level with most, only new updates buy time: as much as a fetch allows each.
func (p *Peer) patient(levelWithMost bool) bool {
	s, limit := &p.standing, p.now.Mono+params.Lag
	bought := time.Duration(p.counts.updates-s.updates) * 2 * p.now.RoundTrip / params.FetchWindow
	s.patientUntil, s.updates = min(limit, s.patientUntil+bought), p.counts.updates
	if !levelWithMost {
		s.patientUntil = limit
	}
	return p.now.Mono < s.patientUntil
}

// mayBegin says whether a peer that has just started may answer with an epoch.
//
// No earlier answer was ahead of its own clock, so the clock's epoch is a floor, and an empty or old disk cannot
// take the epoch back. That is also the epoch whose list it fetches. The log and the neighbours stand in for a clock that was set back,
// and one that they show to be wrong is no floor at all.
func (p *Peer) mayBegin(epoch uint64) bool {
	// The start is dated by the clock as it is now, so that putting a fast one right takes effect.
	started := p.now.Wall.Add(-p.now.Mono)
	floor := max(p.standing.floor, p.now.Epoch, p.survey.Epoch)
	caughtUp := !p.standing.Gaps && epoch >= floor && p.feed.Newest.After(started)
	return caughtUp && !p.survey.ClockIsWrong(p.now.Time)
}
