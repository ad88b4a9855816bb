package change_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// Another release has other defaults.
func TestAnAuthorityVotesOnlyForItsOwnDraftAndSignsTheOneDecided(t *testing.T) {
	w := authoritytest.New(t, 1, 10)
	bundle := change.Bundle([]change.Ballot{w.Sign(w.Authorities[0], change.Ballot{Reseed: true})})
	own, outcome, err := w.Propose(bundle)
	authoritytest.Check(t, err)
	draft := outcome.Draft.Amend()
	draft.Sizes.PlannedMail++
	other, err := draft.Roster()
	authoritytest.Check(t, err)
	theirs := slices.Concat(bundle, []byte("\n"), other.Difference(w.Roster))
	for name, tc := range map[string]struct {
		proposal []byte
		valid    bool
		draft    *roster.Roster
	}{"its own": {own, true, outcome.Draft}, "theirs": {theirs, false, other}, "only ballots": {bundle, false, outcome.Draft}} {
		if _, err := w.Review(tc.proposal); (err == nil) != tc.valid {
			t.Errorf("%s: the review gives %v", name, err)
		}
		if decided, err := w.Adopt(tc.proposal, func(*roster.Roster) bool { return false }); err != nil || decided.Draft.ListDigest() != tc.draft.ListDigest() {
			t.Errorf("%s: it would draw for another draft than was decided: %v", name, err)
		}
	}
}

func TestAJuryBecomesNarrowOrWideOnlyByAVote(t *testing.T) {
	w := authoritytest.New(t, 1, 450)
	base := w.Base
	for i, step := range []struct{ vote, want int }{{-1, 100}, {0, 0}, {-1, 0}, {100, 100}, {-1, 100}} {
		ballot := change.Ballot{Reseed: true}
		if step.vote >= 0 {
			ballot.Changes = []change.Change{{Kind: change.SetSize, Size: "narrow_size", Number: step.vote}}
		}
		outcome, err := base.Count(change.Bundle([]change.Ballot{base.Sign(w.Authorities[0], ballot)}))
		authoritytest.Check(t, err)
		if sizes := outcome.Draft.Sizes; sizes.NarrowSize != step.want || step.vote < 0 && sizes != base.Roster.Sizes {
			t.Fatalf("at step %d the sizes go from %+v to %+v", i, base.Roster.Sizes, sizes)
		}
		base = change.NewBase(w.Genesis, w.Network, outcome.Draft)
	}
}

// These are the sizes that commit 958722a gives to 450 peers.
func TestAReseedKeepsTheSizesOfAnEarlierRelease(t *testing.T) {
	w := authoritytest.New(t, 1, 450)
	draft := w.Roster.Amend()
	draft.Sizes.JurySize, draft.Sizes.NarrowSize = 180, 0
	old, err := draft.Roster()
	authoritytest.Check(t, err)
	base := change.NewBase(w.Genesis, w.Network, old)
	outcome, err := base.Count(change.Bundle([]change.Ballot{base.Sign(w.Authorities[0], change.Ballot{Reseed: true})}))
	if authoritytest.Check(t, err); outcome.Draft.Sizes != old.Sizes {
		t.Errorf("the sizes go from %+v to %+v", old.Sizes, outcome.Draft.Sizes)
	}
	if founded, err := (roster.Choices{}).Sizes(1000); err != nil || founded.NarrowSize != 0 || founded.JurySize != 201 {
		t.Errorf("a new network has the sizes %+v: %v", founded, err)
	}
}

