package follower

import (
	"maps"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// standing works out the epoch and staleness, by a member's rules, with hosts for neighbours.
type standing struct {
	peer.Standing
	// floor is the highest epoch that the log had at the start, and oldest the first that it still keeps.
	floor, oldest uint64

	// Gaps end when the follower has been level since levelAt, and has synced up to levelMark.
	level     bool
	levelAt   time.Duration
	levelMark peer.Mark
	// patientUntil is when it stops waiting for a minority of its hosts. updates is how many it had taken when that was set.
	patientUntil time.Duration
	updates      uint64
}

// Standing returns the follower's epoch, and what tells whether it is stale.
func (f *Follower) Standing() peer.Standing { return f.standing.Standing }

func (f *Follower) judge() {
	s := &f.standing
	s.HeardUntil, s.CurrentUntil = f.survey.HeardUntil, f.feed.CurrentUntil
	epoch := min(f.feed.Epoch, f.now.Epoch)
	if epoch > s.Epoch && (s.Epoch != 0 || f.mayBegin(epoch)) {
		s.Epoch = epoch
		f.feed.List.Expire(rules.Before(epoch, rules.Retain))
	}
}

// mayBegin says whether a follower that has just started may answer with an epoch. No earlier
// answer was ahead of its clock. The log and the hosts stand in for a clock that was set back.
func (f *Follower) mayBegin(epoch uint64) bool {
	started := f.now.Wall.Add(-f.now.Mono)
	floor := max(f.standing.floor, f.now.Epoch, f.survey.Epoch)
	caughtUp := !f.standing.Gaps && epoch >= floor && f.feed.Newest.After(started)
	return caughtUp && !f.survey.ClockIsWrong(f.now.Time)
}

// hasGaps says whether the list may lack what members have. After a start or a cut, being level
// with most hosts is not enough, as those may be liars: all that are still serving are waited for.
func (f *Follower) hasGaps() bool {
	s, now := &f.standing, f.now.Mono
	level, awaited := 0, false
	for _, h := range f.hosts.chosen {
		if f.links.Heard(now, h.id) && f.feed.Updates.Level(now, h.id) {
			level++
		} else if s.Gaps {
			awaited = awaited || f.feed.Updates.Awaited(now, h.id)
		}
	}
	most := 2*level >= len(f.hosts.chosen)
	if patient := f.patient(most); !most || awaited && patient {
		s.level = false
		return true
	}
	if !s.Gaps {
		return false
	}
	if !s.level {
		s.level, s.levelAt, s.levelMark = true, now, f.disk.Appended()
	}
	// Two round trips let the inventories of farther hosts come.
	return now < s.levelAt+2*f.survey.RoundTrip || !f.disk.Safe(s.levelMark)
}

// patient says whether a minority of hosts is still worth waiting for. A liar can seem to serve
// for ever, so once the follower is level with most, only new updates buy time.
func (f *Follower) patient(levelWithMost bool) bool {
	s, limit := &f.standing, f.now.Mono+params.Lag
	bought := time.Duration(f.updates-s.updates) * 2 * f.survey.RoundTrip / params.FetchWindow
	s.patientUntil, s.updates = min(limit, s.patientUntil+bought), f.updates
	if !levelWithMost {
		s.patientUntil = limit
	}
	return f.now.Mono < s.patientUntil
}

// expire drops what is no longer listed. It goes by the certified epoch, so a clock that jumps loses nothing.
func (f *Follower) expire() {
	oldest := rules.Before(f.standing.Epoch, rules.Retain)
	if oldest <= f.standing.oldest {
		return
	}
	f.standing.oldest = oldest
	inForce := f.rosters.At(oldest).Version
	f.disk.Drop(oldest)
	f.feed.Expire(oldest, inForce)
	maps.DeleteFunc(f.juries, func(p wire.Period, _ []*rules.Jury) bool { return p.Epoch < oldest })
	maps.DeleteFunc(f.versions, func(version uint64, _ *rules.Version) bool { return version < inForce })
	maps.DeleteFunc(f.hosts.bannedUntil, func(_ roster.ID, until time.Duration) bool { return until < f.now.Mono })
}
