package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// admitting returns the version after one, with some newcomers, and their keys.
func admitting(last *rulestest.Network, from uint64, newcomers int) (next *rulestest.Network, keys []*sig.PrivateKey) {
	return last.Next(from, func(d *roster.Draft) {
		for i := range newcomers {
			keys = append(keys, sig.FromSeed([32]byte{2, byte(i)}))
			d.Join(keys[i].Public(), last.Network.VoteKey(keys[i]), fmt.Sprintf("newcomer%d.invalid:7400", i))
		}
	}), keys
}

// without returns the version after one, which lacks some peers.
func without(last *rulestest.Network, from uint64, writesOff bool, ids ...roster.ID) *rulestest.Network {
	return last.Next(from, func(d *roster.Draft) {
		d.WritesOff = writesOff
		for _, id := range ids {
			rulestest.Must(0, d.Leave(id))
		}
	})
}

// Three founders hand over to nine, who can have no head until newcomers start. By then the log has nothing of that time.
func TestNewcomersThatStartLongAfterTheHandoverLearnOfIt(t *testing.T) {
	w := newTown(t, 3, 20*time.Second)
	next, keys := admitting(w.Network, 3, 6)
	w.change(next)
	w.runIntoEpoch(20)
	w.wipe(0, 1, 2)
	for _, key := range keys {
		w.add(key, w.Roster, next.Roster)
	}
	w.await("all to be current", 10*time.Second, func() bool { return w.countStale(next.Roster.IDs()...) == 0 })
}

// Nobody is left who could sign for the founders again.
func TestANetworkWhoseFoundersHaveLeftOutlivesTheLossOfEveryLog(t *testing.T) {
	w := newTown(t, 3, 20*time.Second)
	second, keys := admitting(w.Network, 3, 4)
	w.change(second)
	for _, key := range keys {
		w.add(key, w.Roster, second.Roster)
	}
	third := without(second, 6, false, 0, 1, 2)
	w.change(third)
	w.runIntoEpoch(12)
	w.kill(0, 1, 2)
	w.wipe(third.Roster.IDs()...)
	w.awaitDenials(15*time.Second, third.Roster.IDs()...)
}

// The version admits a new majority, and old members go down before they have it. A later one writes them off.
func TestAWriteOffBeginsTheVersionsBeforeItToo(t *testing.T) {
	for _, gone := range [][]roster.ID{{0, 1}, {0, 1, 2}} {
		t.Run(fmt.Sprint(len(gone), " of 3 founders"), func(t *testing.T) {
			w := newTown(t, 3, 20*time.Second)
			w.kill(gone...)
			second, keys := admitting(w.Network, 3, 6)
			for _, key := range keys {
				w.add(key, w.Roster, second.Roster)
			}
			w.giveVersion(second, 2)
			third := without(second, 25, true, gone...)
			rest := third.Roster.IDs()
			w.runIntoEpoch(22)
			if current := len(rest) - w.countStale(rest...); current > 0 {
				t.Fatalf("%d peers are current under a version that has not begun", current)
			}
			w.giveVersion(third, 3)
			w.runIntoEpoch(25)
			item := w.item(evidence.Claim)
			w.deliver(item, rest[:5]...)
			w.wantListed(item, rest[5], 5)
			w.awaitDenials((rules.Retain+1)*w.Genesis.Epoch, rest...)
		})
	}
}

// The four of nine that run are most of the new version. The rest might be at work behind a cut.
func TestOnlyAWriteOffLetsAVersionBeginWithoutMostOfTheLast(t *testing.T) {
	for name, tc := range map[string]struct {
		dropped           int
		writesOff, begins bool
	}{"two leave": {2, false, false}, "two are written off": {2, true, false}, "five leave": {5, false, false}, "five are written off": {5, true, true}} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 9, 20*time.Second)
			gone, rest := span(0, 5), span(5, 9)
			w.kill(gone...)
			w.giveVersion(without(w.Network, 4, tc.writesOff, gone[:tc.dropped]...), rest...)
			w.runIntoEpoch(3)
			began := w.within(20*w.Genesis.Epoch, func() bool { return w.countStale(rest...) < len(rest) })
			if began != tc.begins || began && w.epoch() != 4 {
				t.Errorf("in epoch %d, some peer is current: %v", w.epoch(), began)
			}
		})
	}
}

// Eleven of 21 run. They are a majority, and too few for a firm or closing head.
func TestABareMajorityGoesOnFlaggingAcrossAVersion(t *testing.T) {
	for name, comesIn := range map[string]uint64{"in time": 1, "late": 20} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 21, 20*time.Second)
			up := span(0, 11)
			w.kill(span(11, 21)...)
			w.runIntoEpoch(comesIn)
			w.giveVersion(w.Next(3, func(d *roster.Draft) { d.Sizes = w.Roster.Sizes }), up[0])
			w.runIntoEpoch(max(3, comesIn))
			w.await("a head of the new version", 10*time.Second, func() bool { return w.peers[0].Standing().Head.Update().Version == 2 })
		})
	}
}

