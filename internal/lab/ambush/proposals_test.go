package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// A third of 1,000 peers lie. For 15 s they give one honest juror true recounts of their own claims, and so become loud. The lying jurors
// then send proposals that each name one entry 512 times, and last of all its proof. The juror must not price that proof
// anew for every mention, since no budget covers that.
func TestProposalsThatRepeatAnEntryFreezeNoJuror(t *testing.T) {
	w := rulestest.New(1000)
	jury := w.Juries(1)[0]
	lies := func(id roster.ID) bool { return id%3 == 2 }
	liars := slices.DeleteFunc(slices.Clone(w.Roster.IDs()), func(id roster.ID) bool { return !lies(id) })
	proposers := slices.DeleteFunc(slices.Clone(jury.Jurors), func(id roster.ID) bool { return !lies(id) })
	self := jury.Jurors[slices.IndexFunc(jury.Jurors, func(id roster.ID) bool { return !lies(id) })]

	now := clock.Time{Wall: rulestest.Start}
	victim := rulestest.Must(peer.New(peer.Config{
		Genesis: w.Genesis, Network: w.Network, Rosters: []*roster.Roster{w.Roster}, Keys: []*sig.PrivateKey{w.Key(self)}, Log: &rulestest.Log{},
	}, now))
	var longest time.Duration
	tick := func() {
		now = now.Add(params.Tick)
		longest = max(longest, processorTime(func() { victim.Tick(now) }))
	}
	say := func(liar roster.ID, m wire.Message) { _ = victim.Receive(now, liar, m.AppendTo(nil)) }
	made := 0
	junk := func() rules.Proof {
		made++
		p := rules.Proof{Item: rulestest.ItemOf(evidence.Claim, made), CountedIn: 1}
		for _, liar := range liars {
			p.Reports = append(p.Reports, w.Report(p.Item, liar, 1))
		}
		return p
	}
	flood := func() {
		for range 3 {
			say(proposers[made%len(proposers)], w.Message(junk(), 1))
		}
		tick()
	}
	for now.Mono < 15*time.Second {
		flood()
	}
	proof := junk()
	for i := range params.MaxBallots * len(proposers) {
		proposal := w.Proposal(now.Wall, slices.Repeat([]rules.Entry{w.EntryOf(proof)}, rules.MaxEntries)...)
		if say(proposers[i%len(proposers)], wire.Message{Kind: wire.Proposal, Period: proposal.Period, Body: proposal.Pack()}); i%5 == 4 {
			flood()
		}
	}
	t.Logf("so far the longest tick took %v", longest.Round(time.Millisecond))
	say(proposers[0], w.Message(proof, 1))
	for range 3 {
		tick()
	}
	if longest > time.Second {
		t.Errorf("%d lying jurors made one tick take %v of processor time; a node answers nobody meanwhile", len(proposers), longest.Round(time.Millisecond))
	}
}
