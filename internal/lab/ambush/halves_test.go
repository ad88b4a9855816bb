package ambush

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const halvesEpoch = 20 * time.Second

// splitBetweenJuries cuts 72 peers in two, early in an epoch. Nobody lies, and not all are neighbours.
// The first side has the given number of them, and most of this epoch's jury. The second has most of the next.
// A cut along committees keeps all but one of those whole, and counts only the jurors that it leaves connected.
func splitBetweenJuries(t *testing.T, size int, alongCommittees bool) (a *world, first, second []roster.ID) {
	a = newArena(t, 72, halvesEpoch, func(s *roster.Sizes) { s.Links, s.JurySize = 48, 24 })
	a.run(halvesEpoch + 2*time.Second - a.elapsed)
	ids, dice := slices.Clone(a.Roster.IDs()), rand.New(rand.NewPCG(1, 2))
	first, second = ids[:size], ids[size:]
	holds := func(side []roster.ID, epoch uint64) bool {
		jurors, here := a.Juries(epoch)[0].Jurors, 0
		for _, id := range jurors {
			if neighbours := a.Layout.Neighbours(id); slices.Contains(side, id) && (!alongCommittees || 2*among(neighbours, side) >= len(neighbours)) {
				here++
			}
		}
		return 2*here > len(jurors)+2
	}
	for tries := 0; !holds(first, a.epoch()) || !holds(second, a.epoch()+1) || !alongCommittees && !holds(second, a.epoch()+2); tries++ {
		if tries == 100_000 {
			t.Fatal("there is no such cut")
		}
		dice.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		if order := dice.Perm(a.Layout.Committees()); alongCommittees {
			place := func(id roster.ID) int { p, _ := a.Layout.Place(id); return order[p.Committee] }
			slices.SortStableFunc(ids, func(x, y roster.ID) int { return place(x) - place(y) })
		}
	}
	a.parted = func(x, y roster.ID) bool { return slices.Contains(first, x) != slices.Contains(first, y) }
	a.silence(a.parted) // No link is seen to close.
	return a, first, second
}

func among(ids, side []roster.ID) (n int) {
	for _, id := range ids {
		if slices.Contains(side, id) {
			n++
		}
	}
	return n
}

// deniesWhatIsListed runs on, and says whether a peer denies an item after another has shown it.
func (a *world) deniesWhatIsListed(item evidence.Item, limit time.Duration) bool {
	says := func(verdict string) func() bool {
		return func() bool { return a.verdicts(item, a.Roster.IDs()...)[verdict] > 0 }
	}
	end := a.elapsed + limit
	if !a.within(limit, says("popular")) {
		return false
	}
	return a.within(end-a.elapsed, says("not_popular"))
}

func TestNeitherHalfOfASplitDeniesWhatTheOtherLists(t *testing.T) {
	for _, size := range []int{36, 34} {
		a, first, _ := splitBetweenJuries(t, size, false)
		a.run(6 * time.Second)
		item := a.item(evidence.Stamp)
		if a.deliver(item, first...); a.deniesWhatIsListed(item, 3*halvesEpoch/2) {
			t.Errorf("with %d peers on the side that has the item, they say %v", size, a.verdicts(item, a.Roster.IDs()...))
		}
		a.relink()
		a.parted = nil
		a.LiftAll()
		if a.relink(); !a.within(10*time.Second, func() bool { return a.flagged(item, a.Roster.IDs()...) && a.countStale(a.Roster.IDs()...) == 0 }) {
			t.Errorf("after the heal they say %v", a.verdicts(item, a.Roster.IDs()...))
		}
	}
}

// The smaller side lists before it can know of the cut. The larger sees just what it would if the others had crashed.
func TestTheLargerSideDeniesNothingThatTheSmallerListedEarlyInASplit(t *testing.T) {
	a, first, second := splitBetweenJuries(t, 30, false)
	item := a.item(evidence.Stamp)
	if a.deliver(item, first...); a.deniesWhatIsListed(item, 2*halvesEpoch) {
		t.Errorf("the larger side says %v; the smaller says %v", a.verdicts(item, second...), a.verdicts(item, first...))
	}
	a.parted = nil
	a.LiftAll()
	a.relink()
	a.awaitUndenied(item, 2*halvesEpoch, a.Roster.IDs())
}

// A peer whose mates are all on its side hears most of its neighbours, so both sides are connected.
func TestNeitherHalfOfAChosenSplitDeniesWhatTheOtherLists(t *testing.T) {
	a, first, _ := splitBetweenJuries(t, 36, true)
	a.run(6 * time.Second)
	item := a.item(evidence.Stamp)
	if a.deliver(item, first...); a.deniesWhatIsListed(item, 3*halvesEpoch/2) {
		t.Errorf("they say %v", a.verdicts(item, a.Roster.IDs()...))
	}
	a.relink()
	a.parted = nil
	a.LiftAll()
	if a.relink(); !a.within(10*time.Second, func() bool { return a.flagged(item, a.Roster.IDs()...) && a.countStale(a.Roster.IDs()...) == 0 }) {
		t.Errorf("after the heal they say %v", a.verdicts(item, a.Roster.IDs()...))
	}
}
