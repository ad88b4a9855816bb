package ambush

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

func startDKIM(t *testing.T) *network {
	return startWith(t, func(g *genesis.Genesis) { g.Schemes = []string{"dkim"} })
}

// show has a peer report a subscriber's copy, whether or not that is its own.
func (n *network) show(m counttest.Mailing, subscriber int, holder roster.ID) {
	if _, err := n.nodes[holder].Observe(n.now(holder), m.Item, m.Excerpt(subscriber, n.founded.Genesis.Start)); err != nil {
		n.Fatal(err)
	}
}

func (n *network) assertNobodyBlamed() {
	n.Helper()
	for id := range roster.ID(peers) {
		for _, counter := range []string{"mates_convicted", "flows_closed", "proposals_refused"} {
			if got := n.view(id).Counters[counter]; got > 0 {
				n.Errorf("peer %d has %s = %d", id, counter, got)
			}
		}
	}
}

func TestBorrowedCopiesNeitherRaiseNorLowerACount(t *testing.T) {
	n, m := startDKIM(t), counttest.NewMailing(1)
	short := n.view(0).Threshold - 1
	for _, borrower := range span(0, peers-8) { // More than a first proof has room for.
		n.show(m, int(borrower)%short, borrower)
	}
	n.run(time.Second)
	for subscriber := range short {
		n.show(m, subscriber, roster.ID(peers-1-subscriber))
	}
	if n.run(16 * time.Second); n.count(m.Item) != 0 {
		t.Fatalf("%d copies are listed with a count of %d", short, n.count(m.Item))
	}
	n.show(m, short, roster.ID(peers-1-short))
	n.await("the listing", 16*time.Second, func() bool { return n.count(m.Item) > 0 })
	if n.run(8 * time.Second); n.count(m.Item) != short+1 {
		t.Errorf("%d copies have a count of %d", short+1, n.count(m.Item))
	}
	n.assertNobodyBlamed()
}

// A juror checks the signatures of only a sample, in which a repeat may well not be.
func TestJurorsRefuseOneRepeatedCopyInALongProof(t *testing.T) {
	n, m := startDKIM(t), counttest.NewMailing(1)
	j := jury.Draw(n.view(0))
	propose := func(copies int) {
		p := proof.Proof{Item: m.Item, CountedIn: epoch}
		for holder := range roster.ID(peers) {
			cut := m.Excerpt(int(holder)%copies, n.founded.Genesis.Start)
			signed := evidence.NewDKIM(n.signer, n.founded.Keys[holder], m.Item.Fingerprint(), cut, holder, n.wall())
			p.Reports = append(p.Reports, evidence.Report{Item: m.Item, Holder: holder, Evidence: signed})
		}
		slot := uint32(j.Slot(n.wall()) + 4)
		liar := j.EditorOf(slot)
		proposal := &wire.Notice{Epoch: epoch, Topic: wire.Topic_TOPIC_PROPOSALS, Slot: slot, Author: uint32(liar), Body: p.Pack(nil)}
		digest := gossip.Digest(proposal)
		proposal.Signatures = n.view(liar).Sign(jury.ProposalDomain, digest[:])
		for _, juror := range slices.DeleteFunc(span(0, peers), func(id roster.ID) bool { return id == liar }) {
			counters := n.view(juror).Counters
			before := counters["proposals_refused"]
			n.say(liar, juror, &wire.Message_Notice{Notice: proposal})
			if refused := counters["proposals_refused"] > before; refused != (copies < peers) {
				t.Fatalf("%d copies among %d holders: juror %d refused = %v", copies, peers, juror, refused)
			}
		}
	}
	propose(peers - 1)
	n.run(time.Second)
	propose(peers)
}

// 4,096 such reports are more than a message holds.
func TestLongExcerptsAreBundledWithinAMessage(t *testing.T) {
	const reports = 2000
	n := startDKIM(t)
	holder, member := n.view(0).Layout.At(1, 0), n.view(0).Layout.At(0, 1)
	for i, shown := 0, 0; shown < reports; i++ {
		if m := counttest.NewMailing(i); n.view(0).Committee(m.Item, 0) == 0 {
			m.Padding = 860
			if n.show(m, 0, holder); shown%50 == 0 {
				n.tick()
			}
			shown++
		}
	}
	n.awaitTallied(member, reports, 10*time.Second)
	n.assertNobodyBlamed()
}

