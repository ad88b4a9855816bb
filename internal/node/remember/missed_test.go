package remember

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/knownbug"
)

// absence is a node among nine other members, of which three can lie. Epochs last a minute, and the clock is synctest's.
type absence struct {
	*testing.T
	dir     string
	began   time.Time
	members []Ask
	list    *list.List
	stale   atomic.Bool
	queries atomic.Int64
}

func newAbsence(t *testing.T) *absence {
	return &absence{T: t, dir: t.TempDir(), list: list.New(), began: time.Now().Add(-time.Hour)}
}

func (a *absence) startOf(epoch uint64) time.Time {
	return a.began.Add(time.Duration(epoch-1) * time.Minute)
}

// member returns the store of so many more.
func (a *absence) member(count, budget int) *Store {
	s := open(a, a.TempDir(), budget)
	for range count {
		a.members = append(a.members, func(_ context.Context, query []byte) ([]byte, error) {
			a.queries.Add(1)
			return s.Page(query)
		})
	}
	return s
}

func (a *absence) network() Network {
	return Network{
		Current: func() (uint64, bool) { return uint64(time.Since(a.began)/time.Minute) + 1, !a.stale.Load() },
		Draw:    func() ([]Ask, int) { return a.members, len(a.members) + 1 },
		StartOf: a.startOf,
	}
}

func (a *absence) start() (s *Store, stop func()) {
	ctx, cancel := context.WithCancel(a.Context())
	s = New(a.dir, DefaultBudgetBytes)
	follow := s.Follow(a.list, a.stale.Load, a.startOf, slog.New(slog.DiscardHandler))
	fetch := s.FetchMissed(a.network())
	var running sync.WaitGroup
	running.Go(func() { follow(ctx) })
	running.Go(func() { fetch(ctx) })
	return s, func() { cancel(); running.Wait() }
}

// run has the node run for a time, and returns its store as the next start finds it.
func (a *absence) run(d time.Duration) *Store {
	_, stop := a.start()
	time.Sleep(d)
	stop()
	s := open(a, a.dir, DefaultBudgetBytes)
	s.FetchMissed(a.network())
	return s
}

// known returns how many of some items a store has, of that time.
func known(s *Store, from, to int, at time.Time) (n int) {
	for i := from; i < to; i++ {
		if age, ok, _ := s.Search(item(i), time.Now()); ok && time.Now().Add(-age).Equal(at) {
			n++
		}
	}
	return n
}

func TestLiarsNeitherPlantNorHideAMissedListing(t *testing.T) {
	page := func(last uint64, notes ...note) []byte {
		b := binary.BigEndian.AppendUint64(nil, last)
		for _, n := range notes {
			b = n.appendTo(b)
		}
		return b
	}
	const late = math.MaxUint32
	for name, lie := range map[string]Ask{
		"plant": func(context.Context, []byte) ([]byte, error) {
			return page(math.MaxUint64, sortedNotes(map[uint64]uint32{hashOf(item(-1)): late, hashOf(item(0)): late})...), nil
		},
		"repeat": func(context.Context, []byte) ([]byte, error) {
			return page(math.MaxUint64, slices.Repeat([]note{{hashOf(item(-1)), late}}, 9)...), nil
		},
		"crawl": func(_ context.Context, query []byte) ([]byte, error) { return page(noteOf(query).hash), nil },
		"hang": func(ctx context.Context, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := newAbsence(t)
				add(t, a.member(6, DefaultBudgetBytes), 0, 10, a.began)
				a.members = append(a.members, lie, lie, lie)
				s := a.run(time.Minute)
				if _, planted, _ := s.Search(item(-1), time.Now()); planted || known(s, 0, 10, a.began) != 10 {
					t.Errorf("it has %d of 10 listings with their true times; and one that never was: %v", known(s, 0, 10, a.began), planted)
				}
			})
		})
	}
}

// The members' files differ, and so do the ends of their pages. Just enough of them have the notes.
func TestManyPagesAreFetchedWhole(t *testing.T) {
	const listings = maxPending + 1000
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		for _, s := range []*Store{a.member(2, DefaultBudgetBytes), a.member(2, 4<<20)} {
			for from := 0; from < listings; from += listings / 8 {
				add(t, s, from, from+listings/8, a.began)
			}
		}
		a.member(5, DefaultBudgetBytes)
		notes := 0
		for _, g := range a.run(5 * time.Minute).generations {
			notes += g.notes
		}
		if notes != listings {
			t.Errorf("it has %d of %d", notes, listings)
		}
	})
}

