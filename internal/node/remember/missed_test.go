package remember

import (
	"context"
	"errors"
	"log/slog"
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
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxDoubt is for how long liars may keep mail waiting.
const maxDoubt = 2 * patience

// absence is a node among nine other members, of which three can lie. Epochs last a minute, and the clock is synctest's.
type absence struct {
	*testing.T
	dir     string
	began   time.Time
	members []Ask
	list    *list.List
	stale   atomic.Bool
	queries atomic.Int64
	tempo   float64
	// past is that of the network's newest head, and listed has the summaries of each range of items.
	past   atomic.Pointer[[]rules.Ref]
	listed map[[2]int][]rules.Summary
}

func newAbsence(t *testing.T) *absence {
	a := &absence{T: t, dir: t.TempDir(), list: list.New(), began: time.Now().Add(-time.Hour), listed: map[[2]int][]rules.Summary{}}
	a.past.Store(&[]rules.Ref{{}}) // Nothing has been listed for over a week.
	return a
}

// add has a member keep the summaries of some items. They are listed at a time, unless they have been.
func (a *absence) add(member *Store, from, to int, at time.Time) {
	made := a.listed[[2]int{from, to}]
	if made == nil {
		var updates []rules.Ref
		for first := from; first < to; first += rules.MaxEntries {
			p := rules.Proposal{Time: at}
			for i := first; i < min(to, first+rules.MaxEntries); i++ {
				p.Entries = append(p.Entries, rules.Entry{Item: item(i), Count: 4, CountedIn: a.epochAt(at)})
			}
			made = append(made, rules.SummaryOf(p, rules.Bars{}))
			updates = append(updates, made[len(made)-1].Ref())
		}
		past, joints := rules.Sum(*a.past.Load(), updates, at)
		a.past.Store(&past)
		made = append(made, joints...)
	}
	a.listed[[2]int{from, to}] = made
	member.Summed(a.head(), made)
}

func (a *absence) head() rules.Update {
	return rules.Update{Proposal: rules.Proposal{Jury: rules.FirmHead, Time: time.Now(), Past: *a.past.Load()}}
}

// outage has the network's newest head begin anew, so that no hash leads to what has been listed.
func (a *absence) outage() {
	past, made := rules.Sum(nil, nil, time.Now())
	a.past.Store(&past)
	own := New(a.dir, DefaultBudgetBytes)
	if own.Summed(a.head(), made); own.archive.flush() != nil {
		a.Fatal("the archive cannot be written")
	}
}

// eitherWay plays a scene in which the head leads to what was missed, and again with an outage between. The scene calls then once all is listed.
func eitherWay(t *testing.T, scene func(t *testing.T, then func(*absence))) {
	for name, then := range map[string]func(*absence){"unbroken": func(*absence) {}, "outage": (*absence).outage} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { scene(t, then) }) })
	}
}

func (a *absence) epochAt(at time.Time) uint64 { return uint64(at.Sub(a.began)/time.Minute) + 1 }

// giving returns a liar that answers every query with some summaries.
func giving(summaries ...rules.Summary) Ask {
	page := []byte{0}
	for _, s := range summaries {
		page = wire.AppendSized(page, s.Pack())
	}
	return func(context.Context, []byte) ([]byte, error) { return page, nil }
}

// stinting returns a liar that gives only the first KiB of a member's page.
func stinting(member Ask) Ask {
	return func(ctx context.Context, query []byte) ([]byte, error) {
		return member(ctx, append(query[:len(query)-1], 1))
	}
}

// addSingly is add with a head for each item.
func (a *absence) addSingly(member *Store, items int) {
	for i := range items {
		a.add(member, i, i+1, a.began)
	}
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
		Current: func() (uint64, bool) { return a.epochAt(time.Now()), !a.stale.Load() },
		Past:    func() []rules.Ref { return *a.past.Load() },
		Draw:    func() ([]Ask, int) { return a.members, len(a.members) + 1 },
		StartOf: a.startOf,
		Tempo:   func() float64 { return a.tempo },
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
		if age, ok, _ := s.Search(item(i), time.Now()); ok && time.Now().Add(-age).Equal(at.Truncate(time.Minute)) {
			n++
		}
	}
	return n
}

