package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// The lead fails just as it proposes a recount, about when the roster changes. Promise 1 gives a count two epochs.
// Even the shortest must hold the whole of it, with a second to spare for busy machines.
func TestARecountHasTimeToFailOnceWithinAnEpoch(t *testing.T) {
	const epoch, change = 6 * time.Second, 18 * time.Second
	for _, before := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second} {
		t.Run(fmt.Sprint(before), func(t *testing.T) {
			w := newTown(t, 25, epoch)
			w.change(w.Next(4, func(d *roster.Draft) { d.LeaveAll(map[roster.ID]bool{0: true, 1: true, 2: true}) }))
			w.run(change - before - w.elapsed)
			failed := false
			w.Watch(scene.Proposals).Do(func(from, _ roster.ID, m wire.Message) {
				p := rulestest.Must(rules.ReadProposal(m.Period, m.Body))
				if !failed && slices.ContainsFunc(p.Entries, func(e rules.Entry) bool { return e.Count > 4 }) {
					failed, w.peers[from].paused = true, true
				}
			})
			item := w.item(evidence.Claim)
			w.deliver(item, 2, 3, 4, 5, 6, 7, 8, 9)
			low := func(p *node) bool {
				e, _ := p.List().Certified(item)
				return p.id > 2 && !p.paused && e.Count < 7
			}
			w.await("every member to have the count", epoch-time.Second, func() bool { return failed && !slices.ContainsFunc(w.peers, low) })
			w.await("every member to show it", w.lease(), func() bool {
				return !slices.ContainsFunc(w.peers, func(p *node) bool {
					e, _ := p.List().Lookup(item)
					return p.id > 2 && !p.paused && e.Count < 7
				})
			})
		})
	}
}

// A campaign grows for an epoch. Its twin has every report too, but has the jury hear of them only if the home does not.
func TestATwinRecountsOnlyWhatItsHomeHasNot(t *testing.T) {
	for name, homeProves := range map[string]bool{"the home proves": true, "it stops": false} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 34, 20*time.Second)
			item := w.item(evidence.Stamp)
			home, byTwin := w.Layout.Members(w.Assign(item).Home), 0
			offered := 0 // Its members are jurors too, and what they send themselves is not seen here.
			w.Tap(func(_, _ roster.ID, m wire.Message) bool {
				if scene.ProofOffers.Has(m) && !slices.Contains(home, m.Origin) && rulestest.Must(w.ReadOffer(m)).Count > 4 {
					offered++
				}
				if !scene.Recounts.Has(m) || !m.Routed {
					return homeProves || !scene.Recounts.Has(m) || byTwin > 0
				}
				if !slices.Contains(home, m.Origin) {
					byTwin++
					return true
				}
				return homeProves
			})
			for _, holder := range w.Roster.IDs()[:20] {
				w.deliver(item, holder)
				w.run(time.Second)
			}
			w.await("the whole count", w.Genesis.Epoch, func() bool { return w.allCount(item, 20) })
			if (byTwin+offered == 0) != homeProves {
				t.Errorf("the twin sent %d recounts, and offered %d", byTwin, offered)
			}
		})
	}
}

// One member has a path to the jury, and none of the first ranks is at its end.
func TestARecountThatOnlyLateRanksAreSentIsListed(t *testing.T) {
	w := newTown(t, 60, 20*time.Second)
	item := w.item(evidence.Stamp)
	last := w.jury.Jurors[len(w.jury.Jurors)-1]
	w.Drop(scene.Recounts|scene.ProofOffers, scene.If(func(_, _ roster.ID, m wire.Message) bool { return m.Routed && m.To != last }))
	for slices.ContainsFunc(w.firstCommittees(item, 2), func(id roster.ID) bool { return id == last }) {
		item = w.item(evidence.Stamp)
	}
	keepers := w.firstCommittees(item, 2) // They are jurors too, and have their own proofs.
	w.deliver(item, w.Roster.IDs()[:8]...)
	w.await("a listing", 2*time.Second, func() bool { return w.allCount(item, 4) })
	w.Drop(scene.Announcements, scene.OfProofs, scene.From(keepers...))
	w.Drop(scene.Proposals, scene.From(keepers...)).MayBeIdle()
	w.await("the count", w.Genesis.Epoch+2*time.Second-w.elapsed, func() bool { return w.allCount(item, 8) })
}

