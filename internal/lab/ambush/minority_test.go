package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// The liar is on the smaller side, and has no link to the larger.
func TestOneLiarDoesNotLetBothSidesOfAChosenSplitVote(t *testing.T) {
	a, first, _ := splitBetweenJuries(t, 35, true)
	a.voteForAnyHead(first[0])
	a.run(10 * time.Second)
	item := a.item(evidence.Stamp)
	if a.deliver(item, first...); a.deniesWhatIsListed(item, 3*halvesEpoch/2) {
		t.Errorf("they say %v", a.verdicts(item, a.Roster.IDs()...))
	}
}

func TestOneLiarDoesNotLetAMinorityVouchForOldDisks(t *testing.T) {
	a := newArena(t, 84, time.Minute)
	cut, rest := a.minorityAroundOne()
	a.voteForAnyHead(cut[0])
	a.loseTheMajority(cut, rest, 14, 8*time.Second)
}

// One peer is cut off along with most of its neighbours. All but four of the rest are back, with old disks, before its list is old.
func TestAPeerAwaitsTheAbsentThoughACutAndAnOutageWereBothShort(t *testing.T) {
	a := newArena(t, 84, time.Minute)
	cut := append(slices.Clone(a.Layout.Neighbours(0)[:35]), 0)
	rest := slices.DeleteFunc(slices.Clone(a.Roster.IDs()), func(id roster.ID) bool { return slices.Contains(cut, id) })
	a.run(4 * time.Second)
	var restores []func()
	for _, id := range rest[4:] {
		restores = append(restores, a.snapshot(id))
	}
	a.parted = func(x, y roster.ID) bool { return slices.Contains(cut, x) != slices.Contains(cut, y) }
	a.relink()
	lost := a.item(evidence.Stamp)
	if a.deliver(lost, rest...); !a.within(5*time.Second, func() bool { return a.certified(lost, rest...) }) {
		t.Fatal("the rest list nothing")
	}
	a.kill(rest...)
	a.parted = nil
	for _, restore := range restores {
		restore()
	}
	if a.run(22 * time.Second); a.verdicts(lost, cut...)["not_popular"] > 0 {
		t.Errorf("of an item that the absent have listed, they say %v", a.verdicts(lost, cut...))
	}
}

// One peer has most of its neighbours, and some jurors, behind a silent cut. Its own side lists an item, and all but four of that
// side are back at once with old disks. The neighbours have noticed nothing, and the last head is still fresh.
func TestNeighboursThatHaveNoticedNoCutDoNotVouchForAnOldDisk(t *testing.T) {
	a := newArena(t, 84, time.Minute, func(s *roster.Sizes) { s.JurySize = 14 })
	victim, cut := a.others(1, a.jury.Jurors)[0], slices.Clone(a.jury.Jurors[8:])
	for _, id := range a.Layout.Neighbours(victim) {
		if len(cut) < 40 && !slices.Contains(a.jury.Jurors, id) {
			cut = append(cut, id)
		}
	}
	rest := a.others(len(a.peers)-len(cut), cut)
	back := rest[:len(rest)-4]
	a.run(4500 * time.Millisecond)
	var restores []func()
	for _, id := range back {
		restores = append(restores, a.snapshot(id))
	}
	a.Drop(scene.Across(cut...))
	lost := a.item(evidence.Stamp)
	a.deliver(lost, rest...)
	a.await("the listing", 5*time.Second, func() bool { return a.certified(lost, victim) })
	a.kill(rest...)
	a.LiftAll()
	for _, restore := range restores {
		restore()
	}
	a.during(8*time.Second, func() {
		a.deliver(a.item(evidence.Stamp), cut[:6]...)
		if got := a.verdicts(lost, back...); got["not_popular"] > 0 {
			t.Fatalf("of an item that they had listed, the peers with old disks say %v", got)
		}
	})
}
