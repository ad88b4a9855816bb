package list

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sort"
	"strings"
	"sync"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const (
	chunkBytes = 4 << 10
	minSlots   = 16
	// maxCount is far more holders than a roster has peers.
	maxCount = 1<<23 - 1
)

// seed keeps those who choose fingerprints from choosing slots. Nothing that
// leaves this package depends on it.
var seed = maphash.MakeSeed()

// A key is an item with its hash, which serves for every table.
type key struct {
	item evidence.Item
	hash uint64
}

func keyOf(item evidence.Item) key { return key{item, maphash.String(seed, string(item))} }

func (k key) tag() byte { return byte(k.hash) &^ 1 }

// A table is one epoch's counts under one roster version. It takes half the memory of a map, and has
// next to nothing in it for the collector to follow. It only grows.
type table struct {
	epoch, version uint64
	// chunks have the items, each after its length, in the order of their coming.
	chunks []string
	last   strings.Builder // of the last chunk
	slots  []slot          // open-addressed, and at most four fifths full
	used   int
	// lower has, by stage and place, the count that has passed it, where a higher one has not.
	lower [stages]map[uint32]int
	// lateBy has that of each entry which has one, by place.
	lateBy map[uint32]uint64
	// order has places, by item. Readers of pages keep it, so it costs nothing where there are none.
	order    []uint32
	ordering sync.Mutex
}

// A slot has 32 bits of an item's place in the chunks, 7 of its hash, one for each stage, and 23 of its count. An empty one is 0.
type slot uint64

// A stage is one that a count passes after it is added. Each makes a list of its own, which takes next to no memory while it is nearly the whole.
type stage int

const (
	settled stage = iota
	shown
	stages
)

// bit is set in a slot whose count has yet to pass the stage.
func (g stage) bit() slot { return 1 << (23 + g) }

func (s slot) place() uint32 { return uint32(s >> 32) }
func (s slot) tag() byte     { return byte(s>>24) &^ 1 }
func (s slot) count() int    { return int(s & maxCount) }

func newSlot(place uint32, k key, count int) slot {
	return slot(place)<<32 | slot(k.tag())<<24 | settled.bit() | shown.bit() | slot(min(count, maxCount))
}

func newTable(epoch, version uint64) *table {
	return &table{epoch: epoch, version: version, slots: make([]slot, minSlots), lower: [stages]map[uint32]int{{}, {}}, lateBy: map[uint32]uint64{}}
}

// isFor says whether an entry belongs in it.
func (t *table) isFor(e Entry) bool { return t.epoch == e.CountedIn && t.version == e.Version }

// find returns the item's slot, or the empty one where it belongs.
func (t *table) find(k key) *slot {
	for i := int(k.hash >> 32 * uint64(len(t.slots)) >> 32); ; i++ {
		if i == len(t.slots) {
			i = 0
		}
		if s := t.slots[i]; s == 0 || s.tag() == k.tag() && t.itemAt(s.place()) == k.item {
			return &t.slots[i]
		}
	}
}

// entry returns an item's, which has a count of 0 if the table lacks it.
func (t *table) entry(k key) Entry { return t.entryIn(*t.find(k), k) }

func (t *table) entryIn(s slot, k key) Entry {
	e := Entry{Item: k.item, CountedIn: t.epoch, Version: t.version}
	if s != 0 {
		e.Count, e.LateBy = s.count(), t.lateBy[s.place()]
	}
	return e
}

// add is raise for a whole entry. Of two with the same count, it keeps the one that is less late.
func (t *table) add(k key, e Entry) evidence.Item {
	had, item := t.entry(k), t.raise(k, e.Count)
	if e.LateBy != had.LateBy && cmp.Or(cmp.Compare(e.Count, had.Count), cmp.Compare(had.LateBy, e.LateBy)) > 0 {
		t.lateBy[t.find(k).place()] = e.LateBy
	}
	return item
}

// raise makes an item's count at least the given one, which is positive. It
// returns the table's own copy of the item.
func (t *table) raise(k key, count int) evidence.Item {
	if 5*t.used >= 4*len(t.slots) {
		t.grow()
	}
	s := t.find(k)
	if *s == 0 {
		*s = newSlot(t.store(k.item), k, count)
	} else if count > s.count() {
		for g := range stages {
			if *s&g.bit() == 0 {
				t.lower[g][s.place()] = s.count()
			}
		}
		*s = newSlot(s.place(), k, count)
	}
	return t.itemAt(s.place())
}

// pass makes an item's count at a stage at least the given one, but no higher than its count.
func (t *table) pass(g stage, k key, count int) {
	switch s := t.find(k); {
	case *s&g.bit() == 0, count <= 0:
	case count >= s.count():
		*s &^= g.bit()
		delete(t.lower[g], s.place())
	default:
		t.lower[g][s.place()] = max(t.lower[g][s.place()], count)
	}
}

// entryAt is entry for the count that has passed a stage.
func (t *table) entryAt(g stage, k key) Entry {
	s := *t.find(k)
	e := t.entryIn(s, k)
	if s&g.bit() != 0 {
		e.Count = t.lower[g][s.place()]
	}
	return e
}

func (t *table) grow() {
	old := t.slots
	t.slots = make([]slot, len(old)*3/2)
	for _, s := range old {
		if s != 0 {
			*t.find(keyOf(t.itemAt(s.place()))) = s
		}
	}
}

func (t *table) store(item evidence.Item) (place uint32) {
	if t.last.Len() == 0 || t.last.Len()+1+len(item) > chunkBytes {
		t.last.Reset()
		t.last.Grow(chunkBytes)
		t.chunks = append(t.chunks, "")
	}
	place = uint32((len(t.chunks)-1)*chunkBytes + t.last.Len())
	t.last.WriteByte(byte(len(item)))
	t.last.WriteString(string(item))
	t.chunks[len(t.chunks)-1] = t.last.String()
	t.used++
	return place
}

func (t *table) itemAt(place uint32) evidence.Item {
	return firstItem(t.chunks[place/chunkBytes][place%chunkBytes:])
}

func firstItem(text string) evidence.Item { return evidence.Item(text[1 : 1+int(text[0])]) }

// items yields in the order of their coming.
func (t *table) items(yield func(evidence.Item) bool) {
	for _, rest := range t.chunks {
		for rest != "" {
			item := firstItem(rest)
			if rest = rest[1+len(item):]; !yield(item) {
				return
			}
		}
	}
}

func (t *table) countUpTo(item evidence.Item, order []uint32) int {
	return sort.Search(len(order), func(i int) bool { return t.itemAt(order[i]) > item })
}

// ordered returns the order, which is replaced and never changed. It first merges in any new items, whose places are the highest.
func (t *table) ordered() []uint32 {
	t.ordering.Lock()
	defer t.ordering.Unlock()
	if len(t.order) == t.used {
		return t.order
	}
	var fresh []uint32
	old, last := t.order, slices.Max(append([]uint32{0}, t.order...))
	for _, s := range t.slots {
		if s != 0 && (s.place() > last || old == nil) {
			fresh = append(fresh, s.place())
		}
	}
	slices.SortFunc(fresh, func(a, b uint32) int { return cmp.Compare(t.itemAt(a), t.itemAt(b)) })
	t.order = make([]uint32, 0, t.used)
	for _, place := range fresh {
		before := t.countUpTo(t.itemAt(place), old)
		t.order, old = append(append(t.order, old[:before]...), place), old[before:]
	}
	t.order = append(t.order, old...)
	return t.order
}
