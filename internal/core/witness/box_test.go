package witness

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

var network = rulestest.New(1000)

// sums fills a box with each committee's votes from twelve paths. lie gives what comes instead on some of those.
func sums(head rules.Proposal, lyingPaths int, lie func(liars, honest []roster.ID) rules.Votes) *box {
	b := &box{
		rules: network.Version, witnesses: network.Signers(head), head: head.Name(),
		random: rand.New(rand.NewPCG(1, 2)), liars: new([]role.Offence),
	}
	for committee := range network.Layout.Committees() {
		members := network.Layout.Members(committee)
		truth, told := network.HeadVotes(head, members[7:19], members[19:]), lie(members[:7], members[7:])
		for path := range 12 {
			if path == lyingPaths {
				told = truth
			}
			b.add(committee, claim{told, role.Offence{Link: roster.ID(path), Origin: members[path], Carried: true}})
		}
	}
	return b
}

// The honest votes are enough for a firm head only if both the sound and the unsound ones are counted.
func TestLiarsOnMostPathsStopNoHead(t *testing.T) {
	head := network.Head(rules.FirmHead, rulestest.Start)
	other := network.Head(rules.BareHead, rulestest.Start)
	for name, tc := range map[string]struct {
		paths, mostChecks int
		lie               func(liars, honest []roster.ID) rules.Votes
	}{
		"none": {0, 1, func(_, _ []roster.ID) rules.Votes { return rules.Votes{} }},
		"false sums": {7, 150, func(liars, honest []roster.ID) rules.Votes {
			return network.HeadVotes(other, slices.Concat(liars, honest), nil)
		}},
		"more votes, and fewer sound": {7, 1, func(liars, honest []roster.ID) rules.Votes {
			return network.HeadVotes(head, honest[:9], liars)
		}},
		"no unsound votes": {7, 1, func(_, honest []roster.ID) rules.Votes { return network.HeadVotes(head, honest[:12], nil) }},
	} {
		b, checks := sums(head, tc.paths, tc.lie), tc.mostChecks
		votes, done := b.count(&checks, func(vs rules.Votes) bool { return network.Suffice(b.witnesses, head.Jury, vs) })
		if _, err := network.VerifyUpdate(b.witnesses, head.With(votes)); !done || err != nil {
			t.Errorf("%s: there is no head after %d checks: %v", name, tc.mostChecks, err)
		}
		if slices.ContainsFunc(*b.liars, func(s role.Offence) bool { return int(s.Link) >= tc.paths }) {
			t.Errorf("%s: an honest path is blamed", name)
		}
	}
}

func FuzzReadMessages(f *testing.F) {
	small := rulestest.New(9)
	head := small.Head(rules.FirmHead, rulestest.Start, rules.Name{Period: small.Period(1)})
	witnesses := small.Signers(head)
	f.Add(Proposed(small.Network, small.Key(0), head).Body)
	f.Add(Voted(head.Name(), small.HeadVotes(head, []roster.ID{0, 8}, []roster.ID{1})).Body)
	f.Fuzz(func(t *testing.T, body []byte) {
		m := wire.Message{Period: head.Period, Body: body}
		if read, signature, err := ReadProposed(m); err == nil && !bytes.Equal(slices.Concat(signature, read.Pack()), body) {
			t.Errorf("%x is written otherwise", body)
		}
		if votes, areForIt := ReadVoted(m, head.Name()); areForIt && votes.Fit(witnesses) {
			small.AllHold(witnesses, small.AddVotes(votes), head.Digest())
		}
	})
}