// Whoever has taken over a majority of an old jury signs with it, after a reseed that reached every member in time.
func TestAJuryThatWasTakenOverListsNothingOnceItHasRetired(t *testing.T) {
	const change = 3
	a := newArena(t, 34, 20*time.Second)
	a.change(a.Next(change))
	a.runInto(change+rules.Window+1, 5*time.Second)
	entry := rules.Entry{Item: a.item(evidence.Stamp), CountedIn: a.epoch(), Count: 4}
	a.say(a.liars[0], a.Update(a.Proposal(a.wall(), entry)).Update().Message(), a.honest...)
	a.during(a.Genesis.Epoch, func() {
		if got := a.verdicts(entry.Item, a.honest...); got[client.NotPopular] < len(a.honest) {
			t.Fatalf("of an item that nobody has, the honest peers say %v", got)
		}
	})
}

// The five have not got the version. One of the rest makes up their handover, with the votes of its own side, or false ones.
func TestNoFalseHandoverBeginsAVersion(t *testing.T) {
	w, _, five, rest := crossing{joins: true, madeInCut: true}.play(t)
	head, other := w.Head(rules.HandoverHead, w.wall()), w.Head(rules.BareHead, w.wall())
	for liar, votes := range map[roster.ID]rules.Votes{rest[0]: w.HeadVotes(head, rest[:4], nil), rest[1]: w.HeadVotes(other, five, nil)} {
		m := head.With(votes).Message()
		m.Kind = wire.Roster
		w.say(liar, m, rest[2:]...)
	}
	heads := w.Watch(scene.Heads, scene.Under(2)).MayBeIdle()
	if w.run(w.Genesis.Epoch); heads.Count > 0 {
		t.Errorf("%d heads of the new version were proposed", heads.Count)
	}
}

// Twelve shrink to six, which lowers the bar. The version comes long after its first epoch, when four liars have just had an item reported.
func TestAVeryLateVersionMakesNothingPopularThatOnlyLiarsClaim(t *testing.T) {
	w := distrustful(t, 12)
	next, stay := without(w.Network, 3, false, span(6, 12)...), span(0, 6)
	w.runIntoEpoch(3 + 2*rules.Handover)
	item := w.item(evidence.Claim)
	w.deliver(item, w.liars...)
	w.await("the listing", w.Genesis.Epoch, func() bool { return w.verdicts(item, stay...)[client.Reported] == len(stay) })
	w.change(next)
	if w.within(5*w.Genesis.Epoch, func() bool { return w.someSay(client.Popular, item, stay) }) {
		t.Errorf("the peers say %v", w.verdicts(item, stay...))
	}
}

// What the five listed under the old version, however late, the rest show as soon as they meet.
func TestAVersionThatBeginsVeryLateKeepsAllListings(t *testing.T) {
	w, _, five, rest := crossing{joins: true, madeInCut: true}.play(t)
	w.runEpochs(2 * rules.Handover)
	item := w.claimAt(0)
	w.deliver(item, five...)
	w.wantListed(item, five[0], len(five))
	w.parted = nil
	w.relink()
	w.awaitUndenied(item, w.Genesis.Epoch, slices.Concat(five, rest))

	// Where a jury is few of the members, verify takes so late a certificate only with a head of its version and time.
	for _, id := range slices.Concat(five, rest) {
		c, _ := w.peers[id].Certificate(item)
		file := answer.Certificate(client.Standing{}, w.Version.Network.ID, rules.Bars{}, c)
		if h := c.Head; file.InForce == nil || h.Version != 1 || h.Jury >= rules.ClosingHead || h.Epoch+rules.Window < c.Update.Epoch {
			t.Errorf("peer %d gives a certificate of epoch %d with the head %+v", id, c.Update.Epoch, file.InForce)
		}
	}
}

// Half go for good. The rest hear too few to be connected, and must not lose the new version's first second to the handover.
func TestTheSurvivorsOfAnExodusHandOverBeforeTheWriteOffIsDue(t *testing.T) {
	w := newTown(t, 20, 6*time.Second)
	gone, rest := span(0, 10), span(10, 20)
	w.kill(gone...)
	w.runIntoEpoch(12)
	w.giveVersion(without(w.Network, 15, true, gone[:8]...), rest...)
	w.runIntoEpoch(15)
	if w.tick(); w.peers[rest[0]].Standing().Unbegun {
		t.Error("the version is due, and has not begun")
	}
	w.awaitDenials(2*time.Second, rest...)
}
