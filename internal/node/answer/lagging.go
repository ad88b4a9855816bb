package answer

// While counting is behind, any count may be too low, so every lookup is stale. But what has been popular is bulk all the same.
// A node gives that as a memory, which has no count and refuses no mail.

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Search looks for a past listing, and says whether it could read all of those.
type Search func(item evidence.Item, now time.Time) (age time.Duration, found, whole bool)

// StillFlags says whether a node that is stale only because counting is behind, or for the lease, knows an item to have been popular,
// and how long ago it was counted.
func (m Moment) StillFlags(item evidence.Item, g *genesis.Genesis, now time.Time, search Search) (age time.Duration, flags bool) {
	if !m.lags {
		return m.listedBeforeHeld(item, now, search)
	}
	if e, listed := m.list.Lookup(item); listed && !m.list.Bars().Reported(e) {
		return max(0, now.Sub(g.StartOf(e.HeldIn()))), true
	}
	age, flags, _ = search(item, now)
	return age, flags
}

func (m Moment) listedBeforeHeld(item evidence.Item, now time.Time, search Search) (age time.Duration, listed bool) {
	if _, why := m.Doubt.Lookup(item); m.Stale || why != list.WhyHeld {
		return 0, false
	}
	age, listed, _ = search(item, now)
	return age, listed
}
