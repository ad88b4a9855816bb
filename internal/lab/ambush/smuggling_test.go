package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// smuggle has a liar win its mates' trust with true reports, and then share forgeries one by one. Most get past the spot checks.
func (w *world) smuggle(liar roster.ID, item evidence.Item, victims ...roster.ID) {
	w.Helper()
	mates := w.mates(liar)
	stored := func() (reports int) {
		for _, mate := range mates {
			reports += w.status(mate).TalliedReports
		}
		return reports
	}
	for range trustedAfter {
		w.say(liar, w.packed(scene.Shares, w.report(w.item(evidence.Stamp, w.committee(liar)), liar)), mates...)
	}
	w.run(step)
	before := stored()
	for _, victim := range victims {
		w.say(liar, w.packed(scene.Shares, w.forgery(item, victim)), mates...)
	}
	if w.run(step); stored()-before < len(mates)*len(victims)/2 {
		w.Fatalf("setting up: only %d forgeries got in", stored()-before)
	}
}

func TestSmuggledForgeriesListNothingAndRaiseNoCount(t *testing.T) {
	w := newTown(t, 60, 20*time.Second)
	liar, others := w.Layout.At(0, 0), w.others(12, w.Layout.Members(0))
	rare, popular := w.item(evidence.Stamp, 0), w.item(evidence.Stamp, 0)
	w.Watch(scene.Proofs, scene.Not(scene.From(liar))).Do(func(from, _ roster.ID, m wire.Message) {
		if proof, err := w.ReadProof(m); err == nil && !w.VerifyProofs(proof)[0].Valid() {
			t.Errorf("peer %d sends a false proof", from)
		}
	})
	w.save(popular, others[:6]...)
	w.wantListed(popular, others[0], 6)
	w.smuggle(liar, popular, others[8:]...)
	w.smuggle(w.Layout.At(0, 1), rare, others[2:5]...)
	w.save(rare, others[:2]...)
	w.save(popular, others[6:8]...)
	w.run(2 * w.Genesis.Epoch)
	if counts := []int{w.count(rare), w.count(popular)}; !slices.Equal(counts, []int{0, 8}) {
		t.Errorf("items with 2 and 8 holders are listed with %v", counts)
	}
}

// A campaign is listed, and then reaches every honest peer. Whenever a member is about to recount it, liars have
// slipped it another forgery. They take turns, so that none sends as many as a spot check would be likely to find.
func TestADripOfForgeriesHoldsNoCountDown(t *testing.T) {
	w := newArena(t, 60, 20*time.Second)
	item, need := w.item(evidence.Stamp), w.Roster.Sizes.Need
	toCommittee := func(committee int, liar roster.ID, r evidence.Report) {
		for seat, member := range w.Layout.Members(committee) {
			if !w.lies(member) {
				w.say(liar, w.packed(scene.Copies, r).Along(seat, liar, member), member)
			}
		}
	}
	keepers := []int{w.Assign(item).Home, w.Assign(item).Committee(1)}
	for _, liar := range w.liars {
		for _, committee := range slices.Repeat(keepers, trustedAfter/2) {
			toCommittee(committee, liar, w.report(w.item(evidence.Stamp, committee), liar))
		}
	}
	w.deliver(item, w.honest[:need]...)
	w.wantListed(item, w.honest[0], need)
	w.Drop(scene.Recounts|scene.ProofOffers, scene.From(w.liars...))
	w.deliver(item, w.honest[need:]...)
	const every = 500 * time.Millisecond
	for turn := range int(2 * w.Genesis.Epoch / every) {
		liar := w.liars[turn%len(w.liars)]
		for _, committee := range keepers {
			toCommittee(committee, liar, rulestest.Forged(w.ReportAt(item, liar, w.Genesis.Start)))
		}
		w.run(every)
	}
	if entry, _ := w.peers[w.honest[0]].List().Lookup(item); 4*entry.Count < 3*len(w.honest) {
		t.Errorf("promise 1: an item with %d honest holders has a count of %d after two epochs", len(w.honest), entry.Count)
	}
}

// An item's holders have it in two epochs. The first one's entry does for the second, but the third needs its own.
func TestAForgeryOfALaterEpochShortensNoListing(t *testing.T) {
	w := newTown(t, 9, 20*time.Second)
	item, holders := w.item(evidence.Stamp), w.Roster.IDs()[:w.Roster.Sizes.Need]
	w.deliver(item, holders...)
	w.runInto(2, 15*time.Second)
	w.deliver(item, holders...)
	w.runInto(3, 0)
	for _, liar := range w.Roster.IDs()[6:] {
		for _, r := range []evidence.Report{w.report(w.item(evidence.Stamp), liar), w.report(w.item(evidence.Stamp), liar), w.forgery(item, liar)} {
			w.say(liar, carrying(scene.Shares, w.Period(3), r), w.mates(liar)...)
			w.run(step)
		}
	}
	if w.runInto(5, time.Second); w.shownCount(item) == 0 {
		t.Error("its reports count in epoch 3, and its listing has lapsed in epoch 5")
	}
}
