package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// A false proposal costs its editor one signature, and every juror up to 14,000 checks.
func TestAnEditorGetsOneFalseProposalChecked(t *testing.T) {
	n := start(t)
	j := jury.Draw(n.view(0))
	liar := j.EditorOf(0)
	juror := n.mates(liar)[0]
	forged := proof.Proof{Item: n.item(evidence.Stamp, 0), CountedIn: epoch}
	for holder := range roster.ID(j.Threshold) {
		forged.Reports = append(forged.Reports, n.forgery(forged.Item, holder))
	}
	for end := n.elapsed + 10*time.Second; n.elapsed < end; n.tick() {
		if slot := uint32(j.Slot(n.wall()) + 2); j.EditorOf(slot) == liar {
			p := &wire.Notice{Epoch: epoch, Topic: wire.Topic_TOPIC_PROPOSALS, Slot: slot, Author: uint32(liar), Body: forged.Pack(nil)}
			digest := gossip.Digest(p)
			p.Signatures = n.view(liar).Sign(jury.ProposalDomain, digest[:])
			n.say(liar, juror, &wire.Message_Notice{Notice: p})
		}
	}
	if refused := n.view(juror).Counters["proposals_refused"]; refused != 1 {
		t.Errorf("the juror checked %d false proposals", refused)
	}
}

// Jurors allow for wrong clocks, so a liar can have a slot certified 5 s ahead. Peers that took the jury for stalled meanwhile would send it next to nothing.
func TestAnEditionAheadOfItsTimeStallsNobody(t *testing.T) {
	n := start(t)
	j := jury.Draw(n.view(0))
	slot := uint32(j.Slot(n.wall().Add(5 * time.Second)))
	liar := j.EditorOf(slot)
	early := jury.Edition(&wire.Notice{Epoch: epoch, Slot: slot, Author: uint32(liar)}, nil)
	digest := gossip.Digest(early)
	var votes []role.Signature
	for _, id := range n.founded.Roster.IDs() {
		if j.Has(id) {
			votes = append(votes, role.Signature{Signer: id, Bytes: n.view(id).Sign(jury.EditionDomain, digest[:])})
		}
	}
	early.Signatures = role.PackSignatures(votes)
	victim := n.view(n.mates(liar)[0])
	had := victim.Counters["editions"]
	if n.say(liar, victim.Self, &wire.Message_Notice{Notice: early}); victim.Counters["editions"] == had {
		t.Fatal("the early edition was not taken")
	}
	for end := n.elapsed + 6*time.Second; n.elapsed < end; n.tick() {
		if victim.Stalled() {
			t.Fatalf("the jury seems stalled, %d editions later", victim.Counters["editions"]-had)
		}
	}
}

// Each edition costs every peer a certificate. One with no news is for showing that the jury is alive.
func TestABusyJuryCertifiesNothingThatIsNoNews(t *testing.T) {
	n := start(t)
	j := jury.Draw(n.view(0))
	item := n.item(evidence.Stamp, 0)
	for holder := range roster.ID(j.Threshold) {
		n.deliver(item, holder)
	}
	juror := n.view(j.EditorOf(0))
	n.await("the listing", 5*time.Second, func() bool {
		_, listed := juror.List.Lookup(item)
		return listed
	})
	slot := uint32(j.Slot(n.wall()) + 8)
	if j.EditorOf(slot) == juror.Self {
		slot++
	}
	liar := j.EditorOf(slot)
	empty := &wire.Notice{Epoch: epoch, Topic: wire.Topic_TOPIC_PROPOSALS, Slot: slot, Author: uint32(liar)}
	digest := gossip.Digest(empty)
	empty.Signatures = n.view(liar).Sign(jury.ProposalDomain, digest[:])
	had := juror.Counters["proposals_needless"]
	if n.say(liar, juror.Self, &wire.Message_Notice{Notice: empty}); juror.Counters["proposals_needless"] == had {
		t.Error("the juror took an empty proposal hard upon a listing")
	}
}
