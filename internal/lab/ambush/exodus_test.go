package ambush

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// The authorities drop only so many of those who have gone, so two stay on the roster.
func TestTheRestAreReadyInTheFirstEpochAfterAnExodusThoughSomeStayAway(t *testing.T) {
	const from = 12
	w := newTown(t, 20, 10*time.Second, withAnHour)
	rest, gone := w.Roster.IDs()[:10], w.Roster.IDs()[10:]
	item := w.item(evidence.Claim)
	w.save(item, rest[:3]...)
	w.kill(gone...)
	w.runIntoEpoch(from - roster.Notice)
	w.giveVersion(without(w.Network, from, true, gone[2:]...), rest...)
	w.runIntoEpoch(from)
	began := w.elapsed
	w.awaitDenials(w.Genesis.Epoch, rest...)
	w.await("them to be ready", began+w.Genesis.Epoch-w.elapsed, func() bool {
		return !slices.ContainsFunc(rest, func(id roster.ID) bool { return w.status(id).CatchingUp })
	})
	w.save(item, rest[3])
	w.wantListed(item, rest[0], 4)
	w.wantHolder(rest[7], item, w.epoch(), rest[0])
}

// Mail goes on through the outage, so late proofs reach the jurors while their lists catch up, one after another.
// If only some of them take those, ballots sink and the jury makes no pulse.
func TestTheRestAreCurrentInTheFirstEpochAfterAnExodusThoughMailWentOn(t *testing.T) {
	const from = 15
	w := newTown(t, 20, 6*time.Second)
	ids, random := slices.Clone(w.Roster.IDs()), rand.New(rand.NewPCG(0, 2))
	rand.New(rand.NewPCG(0, 1)).Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	rest, gone := ids[:10], ids[10:]
	mailUntil := func(among []roster.ID, done func() bool) {
		for !done() {
			item := w.item(evidence.Claim)
			for _, i := range random.Perm(len(among))[:1+random.IntN(8)] {
				w.deliver(item, among[i])
			}
			w.run(50 * time.Millisecond)
		}
	}
	mailUntil(ids, func() bool { return w.epoch() >= 3 })
	w.kill(gone...)
	mailUntil(rest, func() bool { return w.epoch() >= from-roster.Notice })
	w.giveVersion(without(w.Network, from, true, gone[2:]...), rest...)
	mailUntil(rest, func() bool { return w.epoch() > from || w.countStale(rest...) == 0 })
	if w.epoch() != from {
		t.Errorf("in epoch %d, %d of them are stale, and the version began in %d", w.epoch(), w.countStale(rest...), from)
	}
}

// Nobody can inherit from before the exodus, and two who have gone stay on the roster.
func TestANewcomerAfterAnExodusIsReadyInItsFirstEpochThoughSomeStayAway(t *testing.T) {
	const from, newcomer = 9, 20
	w := newTown(t, 20, 6*time.Second)
	rest, gone := w.Roster.IDs()[:10], w.Roster.IDs()[10:]
	w.save(w.item(evidence.Claim), rest[:3]...)
	w.kill(gone...)
	w.runIntoEpoch(from - roster.Notice)
	second := without(w.Network, from, true, gone[2:]...)
	w.giveVersion(second, rest...)
	w.runIntoEpoch(from)
	w.run(4 * time.Second)
	third, keys := admitting(second, from+4, 1)
	w.giveVersion(third, rest...)
	w.runIntoEpoch(from + 3)
	w.add(keys[0], w.Roster, second.Roster, third.Roster)
	w.runIntoEpoch(from + 4)
	w.run(time.Second)
	w.await("it to be ready", w.Genesis.Epoch-time.Second, func() bool { return !w.status(newcomer).CatchingUp })
}

// Six are cut off from everyone. They have version 2, but not version 3, which follows at once and drops them. They meet in its time.
func TestPeersThatMeetAfterTheirVersionsFirstEpochDenyNothingThatTheNextLists(t *testing.T) {
	const from = 6
	w := newTown(t, 11, 10*time.Second)
	five, six := w.Roster.IDs()[:5], w.Roster.IDs()[5:]
	second := w.Next(from)
	w.giveVersion(second, w.Roster.IDs()...)
	w.parted = func(a, b roster.ID) bool { return slices.Contains(six, a) || slices.Contains(six, b) }
	w.relink()
	w.giveVersion(without(second, from+1, true, six...), five...)
	w.runIntoEpoch(from + 1)
	w.parted = func(a, b roster.ID) bool { return slices.Contains(six, a) != slices.Contains(six, b) }
	w.relink()
	w.run(3 * time.Second)
	item := w.item(evidence.Stamp)
	w.deliver(item, five...)
	w.await("a listing", 2*w.Genesis.Epoch, func() bool { return w.flagged(item, five...) })
	if w.within(w.Genesis.Epoch, func() bool { return w.someSay("not_popular", item, six) }) {
		t.Errorf("of an item that the members list, they say %v", w.verdicts(item, six...))
	}
}