func TestOnlyWhatMayHaveBeenMissedIsAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		others := a.member(9, DefaultBudgetBytes)
		a.run(10 * time.Minute)
		time.Sleep(30 * time.Second)
		if a.run(10 * time.Minute); a.queries.Load() != 9 {
			t.Errorf("it started late, and then restarted once; that took %d queries of 9 members", a.queries.Load())
		}
		at := time.Now()
		add(t, others, 0, 1, at)
		add(t, others, 1, 2, a.began) // It has asked for those days already.
		time.AfterFunc(10*time.Second, func() { a.stale.Store(true) })
		time.AfterFunc(5*time.Minute, func() { a.stale.Store(false) })
		if s := a.run(6 * time.Minute); known(s, 0, 1, at) != 1 || known(s, 1, 2, a.began) != 0 {
			t.Error("after a cut it should fetch what was listed meanwhile, and only that")
		}
	})
}

// outOfReach has a listing at nine members, of which six do not answer until mend is called.
func outOfReach(t *testing.T) (a *absence, mend func()) {
	a = newAbsence(t)
	add(t, a.member(9, DefaultBudgetBytes), 0, 1, a.began)
	all := slices.Clone(a.members)
	for i := range 6 {
		a.members[i] = func(context.Context, []byte) ([]byte, error) { return nil, errors.New("down") }
	}
	return a, func() { a.members = all }
}

func TestWhatWasMissedIsStillAskedForAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, mend := outOfReach(t)
		a.run(10 * time.Minute)
		if mend(); known(a.run(time.Minute), 0, 1, a.began) != 1 {
			t.Error("it has given the listing up")
		}
	})
}

// Three members have the listing, three lack it too, and three that have it are out of reach for a time.
func TestAFetchGoesOnWhileTheUnheardCouldDecideAListing(t *testing.T) {
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := newAbsence(t)
				add(t, a.member(6, DefaultBudgetBytes), 0, 1, a.began)
				a.member(3, DefaultBudgetBytes)
				back := time.Now().Add(20 * time.Second)
				for i, ask := range a.members[:3] {
					a.members[i] = func(ctx context.Context, query []byte) ([]byte, error) {
						if time.Now().Before(back) {
							return nil, errors.New("down")
						}
						return ask(ctx, query)
					}
				}
				if restart {
					a.run(19 * time.Second)
				}
				if known(a.run(time.Minute), 0, 1, a.began) != 1 {
					t.Error("it has given the listing up")
				}
			})
		})
	}
}

// Each of the liars' pages is empty, covers one part, and comes just in time.
func TestSlowLiarsDoNotStretchAFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		add(t, a.member(6, DefaultBudgetBytes), 0, 20, a.began)
		var stillAsked atomic.Bool
		late := time.Now().Add(3 * patience)
		drip := func(ctx context.Context, query []byte) ([]byte, error) {
			if sleep(ctx, patience-2*time.Second); time.Now().After(late) {
				stillAsked.Store(true)
			}
			return binary.BigEndian.AppendUint64(nil, noteOf(query).hash|(partWidth-1)), ctx.Err()
		}
		a.members = append(a.members, drip, drip, drip)
		if got := known(a.run(time.Minute), 0, 20, a.began); got != 20 || stillAsked.Load() {
			t.Errorf("it has %d of 20; it was still waiting for the liars: %v", got, stillAsked.Load())
		}
	})
}

