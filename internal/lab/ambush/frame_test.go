package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/peer"
	"tallyfold.org/tallyfold/internal/wire"
)

// crowd runs the network on a machine that is short of CPU.
func (n *network) crowd(d time.Duration, meanwhile func()) {
	for range d / peer.TickEvery {
		for id := range roster.ID(peers) {
			n.view(id).Crowding = 20 * time.Millisecond
		}
		meanwhile()
		n.tick()
	}
}

// claim has a liar send its claims to one member of committee 0.
func (n *network) claim(liar roster.ID, seat int, items ...evidence.Item) {
	var packed []byte
	for _, item := range items {
		packed = n.report(item, liar).Pack(packed)
	}
	member := n.view(0).Layout.Members(0)[seat]
	n.say(liar, member, n.parcel(liar, seat, member, &wire.Message_Reports{Reports: &wire.Reports{Epoch: epoch, Reports: packed}}))
}

// dropTips leaves listing to the committees, as it is for signed copies.
func (n *network) dropTips() {
	n.tap = func(_, _ roster.ID, k wire.Kind, _ int) bool {
		if m, ok := k.(*wire.Message_Parcel); ok {
			k, _ = wire.Decode(m.Parcel.Message)
		}
		_, tips := k.(*wire.Message_Tips)
		return !tips
	}
}

// Liars become suspect by claims that no two of them share, which leaves them with no load. Then they claim real campaigns.
func TestSuspectsCannotSinkACampaignByClaimingIt(t *testing.T) {
	n, honest := start(t), span(peers-8, peers)
	n.dropTips()
	seat := slices.IndexFunc(n.view(0).Layout.Members(0), func(id roster.ID) bool { return id >= flooders })
	items := func(count int) (all []evidence.Item) {
		for range count {
			all = append(all, n.item(evidence.Claim, 0))
		}
		return all
	}
	n.crowd(5*time.Second, func() {
		for liar := range roster.ID(flooders) {
			n.claim(liar, seat, items(40)...)
		}
	})
	n.crowd(6*time.Second, func() {})
	if !n.view(n.view(0).Layout.Members(0)[seat]).Flood.Blames(span(0, flooders)...) {
		t.Fatal("the liars are not behind a dam")
	}
	campaigns := items(60)
	for i, item := range campaigns {
		for liar := range roster.ID(n.view(0).Threshold) {
			n.claim(liar, (seat+1+i%4)%n.view(0).Layout.Lanes(), item) // Within each flow's trickle.
		}
	}
	n.crowd(n.view(0).BundleEvery(), func() {})
	for _, item := range campaigns {
		for _, holder := range honest {
			n.deliver(item, holder)
		}
	}
	n.crowd(2*n.founded.Genesis.Epoch, func() {})
	if low := slices.DeleteFunc(campaigns, func(item evidence.Item) bool { return n.count(item) >= len(honest) }); len(low) > 0 {
		t.Errorf("%d campaigns of 60 are unlisted or too low, such as one with %d", len(low), n.count(low[0]))
	}
}

// Liars sit on every committee, so they have all of a relay's true reports, and can bundle them all for one.
func TestOtherCommitteesReportsMakeNobodySuspect(t *testing.T) {
	n, honest := start(t), span(peers-12, peers)
	members := n.view(0).Layout.Members(0)
	liar, member := slices.Min(members), slices.Max(members)
	for _, holder := range honest {
		var packed []byte
		for i := range 2 * 7 * n.view(0).MeanReports() { // Seven times the mean mail, for two committees.
			packed = n.report(n.item(evidence.Claim, 1+i%2), holder).Pack(packed)
		}
		n.say(liar, member, &wire.Message_Bundle{Bundle: &wire.Bundle{Epoch: epoch, Reports: packed}})
	}
	n.crowd(2*time.Second, func() {})
	if n.view(member).Flood.Blames(honest...) {
		t.Error("honest relays are taken for a flood")
	}
}

// Liars that have flooded only the desk are the quietest at the item's committee, and what they alone prove gets nowhere.
func TestASecondProofHasHoldersThatTheDeskMayHear(t *testing.T) {
	n, honest := start(t), span(peers-4, peers)
	n.dropTips()
	noTips, item := n.tap, n.item(evidence.Claim, 0)
	n.tap = func(from, to roster.ID, k wire.Kind, size int) bool {
		inner := k
		if m, ok := k.(*wire.Message_Parcel); ok {
			inner, _ = wire.Decode(m.Parcel.Message)
		}
		if m, ok := inner.(*wire.Message_Proofs); ok {
			proofs, _ := proof.Unpack(m.Proofs.Proofs)
			return len(proofs) > 0 && slices.Max(proofs[0].Holders()) >= flooders
		}
		return noTips(from, to, k, size)
	}
	for _, liar := range span(0, 4) {
		n.claim(liar, 0, item)
	}
	n.crowd(time.Second, func() {})
	for _, holder := range honest {
		n.deliver(item, holder)
	}
	n.crowd(n.founded.Genesis.Epoch/2, func() {})
	if n.count(item) < len(honest) {
		t.Errorf("its count is %d", n.count(item))
	}
}