// Such an item looks widely held and has no proof, so it takes nothing of the bytes that bound a member's turn.
func TestOneCopyUnderManyNamesIsNotChecked(t *testing.T) {
	const fakes, liars = 300, peers / 3
	n := startDKIM(t)
	liar := n.view(0).Layout.At(0, 0)
	var reports []evidence.Report
	for i := 0; len(reports) < fakes*liars; i++ {
		if m := counttest.NewMailing(i); n.view(0).Committee(m.Item, 0) == 0 {
			cut := m.Excerpt(0, n.wall())
			for holder := range roster.ID(liars) {
				signed := evidence.NewDKIM(n.signer, n.founded.Keys[holder], m.Item.Fingerprint(), cut, holder, n.wall())
				reports = append(reports, evidence.Report{Item: m.Item, Holder: holder, Evidence: signed})
			}
		}
	}
	slices.SortStableFunc(reports, func(a, b evidence.Report) int { return cmp.Compare(a.Holder, b.Holder) })
	for part := range slices.Chunk(reports, len(reports)/2) {
		for _, mate := range n.mates(liar) {
			n.say(liar, mate, &wire.Message_Bundle{Bundle: &wire.Bundle{Epoch: epoch, Reports: evidence.PackAll(part)}})
		}
	}
	n.awaitTallied(n.mates(liar)[0], len(reports), time.Second)
	if n.run(12 * time.Second); n.excerptsChecked > len(reports)/4 {
		t.Errorf("%d reports that prove nothing cost %d checks", len(reports), n.excerptsChecked)
	}
	n.assertNobodyBlamed()
}

// A member checks one report of each copy. The liars' come first, and are forged.
func TestForgedReportsOfACopyDoNotHideTheTrueOne(t *testing.T) {
	n, m := startDKIM(t), counttest.NewMailing(1)
	copies := n.view(0).Threshold + 2
	liar := n.view(0).Layout.At(n.view(0).Committee(m.Item, 0), 0)
	var forged []evidence.Report
	for i := range copies {
		holder, cut := roster.ID(i), m.Excerpt(i, n.founded.Genesis.Start)
		signed := evidence.NewDKIM(n.signer, n.founded.Keys[holder+1], m.Item.Fingerprint(), cut, holder, n.wall())
		forged = append(forged, evidence.Report{Item: m.Item, Holder: holder, Evidence: signed})
		n.show(m, i, peers-1-holder)
	}
	for _, mate := range n.mates(liar) {
		n.say(liar, mate, &wire.Message_Bundle{Bundle: &wire.Bundle{Epoch: epoch, Reports: evidence.PackAll(forged)}})
	}
	n.tap = func(from, _ roster.ID, _ wire.Kind, _ int) bool { return from != liar }
	n.await("the whole count", 24*time.Second, func() bool { return n.count(m.Item) == copies })
}

// A holder dates these itself, and has said that it took them.
func TestWhatAFastClockDatedCountsOnceTheClockIsRight(t *testing.T) {
	n, m := startWith(t, func(g *genesis.Genesis) { g.Schemes = []string{"dkim", "claim"} }), counttest.NewMailing(1)
	items := []evidence.Item{m.Item, n.item(evidence.Claim, 0)}
	for holder := range roster.ID(n.view(0).Threshold) {
		now := n.now(holder)
		if holder == 0 {
			now.Wall = now.Wall.Add(3 * n.founded.Genesis.Epoch)
		}
		for _, item := range items {
			if _, err := n.nodes[holder].Observe(now, item, m.Excerpt(int(holder), n.wall())); err != nil {
				t.Fatal(err)
			}
		}
	}
	n.await("both listings", 24*time.Second, func() bool { return n.count(items[0]) > 0 && n.count(items[1]) > 0 })
}

func (n *network) holds(holder roster.ID, item evidence.Item) bool {
	_, ok := n.nodes[holder].Report(item, epoch)
	return ok
}

// It does not matter by how little the clock was ahead, or that the epoch it named has begun when it is put right.
func TestWhatAFastClockDatedCountsInItsOwnEpoch(t *testing.T) {
	const early = 2 * time.Second
	for _, tc := range []struct{ ahead, lasting time.Duration }{{3 * time.Second, time.Second}, {3 * time.Second, 5 * time.Second}, {24 * time.Hour, 5 * time.Second}} {
		t.Run(fmt.Sprint(tc), func(t *testing.T) {
			n := start(t)
			item := n.item(evidence.Claim, 0)
			n.run(n.founded.Genesis.Epoch - early - n.elapsed)
			n.nodes[0].ahead = tc.ahead
			n.deliver(item, 0)
			n.run(tc.lasting)
			n.nodes[0].ahead = 0
			if n.tick(); !n.holds(0, item) {
				t.Error("there is no report in the epoch of its delivery")
			}
		})
	}
}

// Dated by that clock, a claim would have expired, or would do so early.
func TestWhatASlowClockTakesIsDatedByTheBeacon(t *testing.T) {
	n := start(t)
	n.run(10 * time.Second)
	now := n.now(0)
	now.Wall = now.Wall.Add(-n.founded.Genesis.Epoch)
	if dated, err := n.nodes[0].Observe(now, n.item(evidence.Claim, 0), nil); err != nil || dated != epoch {
		t.Errorf("dated in epoch %d: %v", dated, err)
	}
}
