package feed

// A version that comes over rules.Handover epochs late voids the last updates of its predecessor. Peers that
// have those doubt their items until they are listed again. No head can name them, so other peers cannot know.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// PassesOver says whether an update's jury may not sign. If it is void it is awaited no more, since neighbours go on offering it.
func (b Book) PassesOver(from roster.ID, u rules.Update) bool {
	if rules.MaySign(b.Rosters, u.Period, u.Jury) {
		return false
	}
	if b.Rosters.Version(u.Version) != nil {
		b.Updates.Got(from, NameOf(u.Digest()))
	}
	return true
}

// awaitsRelisting says whether a firm head of a version would let a peer deny what a void update has had others show.
func (b Book) awaitsRelisting(version uint64) bool {
	for name, entries := range b.unlisted {
		if r := b.records[name]; r != nil && name.Version < version && !b.valid(r) && slices.ContainsFunc(entries, b.adds) {
			return true
		}
	}
	return false
}
