package succession_test

import (
	"testing"

	"tallyfold.org/tallyfold/internal/core/succession"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// Versions 2 and 3 are due in epochs 10 and 20.
func TestAVersionIsInForceOnceItIsDueAndProved(t *testing.T) {
	first := rulestest.New(7)
	second := first.Next(10)
	s := succession.New(first.Genesis, rulestest.Must(roster.NewChain(first.Genesis, first.Network, first.Roster, second.Roster, second.Next(20).Roster)))
	for i, step := range []struct {
		epoch   uint64
		signers *rulestest.Network // of a head of that epoch, or nil
		kind    int
		// after is that of the version in force.
		inForce, after uint64
	}{
		{5, first, rules.FirmHead, 1, 0},
		{6, first, rules.HandoverHead, 1, 0},
		{10, nil, 0, 2, 9},
		{8, nil, 0, 2, 9}, // The clock is put back.
		{50, second, rules.FirmHead, 2, 9},
		{60, second, rules.ClosingHead, 3, 60},
		{61, first, rules.HandoverHead, 3, 60},
	} {
		if step.signers != nil {
			s.Take(rules.Update{Proposal: step.signers.Head(step.kind, first.Genesis.StartOf(step.epoch))}, false)
		}
		s.Advance(step.epoch)
		if began, _ := s.Of(s.InForce()); s.InForce() != step.inForce || began.After != step.after {
			t.Errorf("at step %d, version %d is in force after epoch %d", i, s.InForce(), began.After)
		}
	}
	if proof := s.Proof(); proof.Jury != rules.ClosingHead {
		t.Errorf("the proof is a %s head of version %d", rules.HeadKinds[proof.Jury], proof.Version)
	}
}
