package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// logged returns the bytes in a peer's log.
func (a *world) logged(id roster.ID) (bytes int) {
	_, _ = a.peers[id].log.Replay(func(_ uint64, _ int64, record []byte) { bytes += len(record) })
	return bytes
}

// Liars hold one committee, as they do in nine rosters of ten at 1,000 peers. They answer each report with a receipt that has 65,000 digests.
// The committee need not be the report's home: any of its six will do.
func TestACommitteeOfLiarsCannotFillAHoldersDisk(t *testing.T) {
	const seconds, mailPerSecond = 10, 14 // the planned mail
	a := newArena(t, 34, time.Minute)
	a.liars = slices.Sorted(slices.Values(a.Layout.Members(0)))[:a.Layout.Majority(0)]
	holder := a.Layout.At(1, 0)
	before, made := a.logged(holder), 0
	digests := make([][32]byte, wire.MaxBodyBytes/32-100)
	for turn := range int(seconds * time.Second / params.Tick) {
		if turn%20 < mailPerSecond {
			item := a.item(evidence.Stamp)
			a.deliver(item, holder)
			digests[0] = a.ReportAt(item, holder, a.wall()).Digest() // A liar on one of its paths sees this.
			receipt := a.paddedReceipt(holder, digests, a.liars)
			a.tick()
			liar := a.liars[made%len(a.liars)] // in turn, so that no link carries more than a node reads
			made++
			a.say(liar, receipt.Along(0, liar, holder), holder)
		} else {
			a.tick()
		}
	}
	if grown := a.logged(holder) - before; grown > 10<<20 {
		t.Errorf("%d s of the planned mail put %d MiB in the holder's log. It keeps five epochs, which by default makes %d GiB", seconds, grown>>20, grown/seconds*1500>>30)
	}
}

// A liar answers a report with receipts that claim 30,000 signatures. None of those is checked, so no true receipt may wait for that.
func TestFalseReceiptsKeepNoTrueOneWaiting(t *testing.T) {
	w := newTown(t, 34, 20*time.Second)
	item, holder, liars := w.claimAt(0), w.Layout.At(1, 0), w.Layout.Members(0)[:3]
	w.deliver(item, holder)
	own, _ := w.peers[holder].Report(item, 1)
	receipt := w.oversignedReceipt(own.Report, 30_000)
	for path, liar := range liars {
		w.say(liar, receipt.Along(path, liar, holder), holder)
	}
	if !w.within(2*time.Second, func() bool { return w.saved(item, holder) }) {
		t.Error("the report is not saved")
	}
}
