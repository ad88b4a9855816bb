package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// save gives a holder new items of one home, and waits until it has saved them all.
func (n *network) save(holder roster.ID, home, items int, limit time.Duration) {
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
func swallowed(t *testing.T) (n *network, liar, holder roster.ID) {
	n = start(t, func(s *roster.Sizes) { s.Paths = 2 })
	liar, holder = n.Layout.At(0, 0), n.Layout.At(1, 0)
	n.tap = func(_, to roster.ID, m wire.Message) bool { return to != liar || !isReports(m) }
	return n, liar, holder
}

// receipt has a liar send a holder a receipt for a batch that no honest member has seen.
func (n *network) receipt(liar roster.ID, signers int, reports ...evidence.Report) {
	r := n.Receipts(rulestest.Must(rules.NewBatch(reports)), epoch, 0, signers)[0]
	n.say(liar, n.message(wire.Receipt, r.Pack()).Along(0, liar, r.Holder), r.Holder)
}

// Whether the liars' receipts are too few, or their committee is theirs, each report must reach an honest member.
func TestEveryReportUnderALiarsReceiptIsSentAgain(t *testing.T) {
	for name, short := range map[string]int{"one signature short": 1, "a majority": 0} {
		t.Run(name, func(t *testing.T) {
			n, liar, holder := swallowed(t)
			tap, first := n.tap, true
			n.tap = func(from, to roster.ID, m wire.Message) bool { return tap(from, to, m) && !(first && isReports(m)) }
			reports := []evidence.Report{n.deliver(n.item(evidence.Stamp, 0), holder), n.deliver(n.item(evidence.Stamp, 0), holder)}
			n.run(step)
			first = false
			for _, r := range reports {
				n.receipt(liar, n.Layout.Majority(0)-short, r)
			}
			n.awaitTallied(n.mates(liar)[0], 2, 26*time.Second)
		})
	}
}

// The receipt names one report as often as a receipt can.
func TestALiarCannotHaveAHolderFloodItsCommittee(t *testing.T) {
	n, liar, holder := swallowed(t)
	r := n.deliver(n.item(evidence.Stamp, 0), holder)
	n.run(step)
	resent := map[int]int{} // by committee
	n.tap = func(from, _ roster.ID, m wire.Message) bool {
		if from == holder && isReports(m) {
			resent[n.committee(m.To)] += len(rulestest.Must(evidence.Unpack(m.Body)))
		}
		return true
	}
	in := rules.Inclusion{Holder: holder, Digests: slices.Repeat([][32]byte{r.Digest()}, rules.MaxBatchReports), Leaves: 1}
	receipt := rules.Receipt{Epoch: epoch, Inclusion: in}
	for _, member := range slices.Sorted(slices.Values(n.Layout.Members(0))) {
		receipt.Signatures = append(receipt.Signatures, n.Sign(member, epoch, &rules.Batch{Root: rulestest.Must(in.Root())}))
	}
	n.say(liar, n.message(wire.Receipt, receipt.Pack()).Along(0, liar, holder), holder)
	n.run(26 * time.Second)
	if n.status(holder).Counters["reports_saved"] == 0 {
		t.Fatal("setting up: the holder has not taken the receipt")
	}
	twin := n.Assign(r.Item).Committee(1)
	if resent[0] == 0 || max(resent[0], resent[twin]) > len(n.mates(liar)) || resent[3-twin] > 0 {
		t.Errorf("one report was sent again so many times, by committee: %v", resent)
	}
}

// Only the last of six committees gives receipts. A holder finds it, and before long goes straight there.
func TestOneSoundCommitteeSavesEveryReport(t *testing.T) {
	const sound = 5
	n := start(t, func(s *roster.Sizes) { s.CommitteeSize, s.Paths = 5, 5 })
	n.tap = func(from, _ roster.ID, m wire.Message) bool {
		return m.Kind != wire.Signature || n.committee(from) == sound
	}
	holder := n.Layout.At(1, 0)
	n.save(holder, 0, 20, 50*time.Second)
	n.save(holder, 0, 20, 15*time.Second)
}

// A committee has only just a live majority, and one of those is stale, as most of its other neighbours are silent.
func TestAMemberThatHearsLittleButItsMatesStillSigns(t *testing.T) {
	n := start(t)
	members := n.Layout.Members(0)
	live, lonely := members[:n.Layout.Majority(0)], members[1]
	silent := members[len(live):]
	n.tap = func(from, to roster.ID, _ wire.Message) bool {
		return !slices.Contains(silent, from) && (to != lonely || slices.Contains(live, from))
	}
	n.boot(lonely)
	if n.run(10 * time.Second); !n.stale(lonely) {
		t.Fatal("the member should be stale")
	}
	holder, item := n.Layout.At(1, 0), n.item(evidence.Stamp, 0)
	n.deliver(item, holder)
	n.await("the report to be saved", 8*time.Second, func() bool { return n.status(holder).Counters["reports_saved"] == 1 })
	if r, _ := n.nodes[holder].Report(item, epoch); r.Attempt > 0 {
		t.Error("only a fallback has signed")
	}
}

// The end of a holder's own path answers heartbeats and keeps reports. That may cost one timeout, but not one for each report.
func TestAHolderDoesNotRelyOnAPathThatFailsIt(t *testing.T) {
	n, _, holder := swallowed(t)
	n.save(holder, 0, 1, 17*time.Second)
	n.save(holder, 0, 1, 8*time.Second)
}

// The end of the holder's own path is down. Then the member that its other path brings the report to dies with it.
func TestAReportIsSentAgainWhenTheFarEndOfItsPathDies(t *testing.T) {
	n, liar, holder := swallowed(t)
	dead := []roster.ID{liar}
	n.link(liar, false)
	n.tap = func(from, to roster.ID, m wire.Message) bool {
		if m.Kind == wire.Reports && to == m.To && to != liar && len(dead) == 1 {
			dead = append(dead, to)
			n.link(to, false)
		}
		return !slices.Contains(dead, from) && !slices.Contains(dead, to)
	}
	n.save(holder, 0, 1, 13*time.Second)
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
	n.tap = func(from, to roster.ID, m wire.Message) bool {
		if isReports(m) && to == m.To && !slices.Contains(dead, to) {
			if len(dead) == 1 {
				dead = append(dead, to)
				n.link(to, false)
			} else {
				arrived = true
			}
		}
		return !slices.Contains(dead, from) && !slices.Contains(dead, to)
	}
	n.deliver(n.item(evidence.Stamp, 0), holder)
	n.await("the report to reach a live member", 3*time.Second, func() bool { return arrived })
	n.await("its receipt", 8*time.Second, func() bool { return n.status(holder).Counters["reports_saved"] == 1 })
}

// A repeat that is batched has every mate store it again. Only a retry is, for the sake of its receipt.
func TestARepeatIsBatchedOnlyAsARetry(t *testing.T) {
	n := start(t)
	member, liar, holder := n.Layout.At(0, 0), n.Layout.At(1, 0), n.Layout.At(1, 1)
	report, batches := n.report(n.item(evidence.Stamp, 0), holder), 0
	n.tap = func(from, to roster.ID, m wire.Message) bool {
		if m.Kind == wire.Batch && from == member && to == n.Layout.At(0, 1) {
			batches++
		}
		return true
	}
	for _, tc := range []struct {
		kind   wire.Kind
		origin roster.ID
		want   int
	}{{wire.Reports, holder, 1}, {wire.Copies, holder, 0}, {wire.Retries, liar, 0}, {wire.Retries, holder, 1}} {
		batches = 0
		n.during(20*time.Second, func() { n.say(liar, n.packed(tc.kind, report).Along(0, tc.origin, member), member) })
		if batches != tc.want {
			t.Errorf("200 %v from peer %d made %d batches, want %d", tc.kind, tc.origin, batches, tc.want)
		}
	}

	// The liar's repeats have not used up the holder's own.
	n.run(5 * time.Second)
	batches = 0
	n.say(holder, n.packed(wire.Retries, report).Along(0, holder, member), member)
	n.await("the holder's own retry to be batched", 6*time.Second, func() bool { return batches == 1 })
}

// A liar on a path can retry in its holder's name, so the holder's word must not buy a batch at every turn.
func TestARepeatIsBatchedOnceForEachLink(t *testing.T) {
	t.Parallel()
	n := found(t)
	n.begin()
	member, liar, holder := n.Layout.At(0, 0), n.Layout.At(1, 0), n.Layout.At(1, 1)
	retry, batches := n.packed(wire.Retries, n.report(n.item(evidence.Stamp, 0), holder)).Along(0, holder, member), 0
	n.tap = func(from, to roster.ID, m wire.Message) bool {
		if m.Kind == wire.Batch && from == member && to == n.Layout.At(0, 1) {
			batches++
		}
		return true
	}
	for range 20 {
		n.say(liar, retry, member)
		n.run(time.Second)
	}
	if batches != 2 {
		t.Fatalf("a report and its repeats made %d batches, want 2", batches)
	}
	n.say(holder, retry, member)
	n.await("the holder's own retry to be batched", 6*time.Second, func() bool { return batches == 3 })

	// The link may be honest, and the receipt lost.
	n.run(rulestest.Epoch/2 - 10*time.Second)
	n.say(liar, retry, member)
	n.await("a much later retry to be batched", 6*time.Second, func() bool { return batches == 4 })
}

// Liars sit on every committee, so they have all of a relay's true reports, and can batch them all for one.
func TestOtherCommitteesReportsAreNotStored(t *testing.T) {
	n := start(t, func(s *roster.Sizes) { s.CommitteeSize, s.Paths = 4, 4 })
	liar, member := n.Layout.At(0, 0), n.Layout.At(0, 1)
	for belongs := true; belongs; {
		item := n.item(evidence.Claim, 1)
		if _, belongs = n.Assign(item).Choice(0); !belongs {
			n.say(liar, n.packed(wire.Batch, n.report(item, peers-1)), member)
		}
	}
	if n.run(time.Second); n.status(member).TalliedReports > 0 || n.status(member).Counters["bans"] == 0 {
		t.Error("the member took a report that belongs elsewhere")
	}
}

// A liar has a member fetch batches that each have one new report. The rest is an old one, or the new one again.
func TestOneTrueReportCarriesNoRepeatsWithIt(t *testing.T) {
	const batches = 10
	n := start(t)
	liar, member := n.Layout.At(0, 0), n.Layout.At(0, 1)
	old := n.deliver(n.item(evidence.Stamp, 0), liar)
	n.run(8 * time.Second)
	n.tap = func(from, to roster.ID, m wire.Message) bool {
		if m.Kind == wire.Batch && len(rulestest.Must(evidence.Unpack(m.Body))) > 1 {
			t.Fatalf("member %d passed repeats on to %d", from, to)
		}
		return true
	}
	for i := range batches {
		fresh := n.report(n.item(evidence.Stamp, 0), liar)
		padding := []evidence.Report{old, fresh}[i%2]
		n.slip(liar, member, append(slices.Repeat([]evidence.Report{padding}, rules.MaxBatchReports-1), fresh)...)
	}
	n.awaitTallied(n.Layout.At(0, 2), 1+batches, 5*time.Second)
}
