package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// save gives a holder new items of one committee, and waits until it has saved them all.
func (n *network) save(holder roster.ID, committee, items int, limit time.Duration) {
	n.Helper()
	counters := n.view(holder).Counters
	want := counters["reports_saved"] + uint64(items)
	for range items {
		n.deliver(n.item(evidence.Stamp, committee), holder)
	}
	n.await("the reports to be saved", limit, func() bool { return counters["reports_saved"] >= want })
}

// Only the last of six committees gives receipts. A holder finds it, and before long goes straight there.
func TestOneSoundCommitteeSavesEveryReport(t *testing.T) {
	const sound = 5
	n := startWith(t, func(g *genesis.Genesis) { g.CommitteeSize, g.Epoch = 5, 5*time.Minute })
	layout := n.view(0).Layout
	n.tap = func(from, _ roster.ID, k wire.Kind, _ int) bool {
		_, seal := k.(*wire.Message_Seal)
		return !seal || slices.Contains(layout.Members(sound), from)
	}
	holder := layout.At(1, 0)
	n.save(holder, 0, 20, 50*time.Second)
	n.save(holder, 0, 20, 15*time.Second) // One refusal, and one bundle.
}

// A committee has only just a live majority, and one of those is stale, as most of its other neighbours are silent.
func TestAMemberThatHearsLittleButItsMatesStillSeals(t *testing.T) {
	n := start(t)
	layout := n.view(0).Layout
	members := layout.Members(0)
	live, lonely := members[:layout.Majority(0)], members[1]
	silent := members[len(live):]
	n.tap = func(from, to roster.ID, _ wire.Kind, _ int) bool {
		return !slices.Contains(silent, from) && (to != lonely || slices.Contains(live, from))
	}
	n.boot(lonely)
	n.run(10 * time.Second)
	if n.view(lonely).InTouch {
		t.Fatal("the member should be out of touch")
	}
	n.save(layout.At(1, 0), 0, 1, 8*time.Second) // Too soon for a fallback.
}

// The end of a holder's own lane answers pulses and keeps reports. That may cost one timeout, but not one for each report.
func TestAHolderLeavesALaneThatFailsIt(t *testing.T) {
	n, _, holder := swallowed(t)
	n.save(holder, 0, 1, 17*time.Second)
	n.save(holder, 0, 1, 8*time.Second)
}

// A repeat is bundled for the sake of its receipts, which has every mate store it again.
func TestARepeatIsBundledOnceForEachFlow(t *testing.T) {
	n := start(t)
	layout := n.view(0).Layout
	member, liar, holder := layout.At(0, 0), layout.At(1, 0), layout.At(1, 1)
	reports := &wire.Message_Reports{Reports: &wire.Reports{Epoch: epoch, Reports: n.report(n.item(evidence.Stamp, 0), holder).Pack(nil)}}
	parcel := &wire.Message_Parcel{Parcel: &wire.Parcel{RosterVersion: 1, Origin: uint32(holder), Message: wire.Encode(reports)}}
	bundles := 0
	n.tap = func(from, to roster.ID, k wire.Kind, _ int) bool {
		if _, ok := k.(*wire.Message_Bundle); ok && from == member && to == layout.At(0, 1) {
			bundles++
		}
		return true
	}
	for range 20 {
		n.say(liar, member, parcel)
		n.run(time.Second)
	}
	if bundles != 2 {
		t.Fatalf("a report and its repeats made %d bundles, want 2", bundles)
	}
	n.say(holder, member, parcel)
	n.await("the holder's own repeat to be bundled", 6*time.Second, func() bool { return bundles == 3 })
}
