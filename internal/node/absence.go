package node

import (
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// absence keeps a member stale while it may have been dropped without knowing. Peers that were away together can be
// enough to go on under an old roster, and their machines cannot tell: those who have the new one are merely silent.
// The driver's lock guards it.
type absence struct {
	self roster.ID
	// returned is signalled when the machine is in touch again. The silent neighbours must then be asked for rosters.
	returned chan struct{}
	// unasked is set from when most neighbours fall silent until that signal, and asking counts the signals yet to be seen to.
	unasked bool
	asking  int

	// latest is the machine's latest version, and proved the highest of which it has been shown a seal.
	latest, proved uint64
	// droppedAt is when, by Mono, it learnt that it had been dropped some time before; or 0.
	droppedAt time.Duration
}

// doubts takes the standing that was last shown, and says whether the machine's present one must not be believed.
func (a *absence) doubts(m peer.Machine, shown peer.Standing, now clock.Time, epoch uint64) bool {
	standing := m.Standing()
	a.unasked = a.unasked || now.Mono > shown.HeardUntil
	if a.unasked && !standing.OutOfTouch(now) {
		select {
		case a.returned <- struct{}{}:
			a.asking++
		default: // An earlier signal is still waiting, and will do.
		}
		a.unasked = false
	}
	if latest := m.Roster(0).Version; latest != a.latest {
		inForce := peer.RosterAt(m, epoch)
		if _, stays := inForce.Member(a.self); inForce.Version > a.latest && !stays && a.self < inForce.NextID {
			a.droppedAt = now.Mono
		}
		a.latest = latest
	}
	// What it has listed until then may be another network's list.
	outdated := a.droppedAt != 0 && now.Mono-standing.ListAge(now) <= a.droppedAt
	return a.unasked || a.asking > 0 || outdated || a.latest < a.proved
}
