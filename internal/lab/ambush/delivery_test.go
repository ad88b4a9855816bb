package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// mailSteadily gives a relay so many new claims a second from now on, and returns the list of them.
func (w *world) mailSteadily(relay roster.ID, perSecond int) *[]evidence.Item {
	mail, began := new([]evidence.Item), w.elapsed
	w.acts = func() {
		for len(*mail) < int((w.elapsed-began).Seconds()*float64(perSecond)) {
			*mail = append(*mail, w.item(evidence.Claim))
			w.deliver((*mail)[len(*mail)-1], relay)
		}
	}
	return mail
}

// Committees are two hops apart. The first holder has the planned mail, and is saved just before the item's home and twin fail.
func TestAnEarlyHolderFollowsTheLaterOnesOverTwoHops(t *testing.T) {
	for name, every := range map[string]time.Duration{"calm": 0, "its machine is full": 250 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 112, 20*time.Second, inSevens, func(s *roster.Sizes) { s.Hops, s.Links = 2, 16 })
			item := w.claimAt(0)
			down := w.firstCommittees(item, 2)
			holders := w.others(5, down)
			w.peers[holders[0]].tickEvery = every
			w.mailSteadily(holders[0], w.Roster.Sizes.PlannedMail)
			w.save(item, holders[0])
			w.run(5 * time.Second)
			w.kill(down...)
			w.deliver(item, holders[1:4]...)
			w.wantListed(item, holders[4], 4)
		})
	}
}

// The item's home is down. All that one holder sends is late, which is no reason for it to wait much longer before it asks elsewhere.
func TestAHolderWithSlowLinksIsSavedAboutAsSoonAsOthers(t *testing.T) {
	const late = 500 * time.Millisecond
	w := newTown(t, 64, 20*time.Second)
	item := w.claimAt(0)
	holders := w.others(2, w.firstCommittees(item, 2))
	w.Delay(late, scene.From(holders[1]))
	w.run(w.Genesis.Epoch)
	w.kill(w.Layout.Members(0)...)
	var took []time.Duration
	for _, holder := range holders {
		began := w.elapsed
		w.save(item, holder)
		took = append(took, w.elapsed-began)
	}
	if usual, slow := took[0], took[1]-late; slow > usual*3/2 {
		t.Errorf("it is saved after %v, and another after %v", slow, usual)
	}
}

// A relay has mail within the documented 1,000 a second. All that it sends of one item in the first second is lost.
func TestABusyRelayMakesUpForALostFirstTry(t *testing.T) {
	for _, perSecond := range []int{14, 420, 700} {
		t.Run(fmt.Sprint(perSecond, " a second"), func(t *testing.T) {
			w := newTown(t, 24, 20*time.Second)
			item := w.claimAt(0)
			holders := w.others(5, w.Layout.Members(0))
			w.mailSteadily(holders[0], perSecond)
			w.run(3 * time.Second)
			lost := w.Drop(scene.Reports|scene.Shares|scene.Batches, scene.From(holders[0]), scene.Naming(item))
			w.deliver(item, holders[:4]...)
			w.run(time.Second)
			lost.Lift()
			w.wantListed(item, holders[4], 4)
			w.await("the receipt", w.Genesis.Epoch, func() bool { return w.saved(item, holders[0]) })
		})
	}
}

// Liars hold a home, and give a relay receipts for ten seconds of mail, none of which gets to any honest peer. Then its links work again.
func TestAllMailUnderLiarsReceiptsReachesTheHonestMembers(t *testing.T) {
	for _, perSecond := range []int{14, 140, 700} {
		t.Run(fmt.Sprint(perSecond, " a second"), func(t *testing.T) {
			w := newTown(t, 34, time.Minute)
			home, relay := w.Layout.Members(0), w.Layout.At(1, 0)
			liars, honest := home[:w.Layout.Majority(0)], home[w.Layout.Majority(0):]
			lost := w.Drop(scene.Reports|scene.Shares|scene.Batches, scene.From(relay))
			var mail []evidence.Item
			for range 10 {
				var reports []evidence.Report
				for range perSecond {
					mail = append(mail, w.claimAt(0))
					w.deliver(mail[len(mail)-1], relay)
					own, _ := w.peers[relay].Report(mail[len(mail)-1], epoch)
					reports = append(reports, own.Report)
				}
				w.run(time.Second)
				for some := range slices.Chunk(reports, 64) {
					w.receipt(liars[0], len(liars), some...)
				}
			}
			w.await("the receipts to be taken", 10*time.Second, func() bool { return w.status(relay).Counters["reports_saved"] == uint64(len(mail)) })
			w.Drop(scene.Reports|scene.Shares|scene.Batches, scene.To(liars...))
			lost.Lift()
			w.awaitTallied(honest[0], len(mail), 2*w.Genesis.Epoch)
			w.wantHolder(honest[1], mail[len(mail)/2], epoch, relay)
		})
	}
}

// Two liars ask a member for thousands of receipts, through the carrier that an honest holder's first try takes.
func TestLiarsRequestsKeepNoHonestOneFromItsReceipt(t *testing.T) {
	w := start(t)
	carrier, member, holder := w.Layout.At(1, 1), w.Layout.At(0, 1), w.Layout.At(1, 3)
	for range 24 {
		for _, liar := range []roster.ID{w.Layout.At(1, 0), w.Layout.At(1, 2)} {
			var claims []evidence.Report
			for range 128 {
				claims = append(claims, w.report(w.claimAt(0), liar))
			}
			w.say(liar, w.packed(scene.Retries, claims...).Along(1, liar, member), carrier)
		}
	}
	report := w.report(w.claimAt(0), holder)
	w.say(holder, w.packed(scene.Retries, report).Along(1, holder, member), carrier)
	receipts := w.Watch(scene.Receipts, scene.By(member), scene.To(holder))
	w.await("the honest holder's receipt", 5*time.Second, func() bool { return receipts.Count > 0 })
}
