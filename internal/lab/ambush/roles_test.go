package ambush

import (
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
)

func (w *world) lies(id roster.ID) bool { return slices.Contains(w.liars, id) }

func (w *world) place(id roster.ID) (committee, seat int) {
	place, _ := w.Layout.Place(id)
	return place.Committee, place.Seat
}

// split returns a committee's liars, and its honest members.
func (w *world) split(committee int) (liars, honest []roster.ID) {
	for _, id := range w.Layout.Members(committee) {
		if w.lies(id) {
			liars = append(liars, id)
		} else {
			honest = append(honest, id)
		}
	}
	return liars, honest
}

func (w *world) committee(id roster.ID) int {
	place, _ := w.Layout.Place(id)
	return place.Committee
}

// mates returns a peer's committee without it.
func (w *world) mates(id roster.ID) []roster.ID {
	return slices.DeleteFunc(w.Layout.Members(w.committee(id)), func(other roster.ID) bool { return other == id })
}

// span returns the peers from one id up to another.
func span(from, to roster.ID) (ids []roster.ID) {
	for id := from; id < to; id++ {
		ids = append(ids, id)
	}
	return ids
}

// others returns so many peers that are not in any of some groups.
func (w *world) others(count int, groups ...[]roster.ID) []roster.ID {
	taken := slices.Concat(groups...)
	return slices.DeleteFunc(slices.Clone(w.Roster.IDs()), func(id roster.ID) bool { return slices.Contains(taken, id) })[:count]
}

// strangers returns the seats of a committee whose members are not a peer's neighbours.
func (w *world) strangers(id roster.ID, committee int) (seats []int) {
	for seat, member := range w.Layout.Members(committee) {
		if !slices.Contains(w.Layout.Neighbours(id), member) {
			seats = append(seats, seat)
		}
	}
	return seats
}

// seated returns the members of a committee that serve some seats, and the rest.
func (w *world) seated(committee int, seats []int) (those, rest []roster.ID) {
	for seat, id := range w.Layout.Members(committee) {
		if slices.Contains(seats, seat) {
			those = append(those, id)
		} else {
			rest = append(rest, id)
		}
	}
	return those, rest
}

// wantAThirdAtMost checks that a test has no more liars than the promises allow.
func (w *world) wantAThirdAtMost(liars []roster.ID) {
	w.Helper()
	distinct := len(slices.Compact(slices.Sorted(slices.Values(liars))))
	if w.Logf("%d of %d peers lie", distinct, w.Roster.Len()); 3*distinct > w.Roster.Len() {
		w.Fatal("setting up: that is over a third")
	}
}
