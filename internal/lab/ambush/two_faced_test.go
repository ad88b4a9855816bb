package ambush

import (
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// show has liars give some jurors a true proof, each by a link that it has.
func (a *world) show(item evidence.Item, holders []roster.ID, to ...roster.ID) {
	p := rules.Proof{Item: item, CountedIn: a.epoch()}
	for _, id := range holders {
		p.Reports = append(p.Reports, a.ReportAt(item, id, a.wall()))
	}
	m := a.Message(p, a.epoch())
	for _, id := range to {
		for a.turn++; !a.peers[id].up[a.liars[a.turn%len(a.liars)]]; {
			a.turn++
		}
		a.say(a.liars[a.turn%len(a.liars)], m, id)
	}
}

// Liars have the first ranks verify long proofs in a few names, and at once raise their counts in other names, which alone the rest of the
// jury comes to see. Then they show the last ranks a long proof in the first names. Those wait for it, and the first ranks will not look.
func TestNamesThatAreLoudOnlyAtTheProposersMakeNobodyStale(t *testing.T) {
	a := newArena(t, 102, 3*time.Minute, func(s *roster.Sizes) { s.PlannedListings = 10 })
	a.mute(a.liars...)
	jury, need := a.Juries(1)[0], a.Roster.Sizes.Need
	first := slices.DeleteFunc(slices.Clone(jury.Jurors[:params.Proposers]), a.lies)
	honest := slices.DeleteFunc(slices.Clone(jury.Jurors), a.lies)
	last, few, others := honest[jury.Majority()-1:], a.liars[:need+1], a.liars[need+1:]
	some := func(i int) []roster.ID { return others[i%4*(need+2):][:need+2] }
	a.run(3 * time.Second)
	for range 20 {
		var junk []evidence.Item
		for range 60 {
			junk = append(junk, a.item(evidence.Claim))
			a.show(junk[len(junk)-1], few, first...)
		}
		a.tick()
		for i, item := range junk {
			a.show(item, some(i), first...)
		}
		a.tick()
	}
	for range 200 { // These are cheaper, and take all that the ration has left.
		a.show(a.item(evidence.Claim), some(a.items), first...)
	}
	a.show(a.item(evidence.Claim), few, last...)
	for range 30 * time.Second / step {
		for i := range 4 {
			a.show(a.item(evidence.Claim), some(i), first...)
		}
		if a.run(step); a.countStale(a.honest...) == len(a.honest) {
			t.Fatalf("at %v every honest peer is stale", a.elapsed)
		}
	}
}

// Honest jurors are no majority. The liars hold the item too, and outbid its honest holders with a proof in their own names, which are loud.
func TestLiarsWhoOutbidAnItemsHoldersDoNotHaveItDenied(t *testing.T) {
	t.Run("after them", func(t *testing.T) { outbid(t, false) })
	t.Run("before them", func(t *testing.T) { outbid(t, true) })
}

func outbid(t *testing.T, first bool) {
	a := newArena(t, 34, time.Minute)
	up := a.honest[:len(a.peers)/2]
	need := a.Roster.Sizes.Need
	shout := func() { a.show(a.item(evidence.Claim), a.liars[a.items%2*need:][:need], up...) }
	a.within(10*time.Second, func() bool { shout(); return false })
	a.kill(a.honest[len(up):]...)
	a.Tap(a.voteOnlyForPulses())
	item := a.item(evidence.Claim)
	if first {
		a.show(item, a.liars[:2*need], up...)
		a.run(step)
	}
	a.deliver(item, up[:2*need-1]...)
	last := a.lastDenial(40*time.Second, item, up, func() {
		if shout(); a.elapsed%(time.Second/2) == 0 {
			a.show(item, a.liars[:2*need], up...)
		}
	})
	if last > params.Stuck+params.Fresh+time.Second {
		t.Errorf("some peer denied the item %v after its holders had it", last)
	}
	if a.LiftAll(); !a.within(a.Genesis.Epoch, func() bool { return a.flagged(item, up...) }) {
		t.Errorf("with the liars' votes, the peers say %v", a.verdicts(item, up...))
	}
}

// Lying jurors propose junk in a few names to some committees alone, until those will verify no more in these names. No honest
// proposer sits there. The rest of the jury is then shown an item in the same names. It waits for that, and is no majority.
func TestNamesThatAreLoudInSomeCommitteesMakeNobodyStale(t *testing.T) {
	a, rest, flood := floodSomeCommittees(t, 0)
	few := a.liars[:a.Roster.Sizes.Need]
	for range 4 {
		flood(400, func() []roster.ID { return few })
		a.run(time.Second / 2)
	}
	a.show(a.item(evidence.Claim), few, rest...)
	if a.within(20*time.Second, func() bool { return a.countStale(a.honest...) == len(a.honest) }) {
		t.Errorf("at %v every honest peer is stale", a.elapsed)
	}
}

// The same, without end, and in the names of nearly all liars. The rest are shown two thirds of the planned rate.
func TestAStreamInNamesThatAreLoudInSomeCommitteesMakesNobodyStale(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	streamInLoudNames(t, 0, 20*time.Second)
}

// Only the first ranks can have those items verified. In one jury of 260, nine or more of them lie.
func TestAStreamInSuchNamesMakesNobodyStaleThoughMostFirstRanksLie(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	streamInLoudNames(t, params.Proposers-1, 50*time.Second)
}

func streamInLoudNames(t *testing.T, lyingRanks int, length time.Duration) {
	a, rest, flood := floodSomeCommittees(t, lyingRanks)
	need := a.Roster.Sizes.Need
	some := func() []roster.ID { return a.liars[a.items%8*need:][:need] }
	for range 4 {
		flood(400, some)
		a.run(time.Second / 2)
	}
	if a.within(length, func() bool {
		if a.elapsed%(150*time.Millisecond) == 0 {
			a.show(a.item(evidence.Claim), some(), rest...)
		}
		if lyingRanks > 0 { // So many are heard often enough to leave no gap.
			flood(16, some)
		} else if a.elapsed%time.Second == 0 {
			flood(256, some)
		}
		return a.countStale(a.honest...) == len(a.honest)
	}) {
		t.Errorf("at %v every honest peer is stale", a.elapsed)
	}
}

// floodSomeCommittees returns the honest jurors that are left alone, and what proposes junk to the others. So many of the first ranks are among the liars.
func floodSomeCommittees(t *testing.T, lyingRanks int) (a *world, rest []roster.ID, flood func(items int, holders func() []roster.ID)) {
	a = newArena(t, 102, time.Minute, func(s *roster.Sizes) { s.PlannedListings = 10 })
	jury := a.Juries(1)[0]
	a.liars = slices.Sorted(slices.Values(lo.Uniq(slices.Concat(jury.Jurors[:lyingRanks], a.liars))[:len(a.liars)]))
	a.honest = lo.Without(a.Roster.IDs(), a.liars...)
	a.mute(a.liars...)
	withProposers := map[int]bool{}
	var flooded []roster.ID
	for rank, id := range jury.Jurors {
		committee, _ := a.place(id)
		switch {
		case a.lies(id):
		case rank < params.Proposers || withProposers[committee], lyingRanks > 0 && len(withProposers) < 3: // Fewer would stop no pulse.
			withProposers[committee], rest = true, append(rest, id)
		default:
			flooded = append(flooded, id)
		}
	}
	if len(rest) >= jury.Majority() {
		t.Fatalf("setting up: %d jurors are left alone, and %d are a majority", len(rest), jury.Majority())
	}
	proposers, floods := jury.Jurors[slices.IndexFunc(jury.Jurors, a.lies):][:max(1, lyingRanks)], 0
	return a, rest, func(items int, holders func() []roster.ID) {
		p := rules.Proposal{Period: a.Period(1), Time: a.wall()}
		for range items {
			item := a.item(evidence.Claim)
			a.show(item, holders(), flooded...)
			p.Entries = append(p.Entries, rules.Entry{Item: item, Count: a.Roster.Sizes.Need, CountedIn: 1})
		}
		floods++
		a.say(proposers[floods%len(proposers)], wire.Message{Kind: wire.Proposal, Period: p.Period, Body: p.Pack()}, flooded...)
	}
}

// Honest jurors are no majority. The liars mail junk to a campaign's four holders, and vote for all but the campaign.
func TestAStalledJuryDoesNotHaveAnItemOfLoudHoldersDenied(t *testing.T) {
	if knownbug.Open(t, "U47", `past its deadline the peers say map\[not_popular`) {
		return
	}
	a := newArena(t, 12, 20*time.Second, func(s *roster.Sizes) { s.PlannedListings = 1 })
	item, up := a.item(evidence.Stamp), a.honest[:len(a.peers)/2]
	junk := func() { a.deliver(a.item(evidence.Stamp), up[:4]...) }
	a.kill(a.honest[len(up):]...)
	a.during(10*time.Second, junk)
	a.Tap(a.voteForAllBut(item))
	a.deliver(item, up[:4]...)
	if a.during(2*a.Genesis.Epoch+params.Fresh, junk); a.verdicts(item, up...)["not_popular"] > 0 {
		t.Errorf("past its deadline the peers say %v", a.verdicts(item, up...))
	}
}
