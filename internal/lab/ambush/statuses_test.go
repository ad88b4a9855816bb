package ambush

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// Two sources deliver a campaign to every honest peer. One of them is always the first: it lies, or it is the preferred gateway.
func TestASourceThatStampsFirstBuriesNothing(t *testing.T) {
	w := distrustful(t, 36)
	item := w.item(evidence.Stamp)
	w.stampFor(0, item, w.honest...)
	w.run(time.Second)
	w.stampFor(1, item, w.honest...)
	w.wantListed(item, w.honest[0], len(w.honest))
}

// An item has no holder to spare, and only one of them has it from a second source, later. With a holder fewer, two stamps each do not list it.
func TestAHolderWithTwoSourcesCountsOnceWithEither(t *testing.T) {
	w := distrustful(t, 36)
	holders, short := w.honest[:w.Roster.Sizes.Need], w.item(evidence.Stamp)
	w.stampFor(0, short, holders[1:]...)
	w.stampFor(1, short, holders[1:]...)
	for _, both := range holders {
		item := w.item(evidence.Stamp)
		w.stampFor(0, item, holders...)
		w.run(5 * time.Second)
		w.stampFor(1, item, both)
		w.wantListed(item, w.honest[0], len(holders))
	}
	if count := w.count(short); count != 0 {
		t.Errorf("an item with %d holders is listed with %d", len(holders)-1, count)
	}
}

// A proof has 17 reports at most, as it has 384 in a large network. One of an item's 60 holders has it from a second source.
func TestTheOnlyStampOfASecondSourceLowersNoCount(t *testing.T) {
	w := distrustful(t, 60, func(s *roster.Sizes) { s.Sample = 17 })
	var lone, mixed []evidence.Item
	for i := range roster.ID(20) {
		lone, mixed = append(lone, w.item(evidence.Stamp)), append(mixed, w.item(evidence.Stamp))
		for _, holder := range w.Roster.IDs() {
			w.stampFor(map[roster.ID]int{i: 1}[holder], lone[i], holder)
			w.stampFor(int(holder%2), mixed[i], holder)
		}
	}
	w.run(2 * w.Genesis.Epoch)
	mean := func(items []evidence.Item) (sum int) {
		for _, item := range items {
			sum += w.count(item)
		}
		return sum / len(items)
	}
	if mean(mixed) < 45 {
		t.Fatalf("setting up: the mean count is %d with both sources alike", mean(mixed))
	}
	if mean(lone) < 45 {
		t.Errorf("60 holders have a mean count of %d with one stamp of the second source, and of %d with 30", mean(lone), mean(mixed))
	}
}

// The bar rises with a version, and an item that was popular before gets one more holder.
func TestAHigherCountLeavesAPopularItemPopular(t *testing.T) {
	w := newTown(t, 36, 20*time.Second)
	item, all := w.item(evidence.Claim), w.Roster.IDs()
	w.change(w.Next(3, func(d *roster.Draft) { d.ChangePolicy(w.Genesis).Distrusts = genesis.AnyClaims }))
	w.runInto(2, 5*time.Second)
	w.deliver(item, all[:4]...)
	w.await("the listing", 5*time.Second, func() bool { return w.certifiedAt(item, all...) == len(all) })
	w.runInto(3, 5*time.Second)
	w.deliver(item, all[4])
	if w.within(2*w.Genesis.Epoch, func() bool { return w.someSay(client.Reported, item, all) }) {
		t.Errorf("in epoch %d, of an item that was popular by its count of epoch 2, they say %v", w.epoch(), w.verdicts(item, all...))
	}
}

