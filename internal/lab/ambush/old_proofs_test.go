package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// A retirement is a town whose first source retires in epoch 4, and an item of which only the old committees have a report, of epoch 2.
type retirement struct {
	*world
	item evidence.Item
	// lasting is the source that stays.
	lasting evidence.Source
}

// newRetirement returns in the middle of epoch 2.
func newRetirement(t *testing.T) retirement {
	w := retirement{world: newTown(t, 34, 20*time.Second), item: rulestest.Item(1)}
	w.lasting = w.Source()
	w.lasting.Index, w.lasting.Key = 1, sig.FromSeed([32]byte{1})
	last := w.Next(2, func(d *roster.Draft) {
		policy := d.ChangePolicy(w.Genesis)
		policy.Sources = append(policy.Sources, w.lasting.Key.Public())
	})
	w.change(last)
	w.change(last.Next(4, func(d *roster.Draft) { d.ChangePolicy(w.Genesis).Sources[0] = sig.PublicKey{} }))
	w.runInto(2, 10*time.Second)
	w.stamp(w.lasting, w.wall(), 2)
	return w
}

func (w retirement) stamp(by evidence.Source, at time.Time, holders ...roster.ID) {
	for _, id := range holders {
		rulestest.Must(w.peers[id].Observe(w.now(id), w.item, by.Stamp(w.Version.Network, w.item.Fingerprint(), id, at)))
	}
}

// wantListedByALateStamp gives the item its fourth holder just after the change.
func (w retirement) wantListedByALateStamp() {
	w.runInto(4, time.Second)
	w.stamp(w.lasting, w.wall().Add(-1500*time.Millisecond), 3)
	w.wantListed(w.item, 4, 4)
}

// Two holders have stamps of epoch 3 from both sources.
func TestASpareStampCountsInItsSourcesLastEpoch(t *testing.T) {
	w := newRetirement(t)
	w.run(w.Genesis.Epoch)
	w.stamp(w.Source(), w.wall(), 0, 1)
	w.stamp(w.lasting, w.wall(), 0, 1)
	w.wantListedByALateStamp()
}

func TestTheOldCommitteesKeepASpareStampThroughARestart(t *testing.T) {
	w := newRetirement(t)
	w.runInto(3, time.Second)
	for id := range roster.ID(2) {
		w.stamp(w.Source(), w.wall(), id)
		w.await("the receipt", 5*time.Second, func() bool { return w.saved(w.item, id) })
		w.stamp(w.lasting, w.wall(), id)
		w.await("a receipt for epoch 4", 5*time.Second, func() bool { r, _ := w.peers[id].Report(w.item, 4); return r.State == peer.Saved })
	}
	w.run(3 * time.Second)
	w.kill(0, 1)
	for _, id := range w.Roster.IDs()[2:] {
		w.restart(id)
		w.run(200 * time.Millisecond)
	}
	w.wantListedByALateStamp()
}

// Two holders have stamps of epoch 2 from the source that stays, and of epoch 3 from the other.
func TestARetiredStampDoesNotHideItsHoldersEarlierOne(t *testing.T) {
	w := newRetirement(t)
	w.stamp(w.lasting, w.wall(), 0, 1)
	w.run(w.Genesis.Epoch)
	w.stamp(w.Source(), w.wall(), 0, 1)
	w.wantListedByALateStamp()
}

// Only the old committees have the drawn claim of a holder that has gone. Liars whom the next version expels give them claims of its first epoch.
func TestExpelledLiarsClaimsSpoilNoProofOfTheOldCommittees(t *testing.T) {
	w := newTown(t, 34, 20*time.Second, func(s *roster.Sizes) { s.Sample = 30 })
	item := w.claimAt(0)
	var liars []roster.ID
	for committee := range w.Layout.Committees() {
		liars = append(liars, w.Layout.Members(committee)[:3]...)
	}
	w.wantAThirdAtMost(liars)
	honest := w.others(w.Roster.Len()-len(liars), liars)
	slices.Reverse(honest) // Of holders that are as quiet, a juror chooses the lowest ids.
	gone, asker := honest[0], honest[4]
	w.run(30*time.Second - w.elapsed)
	w.save(item, gone)
	w.kill(gone)
	w.change(w.Next(3, func(d *roster.Draft) {
		for _, id := range liars {
			rulestest.Must(0, d.Leave(id))
		}
	}))
	w.runInto(3, 2*time.Second)
	w.save(item, honest[1:3]...)
	var claims []evidence.Report
	for _, id := range liars {
		claims = append(claims, w.ReportAt(item, id, w.wall()))
	}
	for _, id := range liars {
		w.share(id, claims)
	}
	w.save(item, honest[3])
	w.wantListed(item, asker, 4)
}

// The version comes late, so the old committees already have a claim that the old key dated in its first epoch.
func TestAClaimUnderANewKeyTakesThePlaceOfOneThatTheOldKeyMadeTooLate(t *testing.T) {
	const gone, rekeyed, asker = 0, 1, 4
	w := newTown(t, 34, 20*time.Second, func(s *roster.Sizes) { s.Sample = 30 })
	item, key := w.claimAt(0), sig.FromSeed([32]byte{1})
	w.runInto(3, 2*time.Second)
	w.save(item, gone, rekeyed)
	w.kill(gone)
	w.peers[rekeyed].SetKeys([]*sig.PrivateKey{key, w.Key(rekeyed)})
	w.change(w.Next(3, func(d *roster.Draft) {
		rulestest.Must(0, d.Rekey(rekeyed, key.Public(), w.Version.Network.VoteKey(key)))
		d.Sizes = w.Roster.Sizes
	}))
	w.run(8 * time.Second)
	w.save(item, 2, 3)
	w.wantListed(item, asker, 4)
}
