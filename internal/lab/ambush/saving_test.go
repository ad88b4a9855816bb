package ambush

import (
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// saveNew gives a holder new items of one home, and waits until it has saved them all.
func (n *world) saveNew(holder roster.ID, home, items int, limit time.Duration) {
	n.Helper()
	saved := func() uint64 { return n.status(holder).Counters["reports_saved"] }
	want := saved() + uint64(items)
	for range items {
		n.deliver(n.item(evidence.Stamp, home), holder)
	}
	n.await("the reports to be saved", limit, func() bool { return saved() >= want })
}

// swallowed starts a network in which a report's first try takes two paths: the holder's own and
// one more. The liar at the end of its own path to committee 0 keeps all that comes.
func swallowed(t *testing.T) (n *world, liar, holder roster.ID) {
	n = start(t, func(s *roster.Sizes) { s.Paths = 2 })
	liar, holder = n.Layout.At(0, 0), n.Layout.At(1, 0)
	n.Drop(scene.Reports, scene.To(liar)).MayBeIdle()
	return n, liar, holder
}

// Whether the liars' receipts are too few, or their committee is theirs, each report must reach an honest member.
func TestEveryReportUnderALiarsReceiptIsSentAgain(t *testing.T) {
	for name, short := range map[string]int{"one signature short": 1, "a majority": 0} {
		t.Run(name, func(t *testing.T) {
			n, liar, holder := swallowed(t)
			first := n.Drop(scene.Reports)
			reports := []evidence.Report{n.deliverOne(n.item(evidence.Stamp, 0), holder), n.deliverOne(n.item(evidence.Stamp, 0), holder)}
			n.run(step)
			first.Lift()
			for _, r := range reports {
				n.receipt(liar, n.Layout.Majority(0)-short, r)
			}
			n.awaitTallied(n.mates(liar)[0], 2, 26*time.Second)
		})
	}
}

// Only the last of six committees gives receipts. A holder finds it, and before long goes straight there.
func TestOneSoundCommitteeSavesEveryReport(t *testing.T) {
	const sound = 5
	n := start(t, func(s *roster.Sizes) { s.CommitteeSize, s.Paths = 5, 5 })
	n.Drop(scene.Signatures, scene.Not(scene.From(n.Layout.Members(sound)...)))
	holder := n.Layout.At(1, 0)
	n.saveNew(holder, 0, 20, 50*time.Second)
	n.saveNew(holder, 0, 20, 15*time.Second)
}

// A committee has only just a live majority, and one of those is stale, as most of its other neighbours are silent.
func TestAMemberThatHearsLittleButItsMatesStillSigns(t *testing.T) {
	n := start(t)
	members := n.Layout.Members(0)
	live, lonely := members[:n.Layout.Majority(0)], members[1]
	silent := members[len(live):]
	n.Drop(scene.From(silent...))
	n.Drop(scene.To(lonely), scene.Not(scene.From(live...)))
	n.boot(lonely)
	if n.run(10 * time.Second); !n.stale(lonely) {
		t.Fatal("the member should be stale")
	}
	holder, item := n.Layout.At(1, 0), n.item(evidence.Stamp, 0)
	n.deliver(item, holder)
	n.await("the report to be saved", 8*time.Second, func() bool { return n.status(holder).Counters["reports_saved"] == 1 })
	if r, _ := n.peers[holder].Report(item, epoch); r.Attempt > 0 {
		t.Error("only a fallback has signed")
	}
}

// The end of a holder's own path answers heartbeats and keeps reports. That may cost one timeout, but not one for each report.
func TestAHolderDoesNotRelyOnAPathThatFailsIt(t *testing.T) {
	n, _, holder := swallowed(t)
	n.saveNew(holder, 0, 1, 17*time.Second)
	n.saveNew(holder, 0, 1, 8*time.Second)
}

// The end of the holder's own path is down. Then the member that its other path brings the report to dies with it.
func TestAReportIsSentAgainWhenTheFarEndOfItsPathDies(t *testing.T) {
	n, liar, holder := swallowed(t)
	dead := []roster.ID{liar}
	n.link(liar, false)
	n.Tap(func(from, to roster.ID, m wire.Message) bool {
		if scene.FirstTries.Has(m) && to == m.To && to != liar && len(dead) == 1 {
			dead = append(dead, to)
			n.link(to, false)
		}
		return !slices.Contains(dead, from) && !slices.Contains(dead, to)
	})
	n.saveNew(holder, 0, 1, 13*time.Second)
	if len(dead) < 2 {
		t.Error("no member died")
	}
}

// With the usual number of paths, the same two deaths cost no timeout.
func TestAReportOutlivesTheFarEndsOfTwoPaths(t *testing.T) {
	n := start(t)
	holder, dead := n.Layout.At(1, 0), []roster.ID{n.Layout.At(0, 0)}
	n.link(dead[0], false)
	arrived := false
	n.Tap(func(from, to roster.ID, m wire.Message) bool {
		if scene.Reports.Has(m) && to == m.To && !slices.Contains(dead, to) {
			if len(dead) == 1 {
				dead = append(dead, to)
				n.link(to, false)
			} else {
				arrived = true
			}
		}
		return !slices.Contains(dead, from) && !slices.Contains(dead, to)
	})
	n.deliver(n.item(evidence.Stamp, 0), holder)
	n.await("the report to reach a live member", 3*time.Second, func() bool { return arrived })
	n.await("its receipt", 8*time.Second, func() bool { return n.status(holder).Counters["reports_saved"] == 1 })
}

// Liars sit on every committee, so they have all of a relay's true reports, and can batch them all for one.
func TestOtherCommitteesReportsAreNotStored(t *testing.T) {
	n := start(t, func(s *roster.Sizes) { s.CommitteeSize, s.Paths = 4, 4 })
	liar, member := n.Layout.At(0, 0), n.Layout.At(0, 1)
	for belongs := true; belongs; {
		item := n.item(evidence.Claim, 1)
		if _, belongs = n.Assign(item).Choice(0); !belongs {
			n.say(liar, n.packed(scene.Batches, n.report(item, peers-1)), member)
		}
	}
	if n.run(time.Second); n.status(member).TalliedReports > 0 || !n.wasLiedTo(member) {
		t.Error("the member took a report that belongs elsewhere")
	}
}

// A liar has a member fetch batches that each have one new report. The rest is an old one, or the new one again.
func TestOneTrueReportCarriesNoRepeatsWithIt(t *testing.T) {
	const batches = 10
	n := start(t)
	liar, member := n.Layout.At(0, 0), n.Layout.At(0, 1)
	old := n.deliverOne(n.item(evidence.Stamp, 0), liar)
	n.run(8 * time.Second)
	n.Watch(scene.Batches).Do(func(from, to roster.ID, m wire.Message) {
		digests := lo.Map(append(reportsIn(m), old), func(r evidence.Report, _ int) [32]byte { return r.Digest() })
		if len(lo.FindDuplicates(digests)) > 0 {
			t.Fatalf("member %d passed repeats on to %d", from, to)
		}
	})
	for i := range batches {
		fresh := n.report(n.item(evidence.Stamp, 0), liar)
		padding := []evidence.Report{old, fresh}[i%2]
		n.slip(liar, member, append(slices.Repeat([]evidence.Report{padding}, rules.MaxBatchReports-1), fresh)...)
	}
	n.awaitTallied(n.Layout.At(0, 2), 1+batches, 5*time.Second)
}