// The liars answer at once, with as much junk for each part as may wait, or with an empty page.
func TestFastLiarsDoNotStretchAFetch(t *testing.T) {
	for name, notes := range map[string]uint64{"junk": pageNotes, "empty": 0} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := newAbsence(t)
				add(t, a.member(6, DefaultBudgetBytes), 0, 20, a.began)
				lie := func(_ context.Context, query []byte) ([]byte, error) {
					from, width := noteOf(query).hash, uint64(partWidth/8)
					if notes > 0 {
						width = partWidth / 2
					}
					page := binary.BigEndian.AppendUint64(nil, from|(width-1))
					for i := range notes {
						page = note{from + i, math.MaxUint32}.appendTo(page)
					}
					return page, nil
				}
				a.members = append(a.members, lie, lie, lie)
				s, stop := a.start()
				defer stop()
				if time.Sleep(time.Minute); known(s, 0, 20, a.began) != 20 {
					t.Errorf("it has %d of 20", known(s, 0, 20, a.began))
				}
			})
		})
	}
}

// A node serves guests and its ports a little longer than it follows its list.
func TestAStoreThatIsNotOpenDeniesNothing(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, DefaultBudgetBytes)
	add(t, s, 0, 1, time.Now())
	if s.Close(); denies(s, 0) {
		t.Error("once closed, it is sure that there was no such listing")
	}
	for when, s := range map[string]*Store{"once closed": s, "before it is loaded": New(dir, DefaultBudgetBytes)} {
		if page, err := s.Page(query(0, 0)); err == nil {
			t.Errorf("%s, it gives the page %x", when, page)
		}
	}
}

// The members have fetched those listings themselves, a moment ago.
func TestNotesAreGivenBeforeTheyAreOnDisk(t *testing.T) {
	const listings = 2*pageNotes + 1
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		others := a.member(9, DefaultBudgetBytes)
		for i := range listings {
			others.Note(item(i), a.began)
		}
		if got := known(a.run(time.Minute), 0, listings, a.began); got != listings {
			t.Errorf("it has %d of %d", got, listings)
		}
	})
}

// fetched has a node that has fetched ten listings, and returns their file.
func fetched(t *testing.T) (a *absence, path string) {
	a = newAbsence(t)
	add(t, a.member(9, DefaultBudgetBytes), 0, 10, a.began)
	a.run(10 * time.Minute)
	return a, pathOf(a.dir, 1)
}

func TestADamagedFileIsFetchedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, path := fetched(t)
		if err := os.Truncate(path, 5*noteBytes); err != nil {
			t.Fatal(err)
		}
		t.Log(New(a.dir, DefaultBudgetBytes).Load()) // This start deletes the file, and crashes.
		if got := known(a.run(time.Minute), 0, 10, a.began); got != 10 {
			t.Errorf("it has %d of 10", got)
		}
	})
}

func TestAnUnreadableFileIsNotDeniedAndIsFetchedAgainOnceDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, path := fetched(t)
		if err := errors.Join(os.Remove(path), os.Symlink(path, path)); err != nil {
			t.Fatal(err)
		}
		s := New(a.dir, DefaultBudgetBytes)
		t.Log(s.Load(), s.Flush())
		if page, err := s.Page(query(0, 0)); err == nil {
			t.Errorf("it gives the page %x", page)
		}
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
		if got := known(a.run(time.Minute), 0, 10, a.began); got != 10 {
			t.Errorf("it has %d of 10", got)
		}
	})
}

func TestADeletedFileIsFetchedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, path := fetched(t)
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
		s := New(a.dir, DefaultBudgetBytes) // This start makes a file of the same name, and crashes.
		defer s.Close()
		t.Log(s.Load())
		add(t, s, 10, 11, a.began)
		if got := known(a.run(time.Minute), 0, 10, a.began); got != 10 {
			t.Errorf("it has %d of 10", got)
		}
	})
}

func TestAFileThatGoesBadInUseStopsNoFlushAndIsFetchedAgainOnceDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, path := fetched(t)
		s, stop := a.start()
		defer stop()
		time.Sleep(pollEvery / 2)
		synctest.Wait()
		// Reads of the open file fail from now on, and it cannot be opened again.
		bad, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err = errors.Join(err, unix.Dup2(int(bad.Fd()), int(s.generations[0].file.Fd())), bad.Close(), os.Remove(path), os.Symlink(path, path)); err != nil {
			t.Fatal(err)
		}
		s.Note(item(10), a.began)
		time.Sleep(3 * time.Minute)
		if _, err := os.Stat(pathOf(a.dir, 2)); err != nil || cleared(s, 0) {
			t.Errorf("the new note's file: %v; it denies an old listing: %v", err, cleared(s, 0))
		}
		if _, _, whole := s.Search(item(0), time.Now().Add(MaxAge)); !whole {
			t.Error("the file is too old to matter, and still leaves lookups in doubt")
		}
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(3 * time.Minute); known(s, 0, 11, a.began) != 11 || !denies(s, -1) {
			t.Errorf("it has %d of 11", known(s, 0, 11, a.began))
		}
	})
}

