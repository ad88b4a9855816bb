package list_test

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func entry(item, count int, epoch uint64) list.Entry {
	return list.Entry{Item: rulestest.Item(item), Count: count, CountedIn: epoch}
}

var entries = []list.Entry{
	entry(1, 9, 1), entry(1, 4, 1), entry(1, 5, 2), entry(1, 5, 3),
	entry(2, 4, 1), entry(2, 7, 2),
	entry(3, 4, 1),
	entry(4, 0, 3), // no entry
}

func TestOrderMakesNoDifference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for expired, want := range map[uint64][]list.Entry{
		1: {entry(1, 9, 1), entry(2, 7, 2), entry(3, 4, 1)},
		2: {entry(1, 5, 3), entry(2, 7, 2)},
		3: {entry(1, 5, 3)},
		4: nil,
	} {
		for range 100 {
			l, twice := list.New(), slices.Repeat(entries, 2)
			random.Shuffle(len(twice), reflect.Swapper(twice))
			cut := random.IntN(len(twice))
			l.Add(twice[:cut]...)
			l.Expire(expired)
			l.Add(twice[cut:]...)
			if got := l.Page("", 9); !slices.Equal(got, want) || l.Len() != len(want) || !slices.Equal(follow(l), want) {
				t.Fatalf("%v, expired before %d after %d: %v, by changes %v; want %v", twice, expired, cut, got, follow(l), want)
			}
		}
	}
}

// follow rebuilds a list from its changes, a few at a time.
func follow(l *list.List) []list.Entry {
	copied := map[evidence.Item]list.Entry{}
	for cursor := uint64(0); cursor < l.Cursor(); {
		var changes []list.Entry
		changes, cursor, _ = l.Changes(cursor, 2)
		for _, e := range changes {
			if copied[e.Item] = e; e.Count == 0 {
				delete(copied, e.Item)
			}
		}
	}
	return slices.SortedFunc(maps.Values(copied), func(a, b list.Entry) int { return cmp.Compare(a.Item, b.Item) })
}

func TestPagesAndLostChanges(t *testing.T) {
	const items = 20_000
	l := list.New()
	for i := range items {
		l.Add(entry(i, 4, 1))
	}
	if got := l.Page(rulestest.Item(6), 2); !slices.Equal(got, []list.Entry{entry(7, 4, 1), entry(8, 4, 1)}) {
		t.Errorf("the page after item 6 is %v", got)
	}
	for cursor, kept := range map[uint64]bool{0: false, items - 1: true, items + 1: false} {
		if got, next, ok := l.Changes(cursor, 9); ok != kept || next != items || ok && got[0] != entry(items-1, 4, 1) {
			t.Errorf("changes since %d: %v, %d, %v", cursor, got, next, ok)
		}
	}
}

func TestPagesFollowAListThatGrowsBetweenThem(t *testing.T) {
	l, random := list.New(), rand.New(rand.NewPCG(3, 4))
	for range 300 {
		for range random.IntN(5) {
			l.Add(entry(random.IntN(400), 4, 1+random.Uint64N(3)))
		}
		after := rulestest.Item(random.IntN(400))
		want := slices.DeleteFunc(follow(l), func(e list.Entry) bool { return e.Item <= after })
		other := make(chan []list.Entry)
		go func() { other <- l.Page(after, 7) }()
		if got := l.Page(after, 7); !slices.Equal(got, <-other) || !slices.Equal(got, want[:min(7, len(want))]) {
			t.Fatalf("after %v come %v, want the first of %v", after, got, want)
		}
	}
}

// BenchmarkAllPages reads a list of four 5-minute epochs at 1,000 peers.
func BenchmarkAllPages(b *testing.B) {
	const items, pageSize = 160_000, 5_000
	l := list.New()
	for i := range items {
		l.Add(entry(i, 4, uint64(1+i%4)))
	}
	for b.Loop() {
		for page := l.Page("", pageSize); len(page) > 0; {
			page = l.Page(page[len(page)-1].Item, pageSize)
		}
	}
}

func TestAReaderFollowsAnExpiryOfAnySize(t *testing.T) {
	const items = 30_000
	l := list.New()
	for n := range items {
		l.Add(list.Entry{Item: rulestest.Item(n), Count: 4, CountedIn: 1})
	}
	cursor := l.Cursor() - 10
	l.Expire(2)
	l.Add(list.Entry{Item: rulestest.Item(0), Count: 4, CountedIn: 2})
	if changes, next, ok := l.Changes(cursor, 2*items); !ok || len(changes) != 10+items+1 || next != l.Cursor() {
		t.Fatalf("%d changes up to %d of %d; kept: %v", len(changes), next, l.Cursor(), ok)
	}
}

// BenchmarkFill reports what a list costs in memory, the names that it keeps included.
func BenchmarkFill(b *testing.B) {
	const items = 50_000
	live := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	var l *list.List
	before := live()
	for b.Loop() {
		l = list.New()
		for i := range items {
			fingerprint := sha256.Sum256([]byte(rulestest.Item(i)))
			l.Add(list.Entry{Item: rulestest.Must(evidence.NewItem(evidence.Stamp, fingerprint[:])), Count: 4, CountedIn: uint64(1 + i%4)})
		}
	}
	b.ReportMetric((live()-before)/float64(l.Len()), "B/item")
}

func TestItemsOfEveryLengthAreKeptApart(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	l, want := list.New(), map[evidence.Item]list.Entry{}
	for range 20_000 {
		fingerprint := make([]byte, evidence.MinFingerprintBytes+random.IntN(49))
		fingerprint[random.IntN(len(fingerprint))] = byte(random.IntN(4))
		e := list.Entry{Item: rulestest.Must(evidence.NewItem(evidence.Stamp, fingerprint)), Count: 1 + random.IntN(9), CountedIn: random.Uint64N(3)}
		l.Add(e)
		if old := want[e.Item]; cmp.Or(cmp.Compare(e.Count, old.Count), cmp.Compare(e.CountedIn, old.CountedIn)) > 0 {
			want[e.Item] = e
		}
	}
	var got []list.Entry
	for page := l.Page("", 99); len(page) > 0; page = l.Page(page[len(page)-1].Item, 99) {
		got = append(got, page...)
	}
	if sorted := slices.SortedFunc(maps.Values(want), func(a, b list.Entry) int { return cmp.Compare(a.Item, b.Item) }); !slices.Equal(got, sorted) || l.Len() != len(want) {
		t.Errorf("the pages have %d entries and the list %d, which are not the %d added", len(got), l.Len(), len(want))
	}
}

func TestSettledEntriesAreAListOfTheirOwn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() list.Entry {
		return list.Entry{Item: rulestest.Item(random.IntN(200)), Count: 1 + random.IntN(9), CountedIn: 1 + random.Uint64N(3)}
	}
	l, settled := list.New(), list.New()
	var added []list.Entry
	for range 5000 {
		added = append(added, draw())
		l.Add(added[len(added)-1])
		if e := added[random.IntN(len(added))]; random.IntN(2) == 0 {
			l.Settle(e)
			settled.Add(e)
		}
		e := draw()
		if l.Settled(e) != settled.Has(e) {
			t.Fatalf("%+v is settled: %v", e, l.Settled(e))
		}
	}
}