// Six of 36 are replaced, so the bar is 19 until epoch 16, and 14 again in the next.
// An item has 16 honest holders in both. Two liars claim it in the first.
func TestAHigherCountThatIsOnlyReportedHidesNoPopularOne(t *testing.T) {
	w := distrustful(t, 36)
	item := w.item(evidence.Claim)
	var keys []*sig.PrivateKey
	next := w.Next(4, func(d *roster.Draft) {
		for i, leaver := range w.honest[18:] {
			keys = append(keys, sig.FromSeed([32]byte{1, byte(i)}))
			d.Join(keys[i].Public(), w.Version.Network.VoteKey(keys[i]), fmt.Sprintf("newcomer%d.invalid:7400", i))
			rulestest.Must(0, d.Leave(leaver))
		}
	})
	w.change(next)
	for _, key := range keys {
		w.add(key, w.Roster, next.Roster)
	}
	w.honest = w.honest[:18]
	w.runInto(16, 5*time.Second)
	w.deliver(item, w.liars[:2]...)
	w.deliver(item, w.honest[:16]...)
	w.runInto(17, time.Second)
	w.deliver(item, w.honest[:16]...)
	if !w.within(2*w.Genesis.Epoch, func() bool { return w.allSay(client.Popular, item) }) {
		t.Errorf("two epochs after an item had 16 honest holders, they say %v", w.verdicts(item, w.honest...))
	}
}

// A peer lists an item as popular, and only then gets the version under which it would not be.
func TestALateVersionThatTrustsLessChangesNoStatus(t *testing.T) {
	w := newTown(t, 36, 20*time.Second)
	item, l := w.item(evidence.Claim), w.peers[0].List()
	w.runInto(3, time.Second)
	w.deliver(item, 0, 1, 2, 3)
	w.wantListed(item, 0, 4)
	cursor := l.Cursor()
	w.change(w.Next(3, func(d *roster.Draft) { d.ChangePolicy(w.Genesis).Distrusts = genesis.AnyClaims }))
	w.during(2*w.Genesis.Epoch, func() {
		if got := w.verdicts(item, 0); got[client.Popular]+got[client.Stale] == 0 {
			t.Fatalf("it says %v", got)
		}
	})
	if _, _, kept := l.Changes(cursor, 1); !kept || !w.flagged(item, 0) {
		t.Errorf("it says %v, and a copy of the list is still true: %v", w.verdicts(item, 0), kept)
	}
}

// midTick is a node as its API sees it at the end of a tick: the list is new, and the standing has yet to be published.
type midTick struct {
	peer.Machine
	published peer.Standing
	now       clock.Time
}

func (n midTick) Standing() (peer.Standing, clock.Time) { return n.published, n.now }

// Five of nine run, which makes only bare heads once one of them has restarted. The rest then return.
func TestEveryDenialNamesAFirmHead(t *testing.T) {
	w := newTown(t, 9, 20*time.Second)
	item, all, asked := w.item(evidence.Claim), w.Roster.IDs(), w.peers[0]
	w.kill(all[5:]...)
	w.restart(all[4])
	w.run(15 * time.Second)
	w.restart(all[5:]...)
	published := asked.Standing()
	w.await("a denial", 5*w.Genesis.Epoch, func() (denied bool) {
		answer.Read(midTick{asked, published, w.now(asked.id)}, func(at answer.Moment) {
			if denied = at.Verdict(item).Status == client.NotPopular; denied && at.Head.Kind != "firm" {
				t.Errorf("a peer says not_popular, and names a %s head", at.Head.Kind)
			}
		})
		published = asked.Standing()
		return denied
	})
}

// Six of 36 leave, two of them liars, so the bar falls from 14 to 12. The version spreads late, and until then all twelve liars' claims count.
func TestALateVersionMakesNothingPopularThatOnlyLiarsClaimed(t *testing.T) {
	w := distrustful(t, 36)
	framed, campaign := w.item(evidence.Claim), w.item(evidence.Claim)
	next := w.Next(3, func(d *roster.Draft) {
		for _, leaver := range span(20, 26) {
			rulestest.Must(0, d.Leave(leaver))
		}
	})
	w.honest = w.honest[:20]
	w.runInto(4, time.Second)
	w.deliver(framed, w.liars...)
	w.await("the count", w.Genesis.Epoch*3/4, func() bool { return w.shownCount(framed) == 12 && w.allSay(client.Reported, framed) })
	w.change(next)
	w.run(time.Second)
	w.restart(0)
	w.wipe(1)
	if w.within(2*w.Genesis.Epoch, func() bool { return w.someSay(client.Popular, framed, w.honest) }) {
		t.Fatalf("in epoch %d, of an item that only liars have claimed, they say %v", w.epoch(), w.verdicts(framed, w.honest...))
	}
	w.deliver(campaign, w.honest[:14]...)
	w.await("the old bar to do", w.Genesis.Epoch, func() bool { return w.allSay(client.Popular, campaign) })
}