func TestMakingRoomIsNoReasonToFetch(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, smallBudget)
	s.lacksFrom = 7
	for from := 0; from < 2*shares*900; from += 900 {
		add(t, s, from, from+900, noon)
	}
	if err := s.makeRoom(); err != nil { // A crash follows.
		t.Fatal(err)
	}
	if again := open(t, dir, smallBudget); again.lacksFrom != 7 || again.gaps.lost {
		t.Errorf("it would fetch from epoch %d", again.lacksFrom)
	}
}

func TestAListingThatHasYetToBeFetchedIsNotDenied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := outOfReach(t)
		if _, ok, whole := a.run(time.Minute).Search(item(0), time.Now()); !ok && whole {
			t.Error("it is sure that there was no such listing")
		}
	})
}

// denies says whether a store is sure that an item was never listed.
func denies(s *Store, i int) bool {
	lacks := s.Lacks(item(i), time.Now())
	_, ok, whole := s.Search(item(i), time.Now())
	return !ok && whole && !lacks
}

func TestANodeDoubtsItsMemoryFromItsReturnUntilItHasFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		others := a.member(9, DefaultBudgetBytes)
		add(t, others, 0, 1, a.began)
		s, stop := a.start()
		defer stop()
		for missed, what := range []string{"a late start", "a cut"} {
			if denies(s, missed) {
				t.Errorf("right after %s it denies a listing", what)
			}
			time.Sleep(time.Second)
			for range 600 {
				if time.Sleep(time.Second); denies(s, missed) || !denies(s, -1) {
					t.Fatalf("after %s it denies a listing: %v; and what never was one: %v", what, denies(s, missed), denies(s, -1))
				}
			}
			a.stale.Store(true)
			add(t, others, missed+1, missed+2, time.Now())
			time.Sleep(5 * time.Minute)
			a.stale.Store(false)
		}
	})
}

// The node is current, but doubts its list, while an entry that others have expires. Then the doubt ends, or it gives way to another.
func TestAListingThatExpiredWhileTheListWasInDoubtIsFetched(t *testing.T) {
	for name, story := range map[string]struct {
		next    string
		restart bool
	}{"it ends": {}, "another follows": {next: "a jury is not at work"}, "a restart ends it": {restart: true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := newAbsence(t)
				others := a.member(9, DefaultBudgetBytes)
				s, stop := a.start()
				defer func() { stop() }()
				time.Sleep(time.Minute)
				at, asked := time.Now(), a.queries.Load()
				add(t, others, 0, 1, at)
				a.list.SetDoubt(list.Doubt{Why: "some peers are not back from an outage"})
				if time.Sleep(10 * time.Minute); a.queries.Load() != asked || !denies(s, -1) {
					t.Error("a doubt of a part of the list must not keep it fetching, or all its memory in doubt")
				}
				if story.restart {
					stop()
					s, stop = a.start()
				}
				if a.list.SetDoubt(list.Doubt{Why: story.next}); denies(s, 0) {
					t.Error("as the doubt ends, it denies the listing")
				}
				if time.Sleep(time.Second); known(s, 0, 1, at) != 1 || !denies(s, -1) {
					t.Errorf("in the end it denies the listing: %v; and what never was one: %v", denies(s, 0), denies(s, -1))
				}
			})
		})
	}
}

// Three members have one listing, three lack it, and three stay out of reach.
func TestOnlyWhatTheUnheardCouldDecideStaysInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := outOfReach(t)
		a.members = a.members[3:]
		a.member(3, DefaultBudgetBytes)
		s, stop := a.start()
		defer stop()
		if time.Sleep(time.Minute); denies(s, 0) || !denies(s, -1) {
			t.Errorf("it denies the listing: %v; and what never was one: %v", denies(s, 0), denies(s, -1))
		}
		if s.Lacks(item(0), time.Now().Add(MaxAge)) {
			t.Error("the doubt outlasts all that the node could have missed")
		}
	})
}

