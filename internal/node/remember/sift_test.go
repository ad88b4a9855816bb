package remember

import (
	"context"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func TestSiftingLeavesAllThatASearchFindsOrDoubts(t *testing.T) {
	const sought = 4000
	for name, tc := range map[string]struct {
		change func(t *testing.T, s *Store, l *list.List)
		most   int
	}{
		"in three files": {func(*testing.T, *Store, *list.List) {}, 2600},
		"in memory":      {func(_ *testing.T, s *Store, _ *list.List) { s.Note(item(3000), noon) }, 2600},
		"just expired": {func(_ *testing.T, _ *Store, l *list.List) {
			l.Add(list.Entry{Item: item(3000), Count: 4, CountedIn: 1})
			l.Expire(4)
		}, 2600},
		"rumoured": {func(_ *testing.T, s *Store, _ *list.List) { s.gaps.uncovered = []uint64{hashOf(item(3000))} }, 2600},
		"missed":   {func(_ *testing.T, s *Store, _ *list.List) { s.gaps.foundAt = noon }, sought},
		"closed":   {func(_ *testing.T, s *Store, _ *list.List) { s.Close() }, sought},
		"unread": {func(t *testing.T, s *Store, _ *list.List) {
			os.Mkdir(pathOf(s.dir, 9), 0o700)
			s.replace(append(s.generations, &generation{number: 9}))
		}, sought},
	} {
		synctest.Test(t, func(t *testing.T) {
			dir, l := t.TempDir(), list.New()
			add(t, open(t, dir, smallBudget), 0, 2500, noon.Add(-time.Hour))
			ctx, stop := context.WithCancel(t.Context())
			defer synctest.Wait() // It writes as it stops.
			defer stop()
			s := New(dir, smallBudget)
			startOf := func(epoch uint64) time.Time { return noon.Add(time.Duration(int(epoch)-10) * time.Minute) }
			go s.Follow(l, func() bool { return false }, startOf, slog.New(slog.DiscardHandler))(ctx)
			synctest.Wait()
			tc.change(t, s, l)
			names := lo.Times(sought, func(i int) evidence.Item { return item(i) })
			maybe := s.Sift(names, noon)
			for i, item := range names {
				if _, found, whole := s.Search(item, noon); (found || !whole) && !maybe[i] {
					t.Fatalf("%s: item %d is sifted out; a search finds it: %v, and is whole: %v", name, i, found, whole)
				}
			}
			if _, found, whole := s.Search(item(3000), noon); (found || !whole) == (name == "in three files") || lo.Count(maybe, true) > tc.most {
				t.Errorf("%s: %d are left; the case's own item is found: %v, and whole: %v", name, lo.Count(maybe, true), found, whole)
			}
		})
	}
}
