package list_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func TestTopAgreesWithSortingEverything(t *testing.T) {
	l, random := list.New(), rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		l.Add(entry(random.IntN(1000), 1+random.IntN(20), random.Uint64N(4)))
	}
	odd := func(item evidence.Item) bool { return item[1]&1 != item[len(item)-1]&1 }
	want := slices.DeleteFunc(l.Page("", l.Len()), func(e list.Entry) bool { return !odd(e.Item) })
	slices.SortStableFunc(want, func(a, b list.Entry) int { return cmp.Compare(b.Count, a.Count) })
	for _, limit := range []int{0, 1, 25, len(want), 2000} {
		top, matches := l.Top(odd, limit)
		if matches != len(want) || matches == 0 || !slices.Equal(top, want[:min(limit, len(want))]) {
			t.Errorf("with a limit of %d: %d entries of %d matches, of which there are %d", limit, len(top), matches, len(want))
		}
	}
}

func BenchmarkTopOf50000(b *testing.B) {
	l := list.New()
	for i := range 50_000 {
		l.Add(entry(i, 4+i%97, uint64(i%4)))
	}
	for b.Loop() {
		l.Top(func(evidence.Item) bool { return true }, 25)
	}
}