// No recount gets a vote for most of a minute, and a third of the paths bring none.
func TestAJuryWorksOffABacklogOfRecounts(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes long under the race detector")
	}
	const campaigns, holders = 2000, 6
	w := newTown(t, 48, 5*time.Minute)
	recounts, voter := map[[8]byte]bool{}, w.jury.Jurors[params.Proposers]
	w.Watch(scene.Proposals, scene.To(voter)).Do(func(_, _ roster.ID, m wire.Message) {
		p := rulestest.Must(rules.ReadProposal(m.Period, m.Body))
		digest := p.Digest()
		recounts[[8]byte(digest[:])] = slices.ContainsFunc(p.Entries, func(e rules.Entry) bool { return e.Count > 4 })
	})
	stall := w.Drop(scene.Votes, scene.If(func(_, _ roster.ID, m wire.Message) bool { return recounts[[8]byte(m.Body)] }))
	w.Drop(scene.Recounts|scene.ProofOffers, scene.If(func(_, _ roster.ID, m wire.Message) bool { return m.Routed && m.Origin%3 == 0 }))
	sent := w.Watch(scene.Recounts, scene.Arriving, scene.To(voter))
	var items []evidence.Item
	for i := range campaigns {
		items = append(items, w.item(evidence.Stamp))
		if w.deliver(items[i], w.Roster.IDs()[i*holders%w.Roster.Len():][:holders]...); i%5 == 0 {
			w.run(step)
		}
	}
	w.run(30 * time.Second)
	stall.Lift()
	lifted := w.elapsed
	w.await("every count", 45*time.Second, func() bool {
		items = slices.DeleteFunc(items, func(item evidence.Item) bool { return w.shownCount(item) == holders })
		return len(items) == 0
	})
	if t.Logf("it took %v, and a voter was sent %d recounts", w.elapsed-lifted, sent.Count); sent.Count > campaigns*5/4 {
		t.Errorf("there are only %d campaigns", campaigns)
	}
}

// No proposal of entries is heard until the third epoch, while an item waits for its listing and many for their counts.
func TestLateJuriesAreNotEachSentTheBacklogOfRecounts(t *testing.T) {
	const campaigns, holders, epoch = 200, 6, 20 * time.Second
	w := newTown(t, 48, epoch)
	var items []evidence.Item
	for i := range campaigns {
		items = append(items, w.item(evidence.Stamp))
		w.deliver(items[i], w.Roster.IDs()[i*holders%w.Roster.Len():][:holders]...)
	}
	w.await("the listings", 3*time.Second, func() bool {
		return !slices.ContainsFunc(items, func(item evidence.Item) bool { return w.count(item) == 0 })
	})
	stall := w.Drop(scene.Proposals, scene.If(func(_, _ roster.ID, m wire.Message) bool {
		return !rulestest.Must(rules.ReadProposal(m.Period, m.Body)).IsPulse()
	}))
	sent := map[uint64]int{}
	w.Watch(scene.Recounts, scene.Arriving).Do(func(_, _ roster.ID, m wire.Message) { sent[m.Epoch]++ })
	w.deliver(w.item(evidence.Stamp), w.Roster.IDs()[:4]...)
	w.run(2*epoch + 5*time.Second - w.elapsed)
	stall.Lift()
	w.await("every count", epoch/2, func() bool {
		return !slices.ContainsFunc(items, func(item evidence.Item) bool { return w.shownCount(item) < holders })
	})
	idle, last := sent[2]/len(w.jury.Jurors), sent[3]/len(w.jury.Jurors)
	if t.Logf("the mean juror was sent %d recounts in the second epoch, and %d in the third", idle, last); idle > campaigns/4 || last > campaigns*5/4 {
		t.Errorf("there are only %d campaigns, and none was counted in the second", campaigns)
	}
}

// The home sends no recount and gives no vote. So the count needs jurors who can have its proof only from the twin.
func TestATwinsRecountReachesJurorsWhoKeepNoneOfItsReports(t *testing.T) {
	w := newTown(t, 34, 20*time.Second)
	item := w.item(evidence.Stamp)
	w.Drop(scene.Recounts|scene.ProofOffers|scene.Votes, scene.From(w.Layout.Members(w.Assign(item).Home)...))
	w.Watch(scene.Recounts, scene.Not(scene.To(w.firstCommittees(item, 2)...)))
	for _, holder := range w.Roster.IDs()[:20] {
		w.deliver(item, holder)
		w.run(time.Second)
	}
	w.await("the whole count", w.Genesis.Epoch, func() bool { return w.allCount(item, 20) })
}
