package remember

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func TestAFetchedListingHasItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		a.add(a.member(9, DefaultBudgetBytes), 0, 2, a.began)
		s, stop := a.start()
		defer stop()
		time.Sleep(time.Minute)
		if names, _, _, err := s.Names(0); err != nil || !slices.Equal(names, []evidence.Item{item(0), item(1)}) {
			t.Errorf("it has the names %v, %v", names, err)
		}
	})
}

func TestTheSummariesOfEarlierReleasesAreFetchedAndProveTheirNotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		others := a.member(9, DefaultBudgetBytes)
		old := rules.SummaryOf(rules.Proposal{Time: a.began, Entries: []rules.Entry{{Item: item(0), Count: 4, CountedIn: 1}}}, rules.Bars{}).Unnamed()
		past, made := rules.Sum(*a.past.Load(), []rules.Ref{old.Ref()}, a.began)
		a.past.Store(&past)
		others.Summed(a.head(), append(made, old))
		a.add(others, 1, 2, a.began)
		s := a.run(time.Minute)
		if _, proved := s.Prove(item(0), 1, a.began, a.head()); !proved || known(s, 0, 2, a.began) != 2 {
			t.Errorf("it has %d of 2 listings, and can prove the old one: %v", known(s, 0, 2, a.began), proved)
		}
	})
}
