package ambush

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// span returns the peers from one id up to another.
func span(from, to roster.ID) (ids []roster.ID) {
	for id := from; id < to; id++ {
		ids = append(ids, id)
	}
	return ids
}

func (n *network) prove(item evidence.Item, holders []roster.ID) []byte {
	p := proof.Proof{Item: item, CountedIn: epoch}
	for _, id := range holders {
		p.Reports = append(p.Reports, n.report(item, id))
	}
	return p.Pack(nil)
}

// submit gives an editor proofs from a liar, down the editor's own lane.
func (n *network) submit(liar, editor roster.ID, urgent bool, proofs []byte) {
	home := n.view(editor).Router.Home
	origin, _ := n.view(editor).Layout.Place(liar)
	previous := n.view(editor).Layout.At(origin.Committee, home.Seat)
	if origin.Committee == home.Committee {
		previous = liar
	}
	n.say(previous, editor, n.parcel(liar, home.Seat, editor, &wire.Message_Proofs{Proofs: &wire.Proofs{Epoch: epoch, Urgent: urgent, Proofs: proofs}}))
}

func (n *network) count(item evidence.Item) int {
	entry, _ := n.nodes[peers-1].List().Lookup(item)
	return entry.Count
}

// Liars can prove more claims than editions have room for. A real item must be in the next one all the same.
func TestAFloodOfClaimsBuriesNothing(t *testing.T) {
	loud, quieter, honest := span(0, 4), span(4, 8), span(30, peers)
	for _, tc := range []struct {
		name   string
		urgent bool
		proofs [][]roster.ID // the holders of each of the item's, in the order that they come
	}{
		{"liars prove it first", true, [][]roster.ID{loud, honest}},
		{"liars prove it higher", true, [][]roster.ID{honest, slices.Concat(loud, honest[:2])}},
		{"liars are most of its holders", true, [][]roster.ID{slices.Concat(loud, quieter[:1], honest)}},
		{"its count must grow", false, [][]roster.ID{span(peers/3, peers)}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			n := start(t)
			j := jury.Draw(n.view(0))
			editor := j.EditorOf(uint32(j.Slot(n.wall()) + 1))
			liar, item := n.mates(editor)[0], n.item(evidence.Claim, 0)
			for _, holders := range [][]roster.ID{loud, loud, quieter} {
				for range jury.MaxEntries {
					n.submit(liar, editor, true, n.prove(n.item(evidence.Claim, 1), holders))
				}
			}
			for _, holders := range tc.proofs {
				n.submit(n.mates(editor)[1], editor, tc.urgent, n.prove(item, holders))
			}
			n.await("an edition", 2*time.Second, func() bool { return n.nodes[peers-1].List().Len() > 0 })
			if n.count(item) == 0 {
				t.Error("the edition has only fakes")
			}
		})
	}
}

// Proofs of growth wait unchecked for the editor's slot, so copies of one are cheap to send.
func TestCopiesOfAProofDoNotFillTheDesk(t *testing.T) {
	n := start(t)
	j := jury.Draw(n.view(0))
	editor := j.EditorOf(uint32(j.Slot(n.wall()) + j.Layout.Size(j.Desk())/2))
	copies := n.prove(n.item(evidence.Stamp, 0), span(0, 4))
	copies = bytes.Repeat(copies, 2_000_000/len(copies))
	forged := n.mates(n.view(0).Layout.At((j.Desk()+1)%3, 0)) // A liar on a lane speaks for its whole committee.
	for _, origin := range slices.Concat(span(0, peers/3), forged) {
		if origin != editor && origin != peers-1 {
			n.submit(origin, editor, false, copies)
		}
	}
	item := n.item(evidence.Stamp, 0)
	n.submit(peers-1, editor, false, n.prove(item, span(20, 30)))
	n.await("the honest proof to be listed", 5*time.Second, func() bool { return n.count(item) > 0 })
}

// A liar that got the item first keeps its stamp to itself, and proves the least that is news.
func TestOlderEvidenceDoesNotHoldACountDown(t *testing.T) {
	n := start(t)
	item := n.item(evidence.Stamp, 0)
	least := n.prove(item, span(0, 4))
	n.run(2 * time.Second)
	j := jury.Draw(n.view(0))
	editor := j.EditorOf(uint32(j.Slot(n.wall()) + 2))
	n.submit(n.mates(editor)[0], editor, false, least)
	n.submit(n.mates(editor)[1], editor, false, n.prove(item, span(4, peers)))
	n.await("a listing", 10*time.Second, func() bool { return n.count(item) > 0 })
	if count := n.count(item); count != peers-4 {
		t.Errorf("the editor proposed a count of %d, and had a proof of %d", count, peers-4)
	}
}

// The liars stay quieter than a large relay. An item that needs it must not wait for all of their fakes.
func TestALargeRelayDoesNotWeighAnItemDown(t *testing.T) {
	const giant, liars = peers - 1, 11
	n := start(t)
	j := jury.Draw(n.view(0))
	editor := j.EditorOf(uint32(j.Slot(n.wall()) + 1))
	liar, honest := n.mates(editor)[0], n.mates(editor)[1]
	for i := range roster.ID(jury.MaxEntries) {
		first := liars + i%7*3
		n.submit(honest, editor, true, n.prove(n.item(evidence.Claim, 2), append(span(first, first+3), giant)))
	}
	for i := range roster.ID(2 * jury.MaxEntries) {
		first := i % (liars - 3)
		n.submit(liar, editor, true, n.prove(n.item(evidence.Claim, 1), span(first, first+4)))
	}
	item := n.item(evidence.Claim, 0)
	n.submit(honest, editor, true, n.prove(item, []roster.ID{liars, liars + 3, giant - 1, giant}))
	n.await("an edition", 2*time.Second, func() bool { return n.nodes[peers-1].List().Len() > 0 })
	if n.count(item) == 0 {
		t.Error("the edition lacks it")
	}
}
