package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// tell has a liar bundle reports for all of its mates.
func (n *network) tell(liar roster.ID, reports ...evidence.Report) {
	for _, mate := range n.mates(liar) {
		n.say(liar, mate, &wire.Message_Bundle{Bundle: &wire.Bundle{Epoch: epoch, Reports: evidence.PackAll(reports)}})
	}
}

// The item needs two large relays. Quiet liars borrow another holder's copy, one in each
// round of turns, so that each time the item seems lighter than its proof turns out to be.
func TestBorrowersDoNotPutAProofOffForEver(t *testing.T) {
	const liars, campaigns = peers / 3, 400
	n, m := startWith(t, func(g *genesis.Genesis) { g.Schemes = []string{"dkim", "stamp"} }), counttest.NewMailing(1)
	committee := n.view(0).Committee(m.Item, 0)
	liar := n.view(0).Layout.At(committee, 0)
	var items []evidence.Item
	for range campaigns {
		items = append(items, n.item(evidence.Stamp, committee))
	}
	for _, holders := range [][]roster.ID{span(20, 23), span(peers-2, peers)} { // Load falls on those who come last.
		for _, holder := range holders {
			for _, item := range items {
				n.deliver(item, holder)
			}
		}
		n.run(n.view(0).BundleEvery() + time.Second)
	}
	for subscriber, holder := range span(peers-4, peers) {
		n.show(m, subscriber, holder)
	}
	borrow := func(id roster.ID) {
		signed := evidence.NewDKIM(n.signer, n.founded.Keys[id], m.Item.Fingerprint(), m.Excerpt(0, n.founded.Genesis.Start), id, n.wall())
		n.tell(liar, evidence.Report{Item: m.Item, Holder: id, Evidence: signed})
	}
	borrow(0)
	began := n.elapsed
	for id := roster.ID(1); id < liars && n.count(m.Item) == 0; id++ {
		borrow(id)
		n.run(10 * jury.SlotLength)
	}
	if n.count(m.Item) == 0 {
		t.Errorf("it is not listed after %v", n.elapsed-began)
	}
}

// No edition comes for a while, and the mates are short of CPU. A member that has lost its disk must still get what was saved.
func TestMendingMatesServeAMemberThatCatchesUp(t *testing.T) {
	n := start(t)
	item := n.item(evidence.Stamp, 0)
	victim := n.view(0).Layout.At(0, 1)
	holder := n.view(0).Layout.At(1, 0)
	n.deliver(item, holder)
	n.awaitTallied(victim, 1, 10*time.Second)
	mates, outage := n.mates(victim), true
	n.tap = func(from, _ roster.ID, k wire.Kind, _ int) bool {
		if !outage || from == holder { // It has gone, and cannot send its report again.
			return from != holder
		}
		for _, mate := range mates {
			n.view(mate).Crowding = 20 * time.Millisecond
		}
		return editionID(k) == nil && !isVote(k)
	}
	n.run(7 * time.Second)
	n.boot(victim)
	n.run(15 * time.Second)
	outage = false
	n.run(10 * time.Second)
	if s := n.nodes[victim].Status(n.now(victim)); s.TalliedReports == 0 {
		t.Errorf("the member lacks the report; catching up = %v", s.CatchingUp)
	}
}

func isVote(k wire.Kind) bool {
	if m, ok := k.(*wire.Message_Parcel); ok {
		k, _ = wire.Decode(m.Parcel.Message)
	}
	_, vote := k.(*wire.Message_Vote)
	return vote
}