// One member is down. Three lie, each with a made-up note in every part, so that no part is ever decided.
func TestLiarsKeepUnlistedMailStaleOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		a.member(5, DefaultBudgetBytes)
		lie := func(context.Context, []byte) ([]byte, error) {
			page := binary.BigEndian.AppendUint64(nil, math.MaxUint64)
			for part := range uint64(parts) {
				page = note{part * partWidth, math.MaxUint32}.appendTo(page)
			}
			return page, nil
		}
		a.members = append(a.members, lie, lie, lie, func(context.Context, []byte) ([]byte, error) { return nil, errors.New("down") })
		s, stop := a.start()
		defer stop()
		time.Sleep(maxDoubt)
		for range 100 {
			time.Sleep(3 * time.Second)
			if _, _, whole := s.Search(item(0), time.Now()); !whole || !s.Lacks(item(0), time.Now()) {
				t.Fatalf("mail gets an answer: %v; a lookup admits the doubt: %v", whole, s.Lacks(item(0), time.Now()))
			}
		}
	})
}

// Four members have the listing, and are down for ten minutes. The other five lack it.
func TestAnUndecidedFetchEndsSoonAfterTheUnheardAreBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		add(t, a.member(4, DefaultBudgetBytes), 0, 1, a.began)
		back := time.Now().Add(10 * time.Minute)
		for i, ask := range a.members {
			a.members[i] = func(ctx context.Context, query []byte) ([]byte, error) {
				if time.Now().Before(back) {
					return nil, errors.New("down")
				}
				return ask(ctx, query)
			}
		}
		a.member(5, DefaultBudgetBytes)
		s, stop := a.start()
		defer stop()
		if time.Sleep(time.Until(back) + 2*quickRetry); known(s, 0, 1, a.began) != 1 || !denies(s, -1) {
			t.Error("it has yet to ask again")
		}
	})
}

// cleared says whether mail is told that an item was never listed.
func cleared(s *Store, i int) bool {
	_, ok, whole := s.Search(item(i), time.Now())
	return !ok && whole
}

// down has some members refuse, or hang, until a time.
func (a *absence) down(from, to int, hang bool, back time.Time) {
	for i := from; i < to; i++ {
		ask := a.members[i]
		a.members[i] = func(ctx context.Context, query []byte) ([]byte, error) {
			if !time.Now().Before(back) {
				return ask(ctx, query)
			}
			if hang {
				<-ctx.Done()
			}
			return nil, errors.New("down")
		}
	}
}

// The first members have the listing, and some of those are out of reach for twenty minutes.
func TestMailIsNotClearedWhileALongFetchMayYetBringItsListing(t *testing.T) {
	for name, story := range map[string]struct {
		have, down int
		hang       bool
		// rest says that other mail is answered meanwhile.
		rest bool
	}{
		"most refuse":             {have: 9, down: 6},
		"most hang":               {have: 9, down: 6, hang: true},
		"all that have it refuse": {have: 5, down: 5},
		"only one has given it":   {have: 5, down: 4, rest: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, back := newAbsence(t), time.Now().Add(20*time.Minute)
				add(t, a.member(story.have, DefaultBudgetBytes), 0, 1, a.began)
				a.member(9-story.have, DefaultBudgetBytes)
				a.down(0, story.down, story.hang, back)
				s, stop := a.start()
				defer stop()
				for time.Sleep(time.Minute); time.Now().Before(back); time.Sleep(7 * time.Second) {
					if cleared(s, 0) || cleared(s, -1) != story.rest {
						t.Fatalf("mail is told that there was no such listing: %v; other mail is answered: %v", cleared(s, 0), cleared(s, -1))
					}
				}
				if time.Sleep(2 * patience); known(s, 0, 1, a.began) != 1 || !cleared(s, -1) {
					t.Error("they are back, and it has yet to ask again")
				}
			})
		})
	}
}

