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

// announce gives every peer a notice from its author.
func (n *network) announce(notice *wire.Notice) {
	author := roster.ID(notice.Author)
	for id := range roster.ID(peers) {
		from := author
		if id == author {
			from = n.mates(author)[0]
		}
		n.say(from, id, &wire.Message_Notice{Notice: notice})
	}
}

// propose has a slot's editor put true proofs to the jury. It returns the edition that the votes would make, and keeps that back.
func (n *network) propose(j *jury.Jury, slot int, packed []byte) *wire.Notice {
	liar := j.EditorOf(uint32(slot))
	proposal := &wire.Notice{Epoch: epoch, Topic: wire.Topic_TOPIC_PROPOSALS, Slot: uint32(slot), Author: uint32(liar), Body: packed}
	digest := gossip.Digest(proposal)
	proposal.Signatures = n.view(liar).Sign(jury.ProposalDomain, digest[:])
	n.announce(proposal)

	proofs, _ := proof.Unpack(packed)
	entries := make([]proof.Entry, len(proofs))
	for i, p := range proofs {
		entries[i], _ = p.Entry(j.View)
	}
	edition := jury.Edition(proposal, entries)
	digest = gossip.Digest(edition)
	var votes []role.Signature
	for _, id := range n.founded.Roster.IDs() {
		if j.Has(id) {
			votes = append(votes, role.Signature{Signer: id, Bytes: n.view(id).Sign(jury.EditionDomain, digest[:])})
		}
	}
	edition.Signatures = role.PackSignatures(votes)
	return edition
}

// One edition is 5 s ahead, so that no other is the newest for so long. Three more, let out one by one, then keep the jury too busy for an empty one.
func TestHoardedEditionsMakeNobodyStale(t *testing.T) {
	n := start(t)
	j := jury.Draw(n.view(0))
	last, proved := j.Slot(n.wall().Add(5*time.Second)), n.prove(n.item(evidence.Stamp, 0), span(0, 4))
	early, hoard := n.propose(j, last, proved), map[time.Duration]*wire.Notice{}
	for i := range 3 {
		hoard[n.elapsed+5*time.Second+time.Duration(i)*1400*time.Millisecond] = n.propose(j, last-9+3*i, proved)
	}
	n.announce(early)
	for end := n.elapsed + 14*time.Second; n.elapsed < end; n.tick() {
		if edition := hoard[n.elapsed]; edition != nil {
			n.announce(edition)
		}
		if n.stale(0) {
			t.Fatalf("a peer is stale: %s", n.nodes[0].Standing().Stale(n.now(0)))
		}
	}
}

// A third of the editors let their editions out 4 s late, so that the jury seems slow. Then they
// propose an item, and again whenever the others would stop waiting for it, and never let that out.
func TestAJuryThatOnlySeemsSlowHoldsNothingBackForLong(t *testing.T) {
	n := start(t)
	j := jury.Draw(n.view(0))
	item, holders := n.item(evidence.Stamp, 0), span(0, 4)
	delivery, slot := n.elapsed+7*time.Second, j.Slot(n.wall())
	holds := []time.Duration{delivery, delivery, delivery + 5*time.Second, delivery + 10*time.Second}
	hoard := map[time.Duration]*wire.Notice{}
	for ; n.count(item) == 0; n.tick() {
		if edition := hoard[n.elapsed]; edition != nil {
			n.announce(edition)
		}
		if len(holds) > 0 && n.elapsed >= holds[0] {
			slot, holds = slot+3, holds[1:]
			n.propose(j, slot, n.prove(item, holders))
		} else if slot+3 <= j.Slot(n.wall().Add(3*time.Second)) {
			slot += 3
			hoard[n.elapsed+4*time.Second] = n.propose(j, slot, n.prove(n.item(evidence.Claim, 0), span(4, 8)))
		}
		if n.elapsed == delivery {
			for _, holder := range holders {
				n.deliver(item, holder)
			}
		}
		if n.elapsed > delivery+6*time.Second {
			t.Fatal("the item has been held back for 6 s")
		}
	}
}

// A juror checks four reports of five, always the same holders'. The fifth holder must not stay quiet for ever.
func TestAHolderOutsideAJurorsSampleGrowsLoudToo(t *testing.T) {
	const proposals, each = 16, 100
	n := start(t)
	j := jury.Draw(n.view(0))
	counters := n.view(0).Counters
	for range proposals {
		var fakes []byte
		for range each {
			fakes = append(fakes, n.prove(n.item(evidence.Claim, 0), span(0, 5))...)
		}
		n.propose(j, j.Slot(n.wall())+4, fakes)
		n.run(300 * time.Millisecond)
	}
	if refused := counters["proposals_refused"]; refused < proposals/4 {
		t.Errorf("five liars claimed %d items, and a juror refused %d of their %d proposals", proposals*each, refused, proposals)
	}
}

// Its votes leave only when a tick ends, and a long proposal takes a starved juror seconds.
func TestACrowdedJurorVotesOnOneLongProposalBeforeItChecksTheNext(t *testing.T) {
	n := start(t)
	j := jury.Draw(n.view(0))
	for ahead := range 2 {
		var proofs []byte
		for range 300 {
			proofs = append(proofs, n.prove(n.item(evidence.Stamp, 0), span(0, 4))...)
		}
		n.propose(j, j.Slot(n.wall())+4+ahead, proofs)
	}
	counters := n.view(0).Counters
	before := counters["proposals_signed"]
	for want := uint64(1); want <= 2; want++ {
		n.view(0).Crowding = 20 * time.Millisecond
		if n.tick(); counters["proposals_signed"]-before != want {
			t.Errorf("it has signed %d after %d ticks", counters["proposals_signed"]-before, want)
		}
	}
}
