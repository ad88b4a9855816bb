package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"

	"github.com/transparency-dev/merkle/rfc6962"
)

// swallowed starts a network in which the liar at the end of a holder's lane to committee 0 keeps its reports.
func swallowed(t *testing.T) (n *network, liar, holder roster.ID) {
	n = start(t)
	layout := n.view(0).Layout
	liar, holder = layout.At(0, 0), layout.At(1, 0)
	n.tap = func(from, to roster.ID, k wire.Kind, _ int) bool {
		_, parcel := k.(*wire.Message_Parcel)
		return from != holder || to != liar || !parcel
	}
	return n, liar, holder
}

// leafOf returns the hash of a holder's leaf, and how receipts name its reports.
func leafOf(reports ...evidence.Report) (hash, named []byte) {
	var digests [][32]byte
	for _, r := range reports {
		d := r.Digest()
		digests, named = append(digests, d), append(named, d[:8]...)
	}
	return rfc6962.DefaultHasher.HashLeaf(bundle.Leaf(reports[0].Holder, digests)), named
}

// A liar's tree can have two leaves for one holder, so one root does not mean one set of reports.
func TestEveryReportUnderAFalseRootIsSentAgain(t *testing.T) {
	n, liar, holder := swallowed(t)
	var hashes, names [2][]byte
	for i := range 2 {
		hashes[i], names[i] = leafOf(n.deliver(n.item(evidence.Stamp, 0), holder))
	}
	n.tick()
	for i := range uint32(2) {
		receipts := &wire.Receipts{Epoch: epoch, Reports: names[i], Index: i, Leaves: 2, Path: hashes[1-i]}
		n.say(liar, holder, n.parcel(liar, 0, holder, &wire.Message_Receipts{Receipts: receipts}))
	}
	n.awaitTallied(n.mates(liar)[0], 2, 26*time.Second)
}

func TestALiarCannotHaveAHolderFloodItsCommittee(t *testing.T) {
	n, liar, holder := swallowed(t)
	_, named := leafOf(slices.Repeat([]evidence.Report{n.deliver(n.item(evidence.Stamp, 0), holder)}, bundle.MaxReports)...)
	n.tick()
	n.say(liar, holder, n.parcel(liar, 0, holder, &wire.Message_Receipts{Receipts: &wire.Receipts{Epoch: epoch, Reports: named, Leaves: 1}}))
	counters := n.view(holder).Counters
	n.await("the report to be sent again", 26*time.Second, func() bool { return counters["reports_resent"] > 0 })
	if resent := counters["reports_resent"]; resent > uint64(len(n.mates(liar))) {
		t.Errorf("one report was sent again %d times", resent)
	}
}

// Liars on the lanes say `missing` in the members' names, ahead of them, and drop what is sent again.
func TestAForgedMissingDoesNotUseUpADirectProbe(t *testing.T) {
	n, liar, holder := swallowed(t)
	layout := n.view(0).Layout
	hash, named := leafOf(n.deliver(n.item(evidence.Stamp, 0), holder))
	missing := &wire.Message_Missing{Missing: &wire.Roots{Epoch: epoch, Roots: []uint64{evidence.Short([32]byte(hash))}}}
	n.tap = func(from, to roster.ID, k wire.Kind, _ int) bool {
		m, ok := k.(*wire.Message_Parcel)
		if !ok || from != holder {
			return true
		}
		lane := int(m.Parcel.Lane)
		switch inner, _ := wire.Decode(m.Parcel.Message); inner := inner.(type) {
		case *wire.Message_Probe:
			n.say(layout.At(1, lane), holder, n.parcel(layout.At(0, lane), lane, holder, missing))
		case *wire.Message_Reports: // Only what a probe brings is let through, so that no retry hides its loss.
			return inner.Reports.Saved && to != liar && to == layout.At(0, lane)
		}
		return true
	}
	n.tick()
	n.say(liar, holder, n.parcel(liar, 0, holder, &wire.Message_Receipts{Receipts: &wire.Receipts{Epoch: epoch, Reports: named, Leaves: 1}}))
	n.awaitTallied(n.mates(liar)[0], 1, 26*time.Second)
}

// Nothing answers a probe that is lost. The holder stays in touch, and knows of the outage only because editions stop.
func TestProbesAreMadeAgainAfterAnOutage(t *testing.T) { loseProbesInAnOutage(t, 0, 0) }

// A crowded peer takes a short stall for overload, but a long one is an outage all the same.
func TestACrowdedHolderProbesAgainAfterALongOutage(t *testing.T) {
	loseProbesInAnOutage(t, 20*time.Millisecond, 0)
}

// It keeps its probes back while it is mending, which is no help to those that were lost before editions stopped.
func TestACrowdedHolderMakesAgainTheProbesFromBeforeAStall(t *testing.T) {
	loseProbesInAnOutage(t, 20*time.Millisecond, 7*time.Second)
}

// loseProbesInAnOutage stops editions with the probes; or, if given a stall, for that long after them.
func loseProbesInAnOutage(t *testing.T, crowding, stall time.Duration) {
	n, liar, holder := swallowed(t)
	_, named := leafOf(n.deliver(n.item(evidence.Stamp, 0), holder))
	swallow, outage, stalled := n.tap, true, stall == 0
	n.tap = func(from, to roster.ID, k wire.Kind, size int) bool {
		n.view(holder).Crowding = crowding
		lost := stalled && to == holder && editionID(k) != nil
		if m, ok := k.(*wire.Message_Parcel); ok {
			inner, _ := wire.Decode(m.Parcel.Message)
			_, probe := inner.(*wire.Message_Probe)
			_, vote := inner.(*wire.Message_Vote)
			lost = probe || stalled && vote && crowding > 0 // The holder is an editor, and its own editions would keep the stall short.
		}
		return !(lost && outage) && swallow(from, to, k, size)
	}
	n.tick()
	n.say(liar, holder, n.parcel(liar, 0, holder, &wire.Message_Receipts{Receipts: &wire.Receipts{Epoch: epoch, Reports: named, Leaves: 1}}))
	n.run(18 * time.Second) // Both of a root's probes.
	stalled = true
	n.run(stall)
	outage = false
	counters := n.view(holder).Counters
	n.await("the report to be sent again", 14*time.Second, func() bool { return counters["reports_resent"] > 0 })
}