func TestAVersionThatAdmitsPeersKeepsMostOfTheOldOnes(t *testing.T) {
	w := authoritytest.New(t, 1, 6)
	var ballot change.Ballot
	for _, m := range w.Roster.Members() {
		join := w.Invite(0, "invitation", m.ID).Apply(w.Network, authoritytest.Card("newcomer", m.ID))
		ballot.Changes = append(ballot.Changes, join, change.Change{Kind: change.Leave, Key: m.Key})
	}
	outcome, err := w.Count(change.Bundle([]change.Ballot{w.Sign(w.Authorities[0], ballot)}))
	if authoritytest.Check(t, err); outcome.Draft.Len() != 12 {
		t.Errorf("the six should stay for now, and the members are %v", outcome.Draft.IDs())
	}
	offline := outcome.Draft.Amend()
	offline.FromEpoch, offline.Sizes, offline.Records = 9, roster.Sizes{}, [32]byte{}
	offline.LeaveAll(map[roster.ID]bool{0: true, 1: true, 2: true, 3: true, 4: true, 5: true})
	r, err := offline.Roster()
	authoritytest.Check(t, err)
	chain, err := roster.NewChain(w.Genesis, w.Network, w.Roster)
	if authoritytest.Check(t, err); chain.Review(r, 1) != nil || change.ReviewOffline(chain, r, 1) == nil {
		t.Errorf("a draft that replaces them all passes, or fails for another reason: %v", chain.Review(r, 1))
	}
}

// The vote is harmless among six, and stands while the network grows.
func TestAVoteMakesNoJuryThatLiarsCouldHold(t *testing.T) {
	for peers, want := range map[int]int{6: 5, 30: 30} {
		w := authoritytest.New(t, 1, peers)
		ballot := change.Ballot{Reseed: true, Changes: []change.Change{{Kind: change.SetSize, Size: "jury_size", Number: 5}}}
		outcome, err := w.Count(change.Bundle([]change.Ballot{w.Sign(w.Authorities[0], ballot)}))
		if authoritytest.Check(t, err); outcome.Draft.Sizes.JurySize != want {
			t.Errorf("among %d the jury has %d", peers, outcome.Draft.Sizes.JurySize)
		}
	}
}

func TestNoKeyIsReplacedOfflineWhereClaimsAreSampled(t *testing.T) {
	for rate, allowed := range map[int]bool{roster.Million: true, 990_000: false} {
		w := rulestest.New(34, func(s *roster.Sizes) { s.RatePPM, s.PopularPPM = rate, 250_000 })
		d, next := w.Roster.Next(5), authoritytest.Card("next")
		authoritytest.Check(t, d.Rekey(1, next.Key, next.VoteKey))
		chain := rulestest.Must(roster.NewChain(w.Genesis, w.Version.Network, w.Roster))
		if err := change.ReviewOffline(chain, rulestest.Must(change.FinishOffline(w.Roster, d)), 1); (err == nil) != allowed {
			t.Errorf("at a rate of %d: %v", rate, err)
		}
	}
}

func TestAVersionWritesOffThoseWhomNobodyCanWaitFor(t *testing.T) {
	w := authoritytest.New(t, 1, 10)
	for name, tc := range map[string]struct {
		kind      change.Kind
		peers     int
		writesOff bool
	}{"a drop": {change.Drop, 1, true}, "an expulsion": {change.Expel, 1, true}, "four leave": {change.Leave, 4, false}, "half leave": {change.Leave, 5, true}} {
		var ballot change.Ballot
		for _, m := range w.Roster.Members()[:tc.peers] {
			c := change.Change{Kind: tc.kind, Key: m.Key}
			if tc.kind == change.Drop {
				c.Address = m.Address
			}
			ballot.Changes = append(ballot.Changes, c)
		}
		outcome, err := w.Count(change.Bundle([]change.Ballot{w.Sign(w.Authorities[0], ballot)}))
		authoritytest.Check(t, err)
		sent, err := w.Roster.Apply(outcome.Draft.Difference(w.Roster))
		authoritytest.Check(t, err)
		if sent.Len() != 10-tc.peers || sent.WritesOff != tc.writesOff || sent.Next(99).WritesOff {
			t.Errorf("%s: %d peers are left, and it writes off: %v", name, sent.Len(), sent.WritesOff)
		}
	}
}
