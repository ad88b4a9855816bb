package ambush

// A test that times a jury looks at certificates, by which no client is answered. These judge what the client sees afterwards.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// shownCount returns the count of an item that the last peer shows, or 0.
func (w *world) shownCount(item evidence.Item) int {
	entry, _ := w.peers[len(w.peers)-1].List().Lookup(item)
	return entry.Count
}

// wantShown gives some peers one lease to call items popular whose certificates they have.
func (w *world) wantShown(at []roster.ID, items ...evidence.Item) {
	w.Helper()
	lacking := slices.Clone(items)
	shown := func() bool {
		lacking = slices.DeleteFunc(lacking, func(item evidence.Item) bool { return w.flagged(item, at...) })
		return len(lacking) == 0
	}
	if !w.within(w.lease(), shown) {
		w.Errorf("a lease later %d of %d items are not shown; of the first the peers say %v", len(lacking), len(items), w.verdicts(lacking[0], at...))
	}
}
