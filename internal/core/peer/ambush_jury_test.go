package peer_test

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// rationed is one committee and jury that plans for few listings, so that its ration is soon spent.
var rationed = rulestest.New(7, func(s *roster.Sizes) {
	s.CommitteeSize, s.Paths, s.JurySize, s.Need, s.PlannedListings = 7, 4, 7, 4, 1
})

// Four honest peers hold a campaign that was listed in the last epoch. A lying juror proposes its
// items again and again, with their old proofs. That must not make the four too loud to be heard.
func TestOldProofsMakeNoHolderLoud(t *testing.T) {
	const liar, old = 6, 50
	a := newAmbush(t, rationed, liar)
	var proofs []rules.Proof
	var entries []rules.Entry
	for item := range old {
		proofs = append(proofs, rationed.Proof(itemOf(1000+item), 4, 1))
		entries = append(entries, rationed.EntryOf(proofs[item]))
	}
	a.inject(liar, 0, rationed.Update(rationed.Proposal(a.wall, entries...)).Update().Message())
	a.within(2*time.Minute, func() bool { return a.epoch() == 2 })

	// One more entry has no proof, so the proposal waits, and its proofs are always wanted.
	entries = append(entries, rules.Entry{Item: itemOf(2), Count: 4, CountedIn: 1})
	a.hears = func(_, _ roster.ID, m wire.Message) bool { return m.Kind != wire.Heartbeat }
	a.acts = func() {
		proposal := rationed.Proposal(a.wall, entries...)
		for _, n := range a.honest {
			if a.wall.UnixMilli()%1000 == 0 {
				a.inject(liar, n.id, wire.Message{Kind: wire.Proposal, Period: proposal.Period, Body: proposal.Pack()})
			}
			for _, proof := range proofs {
				a.inject(liar, n.id, rationed.Message(proof, proposal.Epoch))
			}
		}
	}
	a.pass(20 * time.Second)
	for _, n := range a.honest[:4] {
		check(t, a.observe(n, itemOf(1)))
	}
	if !a.within(10*time.Second, func() bool { return lists(itemOf(1), 4)(a.honest[0]) }) {
		t.Error("a new campaign is held back")
	}
}

// The first juror lies. Again and again it has an empty proposal certified, dated as long ago as
// jurors allow. Such an update makes no list current, so it must not make the jury rest.
func TestBackdatedUpdatesKeepNobodyStale(t *testing.T) {
	jury := seven.Juries(1)[0]
	liar := jury.Jurors[0]
	a := newAmbush(t, seven, liar)
	a.pass(10 * time.Second)
	var proposal rules.Proposal
	var votes map[int][]byte
	toAll := func(m wire.Message) {
		for _, n := range a.honest {
			a.inject(liar, n.id, m)
		}
	}
	a.hears = func(from, _ roster.ID, m wire.Message) bool {
		if rank, _ := jury.Rank(from); m.Kind == wire.Vote && votes != nil {
			if votes[rank] = m.Body[8:]; len(votes) == jury.Majority() {
				certificate, _ := seven.Certify(jury, votes)
				toAll(rules.Update{Proposal: proposal, Certificate: certificate}.Message())
			}
		}
		return m.Kind != wire.Heartbeat
	}
	a.acts = func() {
		if a.wall.UnixMilli()%1500 == 0 {
			proposal, votes = seven.Proposal(a.wall.Add(-8900*time.Millisecond)), map[int][]byte{}
			toAll(wire.Message{Kind: wire.Proposal, Period: proposal.Period, Body: proposal.Pack()})
		}
	}
	if victim := a.honest[0]; a.within(40*time.Second, func() bool { return !a.fresh(victim) }) {
		t.Errorf("an honest peer is stale: %s", victim.Standing().Stale(a.now(victim)))
	}
}
