package tip

import (
	"hash/maphash"
	"slices"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/quota"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// table is one generation of tips. Nearly all are of items seen once, so it
// keeps only a secret hash of the item, and nothing for the collector to follow.
type table struct {
	first  map[uint64]uint32 // a slot's number, from 1
	blocks [][]slot
	slots  uint32
	// What comes down the lane is charged to its holder, and what is shared to the mate.
	holders, mates *quota.Quota
}

const blockSlots = 1 << 8

type slot struct {
	next     uint32
	holder   roster.ID
	state    state
	lane     uint8 // that it came down, if it is unchecked: a stand-in serves two
	direct   bool
	evidence [evidence.SignedBytes]byte
}

type state uint8

const (
	unchecked state = iota
	checked         // and shared, if it came down the lane
	void
)

func (t *table) add(key uint64, r evidence.Report, st state, f post.Flow) {
	if t.slots%blockSlots == 0 {
		t.blocks = append(t.blocks, make([]slot, blockSlots))
	}
	t.blocks[t.slots/blockSlots][t.slots%blockSlots] = slot{t.first[key], r.Holder, st, uint8(f.Lane), f.Direct, [evidence.SignedBytes]byte(r.Evidence)}
	t.slots++
	t.first[key] = t.slots
}

func (s *Spotter) key(item evidence.Item) uint64 { return maphash.String(s.seed, string(item)) }

// tips returns the newest tip of an item from each holder that has one which may still count.
func (s *Spotter) tips(item evidence.Item) (tips []*slot) {
	key := s.key(item)
	for _, t := range slices.Backward(s.tables) {
		for i := t.first[key]; i != 0; {
			tip := &t.blocks[(i-1)/blockSlots][(i-1)%blockSlots]
			if i = tip.next; tip.state != void && s.timely(tip.evidence[:]) && from(tips, tip.holder) == nil {
				tips = append(tips, tip)
			}
		}
	}
	return tips
}

func from(tips []*slot, holder roster.ID) *slot {
	for _, tip := range tips {
		if tip.holder == holder {
			return tip
		}
	}
	return nil
}
