package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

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
				e, _ := p.List().Lookup(item)
				return p.id > 2 && !p.paused && e.Count < 7
			}
			w.await("every member to have the count", epoch-time.Second, func() bool { return failed && !slices.ContainsFunc(w.peers, low) })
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
			w.Tap(func(_, _ roster.ID, m wire.Message) bool {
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
			if (byTwin == 0) != homeProves {
				t.Errorf("the twin sent %d recounts", byTwin)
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