func TestLiarsNeitherPlantNorHideAMissedListing(t *testing.T) {
	planted := func(a *absence) rules.Summary {
		notes := []rules.Note{{Hash: hashOf(item(-1)), CountedIn: 50}, {Hash: hashOf(item(0)), CountedIn: 50}}
		return rules.Summary{TimeMS: a.began.UnixMilli(), Notes: notes}
	}
	for name, liar := range map[string]func(*absence) Ask{
		"plant":  func(a *absence) Ask { return giving(planted(a)) },
		"repeat": func(a *absence) Ask { return giving(slices.Repeat([]rules.Summary{planted(a)}, 9)...) },
		"deny":   func(*absence) Ask { return giving() },
		"crawl":  func(a *absence) Ask { return stinting(a.members[0]) },
		"no room": func(*absence) Ask {
			return func(context.Context, []byte) ([]byte, error) { return []byte{1}, nil }
		},
		"hang": func(*absence) Ask {
			return func(ctx context.Context, _ []byte) ([]byte, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			eitherWay(t, func(t *testing.T, then func(*absence)) {
				a := newAbsence(t)
				a.addSingly(a.member(6, DefaultBudgetBytes), 10)
				a.members = append(slices.Repeat([]Ask{liar(a)}, 3), a.members...)
				then(a)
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
	eitherWay(t, func(t *testing.T, then func(*absence)) {
		a := newAbsence(t)
		for _, s := range []*Store{a.member(2, DefaultBudgetBytes), a.member(2, 4<<20)} {
			for from := 0; from < listings; from += listings / 8 {
				a.add(s, from, from+listings/8, a.began)
			}
		}
		a.member(5, DefaultBudgetBytes)
		then(a)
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
		a.add(others, 2, 3, a.began)
		a.run(10 * time.Minute)
		time.Sleep(30 * time.Second)
		if a.run(10 * time.Minute); a.queries.Load() != 1+9 { // One page of summaries, and one poll.
			t.Errorf("it started late, and then restarted once; that took %d queries of 9 members", a.queries.Load())
		}
		at := time.Now()
		a.add(others, 0, 1, at)
		a.add(others, 1, 2, a.began) // It has asked for those days already.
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
	a.add(a.member(9, DefaultBudgetBytes), 0, 1, a.began)
	all := slices.Clone(a.members)
	for i := range 6 {
		a.members[i] = func(context.Context, []byte) ([]byte, error) { return nil, errors.New("down") }
	}
	return a, func() { a.members = all }
}

func TestWhatWasMissedIsStillAskedForAfterARestart(t *testing.T) {
	eitherWay(t, func(t *testing.T, then func(*absence)) {
		a, mend := outOfReach(t)
		then(a)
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
			eitherWay(t, func(t *testing.T, then func(*absence)) {
				a := newAbsence(t)
				a.add(a.member(6, DefaultBudgetBytes), 0, 1, a.began)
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
				then(a)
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

// Each of the liars' pages is short, and comes just in time: before the next member is asked, or before it is given up.
func TestSlowLiarsDoNotStretchAFetch(t *testing.T) {
	for _, delay := range []time.Duration{hurry - time.Millisecond, patience - 2*time.Second} {
		eitherWay(t, func(t *testing.T, then func(*absence)) {
			a := newAbsence(t)
			a.addSingly(a.member(6, DefaultBudgetBytes), 5000)
			var stillAsked atomic.Bool
			late, short := time.Now().Add(3*patience), stinting(a.members[0])
			drip := func(ctx context.Context, query []byte) ([]byte, error) {
				if sleep(ctx, delay); time.Now().After(late) {
					stillAsked.Store(true)
				}
				return short(ctx, query)
			}
			a.members = append([]Ask{drip, drip, drip}, a.members...)
			then(a)
			if got := known(a.run(time.Minute), 0, 20, a.began); got != 20 || stillAsked.Load() {
				t.Errorf("it has %d of the oldest 20; it was still waiting for the liars: %v", got, stillAsked.Load())
			}
		})
	}
}

// The liars answer at once, with a short page and as much junk as a link takes, or with no junk.
func TestFastLiarsDoNotStretchAFetch(t *testing.T) {
	for name, junk := range map[string]int64{"junk": 48, "empty": 0} {
		t.Run(name, func(t *testing.T) {
			eitherWay(t, func(t *testing.T, then func(*absence)) {
				a := newAbsence(t)
				a.addSingly(a.member(6, DefaultBudgetBytes), 5000)
				short := stinting(a.members[0])
				lie := func(ctx context.Context, query []byte) ([]byte, error) {
					page, err := short(ctx, query)
					for i := range junk {
						page = wire.AppendSized(page, rules.Summary{TimeMS: a.began.UnixMilli() + i, Notes: make([]rules.Note, rules.MaxEntries)}.Pack())
					}
					return page, err
				}
				a.members = append([]Ask{lie, lie, lie}, a.members...)
				then(a)
				s, stop := a.start()
				defer stop()
				if time.Sleep(time.Minute); known(s, 0, 20, a.began) != 20 {
					t.Errorf("it has %d of the oldest 20", known(s, 0, 20, a.began))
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
	a := newAbsence(t)
	if a.add(s, 0, 1, time.Now()); s.archive.flush() != nil {
		t.Fatal("the archive cannot be written")
	}
	if s.Close(); denies(s, 0) {
		t.Error("once closed, it is sure that there was no such listing")
	}
	for when, s := range map[string]*Store{"once closed": s, "before it is loaded": New(dir, DefaultBudgetBytes)} {
		if page, err := s.Page(query{From: a.head().Past[0], KiB: pageKiB}.pack()); err == nil && len(page) == 1 {
			t.Errorf("%s, it gives the page %x", when, page)
		}
	}
}

// The members have fetched those listings themselves, a moment ago.
func TestNotesAreGivenBeforeTheyAreOnDisk(t *testing.T) {
	const listings = 1<<15 + 1
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		others := a.member(9, DefaultBudgetBytes)
		a.add(others, 0, listings, a.began)
		if got := known(a.run(time.Minute), 0, listings, a.began); got != listings {
			t.Errorf("it has %d of %d", got, listings)
		}
	})
}

// fetched has a node that has fetched ten listings, and returns their file.
func fetched(t *testing.T) (a *absence, path string) {
	a = newAbsence(t)
	a.add(a.member(9, DefaultBudgetBytes), 0, 10, a.began)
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
		volume := New(a.dir, 0).archive.pathOf(volumeOf(a.began.UnixMilli()))
		if err := errors.Join(os.Remove(path), os.Symlink(path, path), os.Remove(volume), os.Symlink(volume, volume)); err != nil {
			t.Fatal(err)
		}
		s := New(a.dir, DefaultBudgetBytes)
		t.Log(s.Load(), s.Flush())
		if page, err := s.Page(query{From: a.head().Past[0], KiB: pageKiB}.pack()); err == nil || cleared(s, 0) {
			t.Errorf("it gives the page %x, or denies a listing", page)
		}
		if err := errors.Join(os.Remove(path), os.Remove(volume)); err != nil {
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
	eitherWay(t, func(t *testing.T, then func(*absence)) {
		a, _ := outOfReach(t)
		then(a)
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
		a.add(others, 0, 1, a.began)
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
			a.add(others, missed+1, missed+2, time.Now())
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
				a.add(others, 0, 1, at)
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
		a.outage()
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

// One member is down. Three lie, with a made-up summary from before an outage, which might lead to any note.
func TestLiarsKeepUnlistedMailStaleOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		a.neverAway(a.member(5, DefaultBudgetBytes))
		a.outage()
		lie := giving(rules.Summary{TimeMS: a.began.UnixMilli() + 1, Earlier: []rules.Ref{{TimeMS: a.began.UnixMilli()}}})
		a.members = append(a.members, lie, lie, lie, func(context.Context, []byte) ([]byte, error) { return nil, errors.New("down") })
		s, stop := a.start()
		defer stop()
		time.Sleep(maxDoubt)
		for range 100 {
			time.Sleep(3 * time.Second)
			if _, _, whole := s.Search(item(0), time.Now()); !whole || s.Lacks(item(0), time.Now()) {
				t.Fatalf("mail gets an answer: %v; a lookup is in doubt: %v", whole, s.Lacks(item(0), time.Now()))
			}
		}
	})
}

// Four members have the listing, and are down for ten minutes. The other five lack it.
func TestAnUndecidedFetchEndsSoonAfterTheUnheardAreBack(t *testing.T) {
	eitherWay(t, func(t *testing.T, then func(*absence)) {
		a := newAbsence(t)
		a.add(a.member(4, DefaultBudgetBytes), 0, 1, a.began)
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
		then(a)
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
		// rest says that the other members were never away, so that other mail is answered meanwhile.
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
				a.add(a.member(story.have, DefaultBudgetBytes), 0, 1, a.began)
				if others := a.member(9-story.have, DefaultBudgetBytes); story.rest {
					a.neverAway(others)
				}
				a.down(0, story.down, story.hang, back)
				a.outage()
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
	const listings, sample = 1_000_000, 200
	synctest.Test(t, func(t *testing.T) {
		a := absenceFromABusyNetwork(t, listings)
		s, stop := a.start()
		defer stop()
		time.Sleep(time.Minute)
		denied, answered := 0, 0
		for i := range sample {
			if cleared(s, i) {
				denied++
			}
		}
		have := known(s, 0, sample, a.began)
		time.Sleep(time.Minute)
		for i := range sample {
			if cleared(s, -1-i) {
				answered++
			}
		}
		if denied > 0 || have == sample || answered < sample {
			t.Errorf("of %d listings it has %d, and denies %d; a minute later it answers %d other letters", sample, have, denied, answered)
		}
	})
}

// Five members each fail one query in four, and so drop out of a fetch before it has come halfway.
func TestALongFetchIsHeardToItsEndUnderChurn(t *testing.T) {
	eitherWay(t, func(t *testing.T, then func(*absence)) {
		a := newAbsence(t)
		a.add(a.member(9, DefaultBudgetBytes), 0, 120_000, a.began)
		for i, ask := range a.members[:5] {
			var queries atomic.Int64 // The walk and the poll ask side by side.
			a.members[i] = func(ctx context.Context, query []byte) ([]byte, error) {
				if queries.Add(1)%4 == 0 {
					return nil, errors.New("down")
				}
				return ask(ctx, query)
			}
		}
		then(a)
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
	eitherWay(t, func(t *testing.T, then func(*absence)) {
		a, never := newAbsence(t), time.Now().Add(MaxAge)
		a.neverAway(a.member(9, DefaultBudgetBytes))
		a.down(0, 3, true, never)
		a.down(3, 4, false, never)
		then(a)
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

// A third of a full draw lie, and are asked first. Each gives some short pages, and then hangs, so that their delays add up.
func TestLiarsWhoHangInTurnKeepMailStaleOnlyBriefly(t *testing.T) {
	eitherWay(t, func(t *testing.T, then func(*absence)) {
		a := newAbsence(t)
		a.addSingly(a.member(Drawn-Drawn/3, DefaultBudgetBytes), 2000)
		short := stinting(a.members[0])
		for liar := range int64(Drawn / 3) {
			var asked atomic.Int64
			a.members = slices.Insert(a.members, 0, func(ctx context.Context, query []byte) ([]byte, error) {
				if asked.Add(1) > liar%2 {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return short(ctx, query)
			})
		}
		then(a)
		s, stop := a.start()
		defer stop()
		began := time.Now()
		for !cleared(s, -1) && time.Since(began) < time.Hour {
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
			return []byte{0}, ctx.Err()
		}
		a.members = append(a.members, lie, lie, lie)
		a.outage()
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

// Four members have the listing, and are down.
func TestMailIsNotClearedOfWhatOnlyAbsentMembersRemember(t *testing.T) {
	onlyTheAbsentRemember(t, func(*absence) {})
}

func onlyTheAbsentRemember(t *testing.T, then func(*absence)) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		a.add(a.member(4, DefaultBudgetBytes), 0, 1, a.began)
		a.member(5, DefaultBudgetBytes)
		a.down(0, 4, false, time.Now().Add(time.Hour))
		then(a)
		s, stop := a.start()
		defer stop()
		if time.Sleep(time.Minute); cleared(s, 0) {
			t.Error("mail is told that there was no such listing")
		}
	})
}

// The same, but no hash leads to the listing. Unlike the members above, those who answer do not say that they are whole.
func TestMailIsNotClearedOfWhatOnlyAbsentMembersRememberFromBeforeAnOutage(t *testing.T) {
	onlyTheAbsentRemember(t, (*absence).outage)
}

func TestLiarsAreSeldomEnoughWitnessesToPlantOrHideAListing(t *testing.T) {
	liars := []float64{1} // the odds of each number of them
	for range Drawn {
		liars = append(liars, 0)
		for i := len(liars) - 1; i > 0; i-- {
			liars[i] = liars[i]*2/3 + liars[i-1]/3
		}
		liars[0] *= 2.0 / 3
	}
	for deed, least := range map[string]int{"plant": enoughOf(400_000), "hide": Drawn - enoughOf(400_000) + 1} {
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
	summary := rules.Summary{TimeMS: noon.UnixMilli(), Earlier: make([]rules.Ref, 2), Notes: make([]rules.Note, 3)}
	s.archive.add(summary)
	f.Add(query{From: summary.Ref(), KiB: 1}.pack())
	f.Add(wire.AppendSized([]byte{0}, summary.Pack()))
	f.Fuzz(func(t *testing.T, data []byte) {
		read, _ := readPage(data)
		for _, packed := range read.summaries {
			if s, _ := rules.ReadSummary(packed); !slices.Equal(s.Pack(), packed) {
				t.Error("a summary has two encodings")
			}
		}
		if page, err := s.Page(data); err == nil {
			if _, err := readPage(page); err != nil {
				t.Error(err)
			}
		}
	})
}

// Among three members a note takes both others. One is down, and the other has a listing.
func TestOneOfThreeMembersKeepsOnlyNamedMailStaleByItsAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, back := newAbsence(t), time.Now().Add(time.Hour)
		a.add(a.member(2, DefaultBudgetBytes), 0, 1, a.began)
		a.down(0, 1, false, back)
		a.outage()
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
		a.add(a.member(9, DefaultBudgetBytes), 0, 1, a.began)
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
		if cleared(s, 0) {
			t.Error("the listed mail is cleared")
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
		a.outage()
		s, stop := a.start()
		defer stop()
		for _, want := range []bool{true, false} {
			time.Sleep(2 * time.Minute)
			if unreadable, unfetched := s.Doubts(time.Now()); unreadable || unfetched != want || cleared(s, 0) == want {
				t.Errorf("unreadable: %v; unfetched: %v, want %v", unreadable, unfetched, want)
			}
		}
	})
}

func absenceFromABusyNetwork(t *testing.T, listings int) *absence {
	a := newAbsence(t)
	others := a.member(9, DefaultBudgetBytes)
	for i := range 50 {
		if a.add(others, i*listings/50, (i+1)*listings/50, a.startOf(uint64(1+i))); others.archive.flush() != nil {
			t.Fatal("the archive cannot be written")
		}
	}
	return a
}

func TestSomeMailIsAnsweredHalfwayThroughALongFetch(t *testing.T) {
	if knownbug.Open(t, "U34", `it answers 0 of`) {
		return
	}
	const listings, sample = 1_000_000, 200
	synctest.Test(t, func(t *testing.T) {
		s, stop := absenceFromABusyNetwork(t, listings).start()
		defer stop()
		time.Sleep(time.Minute)
		answered := 0
		for i := range sample {
			if cleared(s, -1-i) {
				answered++
			}
		}
		if answered < sample/4 {
			t.Errorf("it answers %d of %d letters that were never listed", answered, sample)
		}
	})
}

func TestOnlyAStartOrALossKeepsAStoreFromBeingRefilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		others := a.member(9, DefaultBudgetBytes)
		var away atomic.Bool
		for i, ask := range a.members {
			a.members[i] = func(ctx context.Context, query []byte) ([]byte, error) {
				if away.Load() {
					return nil, context.DeadlineExceeded
				}
				return ask(ctx, query)
			}
		}
		away.Store(true)
		a.add(others, 0, 1, a.began)
		s, stop := a.start()
		defer stop()
		need := func(when string, whole, refilled bool) {
			time.Sleep(time.Minute)
			if w, r := s.Whole(time.Now()), s.Refilled(time.Now()); (w == nil) != whole || (r == nil) != refilled {
				t.Errorf("%s, Whole gives %v, and Refilled %v", when, w, r)
			}
			away.Store(!away.Load())
		}
		need("after a start", false, false)
		need("after its fetch", true, true)
		a.stale.Store(true)
		time.Sleep(10 * time.Minute)
		a.add(others, 1, 2, time.Now())
		a.stale.Store(false)
		need("after a cut", false, true)
		need("after the cut's fetch", true, true)
		if err := s.Lose(); err != nil {
			t.Fatal(err)
		}
		need("after a loss", false, false)
		need("after the loss's fetch", true, true)
	})
}

func TestAFetchBringsNoHeldEntryIntoTheMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, now := newAbsence(t), time.Now()
		member := a.member(9, DefaultBudgetBytes)
		a.add(member, 0, 1, a.began)
		a.add(member, 0, 2, now)
		held := []rules.Entry{{Item: item(0), Count: 4, CountedIn: a.epochAt(now)}, {Item: item(1), Count: 4, CountedIn: a.epochAt(now)}}
		a.list.Expire(a.epochAt(now) - rules.Retain)
		a.list.Hold(held...)
		s, stop := a.start()
		defer stop()
		time.Sleep(5 * time.Second)
		if past, early := known(s, 0, 1, a.began), known(s, 0, 2, now); past != 1 || early != 0 {
			t.Errorf("it remembers %d of 1 past listing, and %d that are held", past, early)
		}
		a.list.Show(held...)
		if time.Sleep(2 * pollEvery); known(s, 0, 2, now) != 2 {
			t.Errorf("it remembers %d of the 2 once they are shown", known(s, 0, 2, now))
		}
	})
}
