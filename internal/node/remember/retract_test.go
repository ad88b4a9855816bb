package remember

import (
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/core/list"
)

// Item 0 was truly listed an hour ago, and item 2 just now. Expelled members list items 0 and 1, and that expires before the node learns of their going.
func TestWhatExpelledMembersListedIsForgottenAndNothingElse(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		eitherWay(t, func(t *testing.T, then func(*absence)) {
			a, at := newAbsence(t), time.Now()
			others := a.member(9, DefaultBudgetBytes)
			a.add(others, 0, 1, a.began)
			a.add(others, 2, 3, at)
			s, stop := a.start()
			expelled, truePast := func(uint64) time.Time { return at }, a.past.Load()
			s.Vet(1, expelled)
			time.Sleep(time.Second)
			a.list.Add(list.Entry{Item: item(0), Count: 4, CountedIn: 61}, list.Entry{Item: item(1), Count: 4, CountedIn: 61})
			a.add(s, 0, 2, at)
			a.past.Store(truePast)
			time.Sleep(5 * time.Minute)
			if a.list.Expire(63); restarts {
				stop()
				s, stop = a.start()
			}
			then(a)
			if s.Vet(2, expelled); known(s, 0, 2, at) != 0 || cleared(s, 2) {
				t.Error("it still gives the forgeries, or denies the true listing")
			}
			time.Sleep(5 * time.Second)
			stop()
			if s = a.run(time.Second); known(s, 0, 1, a.began) != 1 || !cleared(s, 1) || known(s, 2, 3, at) != 1 {
				t.Error("after a restart it has a forgery, or lacks a true listing")
			}
		})
	}
}

func TestATrueListingThatNoHeadCoversYetOutlastsARetraction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, at := newAbsence(t), time.Now()
		others := a.member(9, DefaultBudgetBytes)
		a.add(others, 0, 1, a.began)
		s, stop := a.start()
		defer stop()
		expelled := func(uint64) time.Time { return at }
		s.Vet(1, expelled)
		a.list.Add(list.Entry{Item: item(1), Count: 4, CountedIn: 61})
		time.Sleep(2 * time.Second)
		s.Vet(2, expelled)
		time.Sleep(5 * time.Second)
		a.add(others, 1, 2, at)
		if a.list.Expire(63); cleared(s, 1) || !cleared(s, 2) {
			t.Error("it denies the listing as that lapses, or doubts other mail")
		}
		if time.Sleep(time.Minute); known(s, 1, 2, at) != 1 {
			t.Error("it has forgotten the listing")
		}
	})
}
