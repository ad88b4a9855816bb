package remember

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// smallBudget gives each generation about 1,000 notes.
const smallBudget = shares * 1000 * noteBytes

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func item(i int) evidence.Item {
	it, _ := evidence.NewItem(evidence.Claim, fmt.Appendf(nil, "%020d", i))
	return it
}

func open(t testing.TB, dir string, budget int) *Store {
	s := New(dir, budget)
	if err := s.Load(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func add(t testing.TB, s *Store, from, to int, at time.Time) {
	for i := from; i < to; i++ {
		s.Note(item(i), at)
	}
	if err := s.Flush(); err != nil {
		t.Fatal(err)
	}
}

// recalled is for a test's own clock. By the real one, a search gives up on a machine that is busy.
func recalled(s *Store, from, to int) (n int) {
	for i := from; i < to; i++ {
		if _, ok, _ := s.Search(item(i), noon); ok {
			n++
		}
	}
	return n
}

func TestTheLatestListingSurvivesARestartUntilItIsTooOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		s := open(t, dir, smallBudget)
		add(t, s, 0, 400, noon.Add(-3*time.Hour))
		add(t, s, 200, 600, noon.Add(-time.Hour))
		add(t, s, 0, 2500, noon.Add(-2*time.Hour))
		s = open(t, dir, smallBudget)
		for i := range 2500 {
			want := 2 * time.Hour
			if i >= 200 && i < 600 {
				want = time.Hour
			}
			if age, ok, _ := s.Search(item(i), noon); !ok || age != want {
				t.Fatalf("item %d: %v, %v; want %v", i, age, ok, want)
			}
		}
		if _, ok, _ := s.Search(item(0), noon.Add(MaxAge)); ok || recalled(s, 2500, 5000) > 0 {
			t.Error("recalled what is too old, or was never listed")
		}
	})
}

func TestAFloodStaysInBudgetAndSparesWhatMatchedMail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		s := open(t, dir, smallBudget)
		add(t, s, 0, 2, noon.Add(-time.Hour))
		for from := 1000; from < 30_000; from += 490 {
			add(t, s, from, from+490, noon)
			s.Keep(item(0))
			var size int64
			files, _ := os.ReadDir(dir)
			for _, f := range files {
				info, _ := f.Info()
				size += info.Size()
			}
			if size > smallBudget-smallBudget/shares {
				t.Fatalf("%d bytes leave no room for a rewrite", size)
			}
		}
		if age, _, _ := s.Search(item(0), noon); age != time.Hour || recalled(s, 1, 2) > 0 || recalled(s, 20_000, 30_000) != 10_000 {
			t.Errorf("what was kept is %v old; of the latest, %d are left", age, recalled(s, 20_000, 30_000))
		}
	})
}

func TestDamageLosesOnlyItsOwnFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		s := open(t, dir, smallBudget)
		add(t, s, 0, 900, noon)
		add(t, s, 900, 1800, noon)
		files, _ := filepath.Glob(filepath.Join(dir, "*"))
		for _, path := range []string{files[0], filepath.Join(dir, ".partial-1")} {
			if err := os.WriteFile(path, make([]byte, 100), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		s = New(dir, smallBudget)
		defer s.Close()
		if err := s.Load(); err == nil || recalled(s, 0, 1800) != 900 {
			t.Errorf("recalled %d, with the error %v", recalled(s, 0, 1800), err)
		}
		if err := os.Truncate(files[1], 50); err != nil { // This time while it runs.
			t.Fatal(err)
		}
		add(t, s, 2000, 2010, noon)
		if got := recalled(open(t, dir, smallBudget), 0, 3000); got != 10 {
			t.Errorf("recalled %d", got)
		}
	})
}

func TestNotesWaitWhileTheDiskFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "blocked")
		if err := os.WriteFile(dir, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		s := open(t, dir, smallBudget)
		s.Note(item(0), noon)
		if err := s.Flush(); err == nil || recalled(s, 0, 1) != 1 {
			t.Errorf("forgot it, with the error %v", err)
		}
	})
}

func TestFollowingAListMissesNothing(t *testing.T) {
	dir := t.TempDir()
	const burst = 25_000 // More changes than the list keeps.
	synctest.Test(t, func(t *testing.T) {
		l := list.New()
		l.Add(list.Entry{Item: item(0), Count: 4, CountedIn: 1})
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		startOf := func(epoch uint64) time.Time { return noon.Add(time.Duration(epoch-10) * time.Minute) }
		go New(dir, DefaultBudgetBytes).Follow(l, func() bool { return false }, startOf, slog.New(slog.DiscardHandler))(ctx)
		synctest.Wait()
		l.Expire(2)
		for i := range burst {
			l.Add(list.Entry{Item: item(1 + i), Count: 4, CountedIn: 2})
		}
		time.Sleep(2 * pollEvery)
		l.Expire(3)
		l.Add(list.Entry{Item: item(1 + burst), Count: 4, CountedIn: 3})
	})
	synctest.Test(t, func(t *testing.T) {
		s := open(t, dir, DefaultBudgetBytes)
		if age, _, _ := s.Search(item(0), noon); age != 9*time.Minute || recalled(s, 0, burst+2) != burst+2 {
			t.Errorf("the first is %v old, and %d are recalled", age, recalled(s, 0, burst+2))
		}
	})
}

// A node starts with an old roster, and lists a true item and a forged one. The next version shows which. Later it is stale for long.
func TestWhatIsWithdrawnBeforeTheNodeIsCurrentIsNotRemembered(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		l, current := list.New(), new(atomic.Bool)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		startOf := func(epoch uint64) time.Time { return noon.Add(time.Duration(epoch-10) * time.Minute) }
		go New(dir, DefaultBudgetBytes).Follow(l, func() bool { return !current.Load() }, startOf, slog.New(slog.DiscardHandler))(ctx)
		forged := list.Entry{Item: item(2), Count: 4, CountedIn: 1}
		l.Add(list.Entry{Item: item(0), Count: 4, CountedIn: 1}, forged)
		time.Sleep(5 * pollEvery)
		l.Withdraw([]list.Entry{forged}, list.New())
		current.Store(true)
		time.Sleep(2 * pollEvery)
		current.Store(false)
		l.Add(list.Entry{Item: item(1), Count: 4, CountedIn: 1})
		time.Sleep(2 * time.Minute)
	})
	synctest.Test(t, func(t *testing.T) {
		if s := open(t, dir, DefaultBudgetBytes); recalled(s, 0, 2) != 2 || recalled(s, 2, 3) != 0 {
			t.Errorf("it recalls %d of the two true items, and %d forged", recalled(s, 0, 2), recalled(s, 2, 3))
		}
	})
}

// BenchmarkFull fills the whole budget, in flushes as large as a busy node's, and looks for what is not there.
func BenchmarkFull(b *testing.B) {
	s, began, flushes := open(b, b.TempDir(), DefaultBudgetBytes), time.Now(), 0
	for ; len(s.generations) < shares-1; flushes++ {
		add(b, s, flushes*maxPending/4, (flushes+1)*maxPending/4, noon)
	}
	filling := time.Since(began)
	for i := -1; b.Loop(); i-- {
		s.Search(item(i), noon)
	}
	b.ReportMetric(float64(filling.Milliseconds())/float64(flushes), "ms/flush")
}
