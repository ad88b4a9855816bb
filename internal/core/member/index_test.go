package member

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
)

func TestAnIndexIsASetThroughGrowthAndRemovals(t *testing.T) {
	random, x, want := rand.New(rand.NewPCG(1, 2)), newIndex(), map[uint64][]*slot{}
	items := make([]uint64, 3000)
	for i := range items {
		items[i] = random.Uint64() &^ (uint64(i%2) * 0xfe000000_00000ff0) // Half share their tags, and crowd the table.
	}
	for range 20_000 {
		s := slot{item: items[random.IntN(1+random.IntN(len(items)))], holder: roster.ID(random.IntN(4)) << 29, source: uint8(255 * random.IntN(2))}
		at := slices.IndexFunc(want[s.item], func(had *slot) bool { return had.holder == s.holder && had.source == s.source })
		switch got := x.get(s.item, s.holder, int(s.source)); {
		case at < 0 && got == nil:
			want[s.item] = append(want[s.item], x.add(s))
		case at >= 0 && got == want[s.item][at]:
			x.remove(got)
			want[s.item] = slices.Delete(want[s.item], at, at+1)
		default:
			t.Fatalf("for %+v it has %+v", s, got)
		}
	}
	for item, slots := range want {
		slices.SortFunc(slots, func(a, b *slot) int { return cmp.Or(cmp.Compare(a.holder, b.holder), cmp.Compare(a.source, b.source)) })
		if got := slices.Collect(x.of(item)); !slices.Equal(got, slots) {
			t.Fatalf("item %x has %d slots, or another order, and should have %d", item, len(got), len(slots))
		}
		if holders := len(slices.CompactFunc(slots, func(a, b *slot) bool { return a.holder == b.holder })); x.holders(item, 9) != holders {
			t.Fatalf("item %x has %d holders, and not %d", item, holders, x.holders(item, 9))
		}
	}
}