// All answer, but the notes take minutes to come.
func TestMailIsNotClearedWhileABusyNetworksListingsAreFetched(t *testing.T) {
	const listings, sample = 120_000, 200
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		add(t, a.member(9, DefaultBudgetBytes), 0, listings, a.began)
		s, stop := a.start()
		defer stop()
		time.Sleep(time.Minute)
		denied, answered := 0, 0
		for i := range sample {
			if cleared(s, i) {
				denied++
			}
			if cleared(s, -1-i) {
				answered++
			}
		}
		if have := known(s, 0, sample, a.began); denied > 0 || have == sample || answered < sample/4 {
			t.Errorf("of %d listings it has %d, and denies %d; it answers %d other letters", sample, have, denied, answered)
		}
	})
}

// Five members each fail one query in four, and so drop out of a fetch before it has come halfway.
func TestALongFetchIsHeardToItsEndUnderChurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		add(t, a.member(9, DefaultBudgetBytes), 0, 120_000, a.began)
		for i, ask := range a.members[:5] {
			queries := 0
			a.members[i] = func(ctx context.Context, query []byte) ([]byte, error) {
				if queries++; queries%4 == 0 {
					return nil, errors.New("down")
				}
				return ask(ctx, query)
			}
		}
		s, stop := a.start()
		defer stop()
		time.Sleep(5 * time.Minute)
		for i := range 100 {
			if !cleared(s, -1-i) {
				t.Fatal("mail gets no answer")
			}
		}
	})
}

// A third of the members hang, and one more is down, for good. That is enough to decide any note.
func TestSilentLiarsKeepUnlistedMailStaleOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, never := newAbsence(t), time.Now().Add(MaxAge)
		a.member(9, DefaultBudgetBytes)
		a.down(0, 3, true, never)
		a.down(3, 4, false, never)
		s, stop := a.start()
		defer stop()
		for _, after := range []string{"a start", "a cut"} {
			time.Sleep(maxDoubt + pollEvery)
			for range 1000 {
				if time.Sleep(3 * time.Second); !cleared(s, 0) {
					t.Fatalf("after %s, mail gets no answer", after)
				}
			}
			a.stale.Store(true)
			time.Sleep(5 * time.Minute)
			a.stale.Store(false)
		}
	})
}

// A third of a full draw lie. Each gives an empty page up to a part of its own, and hangs there, so that their delays add up.
func TestLiarsWhoHangInTurnKeepMailStaleOnlyBriefly(t *testing.T) {
	if knownbug.Open(t, "D91", `mail gets no answer`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		a.member(Witnesses-Witnesses/3, DefaultBudgetBytes)
		for part := range uint64(Witnesses / 3) {
			a.members = append(a.members, func(ctx context.Context, query []byte) ([]byte, error) {
				if noteOf(query).hash > 0 {
					<-ctx.Done()
				}
				return binary.BigEndian.AppendUint64(nil, part*partWidth+(partWidth-1)), ctx.Err()
			})
		}
		s, stop := a.start()
		defer stop()
		began := time.Now()
		for !cleared(s, 0) && time.Since(began) < time.Hour {
			time.Sleep(pollEvery)
		}
		if took := time.Since(began); took > 2*maxDoubt {
			t.Errorf("mail gets no answer for %v", took)
		}
	})
}

// Liars keep a fetch undecided until it allows them an hour, and then spend that. Meanwhile the node is cut off, and returns.
func TestARepeatedFetchDoesNotHoldUpThatOfANewGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, slow := newAbsence(t), time.Now().Add(10*time.Minute)
		a.member(6, DefaultBudgetBytes)
		a.down(0, 1, false, time.Now().Add(MaxAge))
		lie := func(ctx context.Context, query []byte) ([]byte, error) {
			if time.Now().Before(slow) {
				return nil, errors.New("down")
			}
			sleep(ctx, patience-2*time.Second)
			return binary.BigEndian.AppendUint64(nil, noteOf(query).hash|(partWidth-1)), ctx.Err()
		}
		a.members = append(a.members, lie, lie, lie)
		s, stop := a.start()
		defer stop()
		time.Sleep(time.Until(slow))
		a.stale.Store(true)
		time.Sleep(5 * time.Minute)
		a.stale.Store(false)
		if time.Sleep(time.Minute); !cleared(s, 0) {
			t.Error("mail gets no answer")
		}
	})
}

