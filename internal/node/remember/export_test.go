package remember

import (
	"errors"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func TestThePagesHaveEachRememberedHashOnce(t *testing.T) {
	const items = 150_000
	s := open(t, t.TempDir(), 40*smallBudget)
	add(t, s, items, items+100, noon.Add(-2*MaxAge))
	for from := 0; from < items-30_000; from += 20_000 {
		add(t, s, from, from+30_000, noon)
	}
	var want, got []uint64
	for i := range items {
		if want = append(want, hashOf(item(i))); i >= items-30_000 {
			s.Note(item(i), noon)
		}
	}
	pages := 0
	for from := uint64(0); pages == 0 || from != 0; pages++ {
		hashes, next, err := s.Hashes(from, noon)
		if got, from = append(got, hashes...), next; err != nil {
			t.Fatal(err)
		}
	}
	if slices.Sort(want); pages < 2 || !slices.Equal(got, want) {
		t.Errorf("%d pages have %d hashes, want %d", pages, len(got), len(want))
	}
	if _, _, err := New(t.TempDir(), smallBudget).Hashes(0, noon); !errors.Is(err, ErrNotWhole) {
		t.Errorf("a store that is not loaded gives %v", err)
	}
}

func TestAReportedNameIsKeptApart(t *testing.T) {
	s := open(t, t.TempDir(), smallBudget)
	for _, name := range []evidence.Item{item(1), AsReported(item(2)), item(1)} {
		s.Note(name, noon)
	}
	popular, reported, next, err := s.Names(0)
	if !slices.Equal(popular, []evidence.Item{item(1)}) || !slices.Equal(reported, []evidence.Item{item(2)}) || next != 0 || err != nil {
		t.Errorf("it has %v and %v, and then %d (%v)", popular, reported, next, err)
	}
}
