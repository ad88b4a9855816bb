package change_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/roster"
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
		if decided, err := w.Adopt(tc.proposal); err != nil || decided.Draft.ListDigest() != tc.draft.ListDigest() {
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