// Four members have the listing, and are down. The node cannot tell this from the silent liars above.
func TestMailIsNotClearedOfWhatOnlyAbsentMembersRemember(t *testing.T) {
	if knownbug.Open(t, "N17", `mail is told that there was no such listing`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		add(t, a.member(4, DefaultBudgetBytes), 0, 1, a.began)
		a.member(5, DefaultBudgetBytes)
		a.down(0, 4, false, time.Now().Add(time.Hour))
		s, stop := a.start()
		defer stop()
		if time.Sleep(time.Minute); cleared(s, 0) {
			t.Error("mail is told that there was no such listing")
		}
	})
}

func TestLiarsAreSeldomEnoughWitnessesToPlantOrHideAListing(t *testing.T) {
	liars := []float64{1} // the odds of each number of them
	for range Witnesses {
		liars = append(liars, 0)
		for i := len(liars) - 1; i > 0; i-- {
			liars[i] = liars[i]*2/3 + liars[i-1]/3
		}
		liars[0] *= 2.0 / 3
	}
	for deed, least := range map[string]int{"plant": enoughWitnesses, "hide": Witnesses - enoughWitnesses + 1} {
		odds := 0.0
		for _, p := range liars[least:] {
			odds += p
		}
		if odds > 1e-6 {
			t.Errorf("a third can %s one in %.2g of the draws", deed, odds)
		}
	}
}

func FuzzPages(f *testing.F) {
	s := open(f, f.TempDir(), DefaultBudgetBytes)
	add(f, s, 0, 1000, noon)
	f.Add(query(0, 1<<63))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _, _ = readPage(data, 1)
		if page, err := s.Page(data); err == nil {
			if _, _, err := readPage(page, noteOf(data).hash); err != nil {
				t.Error(err)
			}
		}
	})
}

// Among three members a note takes both others. One is down, and the other has a listing.
func TestOneOfThreeMembersKeepsOnlyNamedMailStaleByItsAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, back := newAbsence(t), time.Now().Add(time.Hour)
		add(t, a.member(2, DefaultBudgetBytes), 0, 1, a.began)
		a.down(0, 1, false, back)
		s, stop := a.start()
		defer stop()
		if time.Sleep(maxDoubt + pollEvery); cleared(s, 0) || !cleared(s, 1) {
			t.Errorf("cleared: the listed mail %v, other mail %v", cleared(s, 0), cleared(s, 1))
		}
		if time.Sleep(time.Until(back) + time.Minute); known(s, 0, 1, a.began) != 1 {
			t.Error("it lacks the listing, though the member is back")
		}
	})
}

// A bit flips in a file that the running store has open, and does not write again.
func TestAFileThatRotsWhileItIsOpenDeniesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		add(t, a.member(9, DefaultBudgetBytes), 0, 1, a.began)
		a.run(time.Minute)
		s, stop := a.start()
		defer stop()
		time.Sleep(2*time.Minute + time.Second)
		file, err := os.OpenFile(pathOf(a.dir, 1), os.O_WRONLY, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if _, err := file.WriteAt([]byte{^byte(hashOf(item(0)))}, 7); err != nil {
			t.Fatal(err)
		}
		if _, err := s.Page(query(0, 0)); err == nil || cleared(s, 0) {
			t.Errorf("a page: %v; the listed mail is cleared: %v", err, cleared(s, 0))
		}
		if unreadable, _ := s.Doubts(time.Now()); !unreadable {
			t.Error("the operator is not told")
		}
		if time.Sleep(3 * time.Minute); known(s, 0, 1, a.began) != 1 || !cleared(s, 1) {
			t.Error("the listing was not fetched again, or other mail gets no answer")
		}
	})
}

func TestAFetchThatKeepsMailStaleIsShownUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		a.member(9, DefaultBudgetBytes)
		a.down(0, 6, false, time.Now().Add(3*time.Minute))
		s, stop := a.start()
		defer stop()
		for _, want := range []int{100, 0} {
			time.Sleep(2 * time.Minute)
			if unreadable, unfetched := s.Doubts(time.Now()); unreadable || unfetched != want || cleared(s, 0) != (want == 0) {
				t.Errorf("unreadable: %v; %d%% unfetched, want %d%%", unreadable, unfetched, want)
			}
		}
	})
}
