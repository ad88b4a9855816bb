package remember

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/core/list"
)

// neverAway has a member say that it is whole.
func (a *absence) neverAway(member *Store) *Store {
	member.lacksFrom = a.epochAt(time.Now().Add(MaxAge))
	net := a.network()
	net.Current = func() (uint64, bool) { return a.epochAt(time.Now()), true }
	member.FetchMissed(net)
	return member
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Its operator takes the word, and wipes all others. Then it loses its power.
func TestAStoreIsWholeOnlyOnceAllThatItFetchedIsOnDisk(t *testing.T) {
	const listings = 100_000
	eitherWay(t, func(t *testing.T, then func(*absence)) {
		a := newAbsence(t)
		a.add(a.member(9, DefaultBudgetBytes), 0, listings, a.began)
		then(a)
		s, stop := a.start()
		defer stop()
		for began := time.Now(); s.Whole(time.Now()) != nil; time.Sleep(lookEvery) {
			if time.Since(began) > time.Minute {
				t.Fatal(s.Whole(time.Now()))
			}
		}
		synctest.Wait()
		if got := known(open(t, a.dir, DefaultBudgetBytes), 0, listings, a.began); got != listings {
			t.Errorf("its disk has %d of %d", got, listings)
		}
	})
}

func TestTheLogIsKeptUntilItsListingsAreOnDisk(t *testing.T) {
	for name, listings := range map[string]int{"one": 1, "more than fit in memory": maxPending + 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := newAbsence(t)
				a.member(9, DefaultBudgetBytes)
				a.dir = filepath.Join(a.dir, "blocked")
				must(t, os.WriteFile(a.dir, nil, 0o600))
				s, stop := a.start()
				defer stop()
				for i := range listings {
					a.list.Add(list.Entry{Item: item(i), Count: 4, CountedIn: 60})
				}
				if s.Save(t.Context()) || !errors.Is(s.Whole(time.Now()), ErrUnsaved) {
					t.Fatalf("the log may go, or the operator is told only this: %v", s.Whole(time.Now()))
				}
				must(t, os.Remove(a.dir))
				saved, has := s.Save(t.Context()), known(s, 0, listings, a.startOf(60))
				if saved != (has == listings) || has != min(listings, maxPending) || !saved && cleared(s, -1) {
					t.Errorf("with room, it has %d of %d, and the log may go: %v", has, listings, saved)
				}
			})
		})
	}
}

// A slow backup has a file of notes from before an item was listed, or listed again, and the rest from long after.
func TestAnOldCopyOfAFileIsFetchedAgain(t *testing.T) {
	for _, i := range []int{9, 10} {
		synctest.Test(t, func(t *testing.T) {
			a := newAbsence(t)
			others := a.member(9, DefaultBudgetBytes)
			a.add(others, 0, 10, a.began)
			a.run(time.Minute)
			old, err := os.ReadFile(pathOf(a.dir, 1))
			must(t, err)
			at := time.Now()
			a.add(others, i, i+1, at)
			time.Sleep(10 * time.Minute)
			a.run(10 * time.Minute)
			must(t, os.WriteFile(pathOf(a.dir, 1), old, 0o600))
			if known(a.run(time.Minute), i, i+1, at) != 1 {
				t.Errorf("it lacks the listing of item %d", i)
			}
		})
	}
}

// Of seven members, two have a listing from before an outage. The others have lost it, and ask each other too.
func TestMembersThatHaveForgottenDoNotOutvoteThoseThatRemember(t *testing.T) {
	for name, remember := range map[string]func(*absence, *Store){
		"a summary":    func(a *absence, member *Store) { a.add(member, 0, 1, a.began) },
		"a loose note": func(a *absence, member *Store) { a.saw(member, 0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := newAbsence(t)
				remember(a, a.onHead(a.member(2, DefaultBudgetBytes)))
				a.stale.Store(true)
				var restored []*Store
				for i := range 5 {
					a.dir = t.TempDir()
					a.outage()
					s, stop := a.start()
					defer stop()
					if restored = append(restored, s); i > 0 {
						a.members = append(a.members, func(_ context.Context, query []byte) ([]byte, error) { return s.Page(query) })
					}
				}
				a.stale.Store(false)
				time.Sleep(5 * time.Minute)
				for _, s := range restored {
					if cleared(s, 0) || !cleared(s, 1) {
						t.Errorf("cleared: the listed mail %v, other mail %v", cleared(s, 0), cleared(s, 1))
					}
				}
			})
		})
	}
}

// The head leads to a summary that nobody within reach has, and one member is down.
func TestASummaryIsGivenUpOnlyOnTheWordOfWholeMembers(t *testing.T) {
	for whole, givenUp := range map[int]bool{3: false, 4: true} {
		synctest.Test(t, func(t *testing.T) {
			a := newAbsence(t)
			absent := a.member(1, DefaultBudgetBytes)
			a.down(0, 1, false, time.Now().Add(time.Hour))
			present := []*Store{a.neverAway(a.member(whole, DefaultBudgetBytes)), a.member(8-whole, DefaultBudgetBytes)}
			for i, keepers := range [][]*Store{present, {absent}, present} {
				for _, s := range keepers {
					a.add(s, i, i+1, a.startOf(uint64(1+min(i, 1))))
				}
			}
			s, stop := a.start()
			defer stop()
			if time.Sleep(time.Minute); cleared(s, -1) != givenUp || (s.Whole(time.Now()) == nil) != givenUp {
				t.Errorf("with %d whole, mail gets an answer: %v (%v)", whole, cleared(s, -1), s.Whole(time.Now()))
			}
			if known(s, 0, 1, a.began) != 1 {
				t.Errorf("with %d whole, it lacks an older listing that all have", whole)
			}
		})
	}
}

// Four members have the listing, and are down. Two have missed it too, and three say falsely that they are whole.
func TestLiarsCannotVouchForWhatOnlyAbsentMembersRemember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		a.saw(a.onHead(a.member(4, DefaultBudgetBytes)), 0, 1)
		a.down(0, 4, false, time.Now().Add(time.Hour))
		a.onHead(a.member(2, DefaultBudgetBytes))
		a.members = append(a.members, slices.Repeat([]Ask{func(context.Context, []byte) ([]byte, error) { return []byte{isWhole}, nil }}, 3)...)
		s, stop := a.start()
		defer stop()
		if time.Sleep(5 * time.Minute); cleared(s, 0) {
			t.Error("mail is told that there was no such listing")
		}
	})
}
