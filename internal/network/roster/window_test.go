package roster_test

import (
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestAVersionNamesJustTheKeysThatHaveLeft(t *testing.T) {
	first := rulestest.New(8, func(s *roster.Sizes) { s.Window.Seconds = 3600 })
	second := first.Next(10, func(d *roster.Draft) { d.LeaveAll(map[roster.ID]bool{2: true}) })
	third := second.Next(20, func(d *roster.Draft) { _ = d.Rekey(3, sig.PublicKey{1}, sig.VoteKey{1}) })
	want := []roster.FormerKey{{ID: 2, Key: first.Key(2).Public(), Until: 10}, {ID: 3, Key: first.Key(3).Public()}}
	travelled := rulestest.Must(second.Roster.Apply(third.Roster.Difference(second.Roster)))
	if !slices.Equal(travelled.Former, want) || travelled.Digest() != third.Roster.Digest() {
		t.Fatalf("the former keys are %v, want %v", travelled.Former, want)
	}
	planted := third.Roster.Amend()
	planted.Former = append(want, roster.FormerKey{ID: 4, Key: sig.PublicKey{2}})
	chain := rulestest.Must(roster.NewChain(first.Genesis, first.Network, first.Roster, second.Roster))
	if err := chain.Review(rulestest.Must(planted.Roster()), 11); err == nil || !strings.Contains(err.Error(), "former keys") {
		t.Errorf("a key that nobody ever had gives %v", err)
	}
	if err := chain.Add(travelled); err != nil {
		t.Error(err)
	}
}
