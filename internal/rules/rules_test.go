package rules_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

var networks = []*rulestest.Network{rulestest.New(5), rulestest.New(16), rulestest.New(60), small, sampled}

func TestAnItemsCommitteesAreAllDifferent(t *testing.T) {
	for _, n := range networks {
		for i := range 200 {
			a := n.Assign(rulestest.Item(i))
			if a.Choices() != min(1+rules.Fallbacks, n.Layout.Committees()) || a.Committee(0) != a.Home {
				t.Fatalf("among %d committees: %+v", n.Layout.Committees(), a)
			}
			for choice := range a.Choices() {
				c := a.Committee(choice)
				if back, ok := a.Choice(c); !ok || back != choice || c >= n.Layout.Committees() {
					t.Fatalf("%+v: choice %d is committee %d, which is choice %d", a, choice, c, back)
				}
			}
		}
	}
}

func TestItemsAreSpreadEvenlyAndAnewInEachVersion(t *testing.T) {
	const each = 400
	homes, juries := make([]int, sampled.Layout.Committees()), make([]int, sampled.Roster.Sizes.Juries)
	next, stayed := sampled.Next(5, func(d *roster.Draft) { d.Sizes = sampled.Roster.Sizes }), 0
	for i := range each * len(homes) {
		a := sampled.Assign(rulestest.Item(i))
		homes[a.Home]++
		juries[a.Jury]++
		if next.Assign(rulestest.Item(i)).Home == a.Home {
			stayed++
		}
	}
	for _, loads := range [][]int{homes, juries, {each, stayed}} {
		if slices.Max(loads) > slices.Min(loads)*3/2 {
			t.Errorf("uneven: %v", loads)
		}
	}
}

func TestJuriesAreWholeCommitteesAndShareNobody(t *testing.T) {
	tight := rulestest.New(60, func(s *roster.Sizes) { s.CommitteeSize, s.Juries, s.JurySize = 15, 2, 30 })
	for _, n := range append(networks, tight) {
		for epoch := range uint64(20) {
			seated := map[roster.ID]bool{}
			for i, j := range n.Juries(epoch) {
				members := 0
				for _, c := range j.Committees {
					members += n.Layout.Size(c)
				}
				if j.Index != i || j.Period != n.Period(epoch) || len(j.Jurors) != members || members < n.Roster.Sizes.JurySize {
					t.Fatalf("among %d peers, jury %d of epoch %d has %d jurors: %v", n.Roster.Len(), i, epoch, len(j.Jurors), j.Committees)
				}
				for rank, id := range j.Jurors {
					place, _ := n.Layout.Place(id)
					if got, _ := j.Rank(id); got != rank || seated[id] || !slices.Contains(j.Committees, place.Committee) {
						t.Fatalf("among %d peers, in epoch %d, peer %d is wrongly seated", n.Roster.Len(), epoch, id)
					}
					seated[id] = true
				}
			}
		}
	}
}

func TestNoRosterLeavesItsLastJuryEmpty(t *testing.T) {
	sizes := roster.DefaultSizes(60, 0, 0)
	sizes.CommitteeSize, sizes.Juries, sizes.JurySize = 15, 3, 20
	if sizes.Validate(60) == nil {
		t.Error("four committees are taken for three juries that need two each")
	}
}

func TestEachEpochDrawsItsOwnRanks(t *testing.T) {
	n, led := rulestest.New(7), map[roster.ID]bool{}
	for epoch := range uint64(100) {
		led[n.Juries(epoch)[0].Jurors[0]] = true
	}
	if len(led) != 7 {
		t.Errorf("only %v were ever first", led)
	}
}
