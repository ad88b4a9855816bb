// Package tally is a member's set of (item, holder) for one epoch.
//
// Reports stay on disk; memory has only an index. Most items are seen once, so
// evidence is checked only when an item's holders are asked for. Until then it
// is unchecked, and nothing unchecked can displace a true report.
//
// Where a report is sent only once, a tally also counts those that it inherits from the epoch before.
package tally

import (
	"cmp"
	"hash/maphash"
	"slices"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Source is the seat of the mate that vouched for a report, or one of these.
type Source uint8

const (
	// Checked is a report whose evidence is known to hold.
	Checked Source = 255 - iota
	// Unvouched is a report that nobody answers for.
	Unvouched
	void // found false or damaged; the place can be used again
)

// Faults is told what checking a report brings to light.
type Faults interface {
	Forged(by Source)
	Damaged(at role.Extent)
}

// Tally indexes one epoch's reports.
type Tally struct {
	view   *role.View
	faults Faults
	before *Tally // that it inherits from, or nil
	// Items are known by a secret 64-bit hash. Should two collide, Holders tells them apart.
	seed   maphash.Seed
	items  map[uint64]chain
	blocks [][]slot // so that growing copies nothing
	slots  uint32
	// direct finds the slots of long chains without a walk.
	direct map[pair]*slot
	pairs  int

	frozen  []bucket
	spoiled bool
}

type pair struct {
	key uint64
	who
}

// who is a holder, and in its top bit whether the next epoch inherits the report. A holder can have
// one of each kind, or a liar could replay an older report to keep out the one that counts for longer.
type who uint32

const bequeathed = who(1 << 31)

func (w who) holder() roster.ID { return roster.ID(w &^ bequeathed) }

func (t *Tally) who(r evidence.Report) who {
	w := who(r.Holder) &^ bequeathed
	if t.view.Bequeaths(r.Evidence) {
		w |= bequeathed
	}
	return w
}

const longChain = 256

const blockSlots = 1 << 10

type chain struct{ first, length uint32 }

type slot struct {
	digest uint64
	at     uint64 // a role.Extent, then a Source in the low byte
	who
	next uint32
}

func (s *slot) source() Source       { return Source(s.at) }
func (s *slot) extent() role.Extent  { return role.Extent(s.at >> 8) }
func (s *slot) setSource(src Source) { s.at = s.at&^0xff | uint64(src) }

// New returns an empty tally.
func New(v *role.View, f Faults) *Tally {
	return &Tally{view: v, faults: f, seed: maphash.MakeSeed(), items: map[uint64]chain{}, direct: map[pair]*slot{}}
}

// Reset empties the tally.
func (t *Tally) Reset() {
	before := t.before
	*t = *New(t.view, t.faults)
	t.before = before
}

// Inherit counts here what another tally bequeaths, or with nil stops doing so.
func (t *Tally) Inherit(before *Tally) { t.before = before }

// Len returns the number of (item, holder) pairs.
func (t *Tally) Len() int { return t.pairs }

func (t *Tally) key(item evidence.Item) uint64 { return maphash.String(t.seed, string(item)) }

func (t *Tally) each(c chain, yield func(*slot) bool) {
	for i, n := c.first, c.length; n > 0; n-- {
		s := &t.blocks[i/blockSlots][i%blockSlots]
		if !yield(s) {
			return
		}
		i = s.next
	}
}

func (t *Tally) find(key uint64, c chain, w who) (found *slot) {
	if c.length >= longChain {
		return t.direct[pair{key, w}]
	}
	t.each(c, func(s *slot) bool {
		if s.who == w {
			found = s
		}
		return found == nil
	})
	return found
}

// Has says whether this very report is in the tally.
func (t *Tally) Has(r evidence.Report) bool {
	key := t.key(r.Item)
	s := t.find(key, t.chain(key), t.who(r))
	return s != nil && s.source() != void && s.digest == evidence.Short(r.Digest())
}

// Add indexes a report that is in the log. If its holder is new to the item, it
// returns how many the item may now have; otherwise 0.
func (t *Tally) Add(r evidence.Report, digest [32]byte, at role.Extent, from Source) int {
	key := t.key(r.Item)
	c := t.chain(key)
	added := slot{digest: evidence.Short(digest), at: uint64(at)<<8 | uint64(from), who: t.who(r)}
	if s := t.find(key, c, added.who); s != nil {
		if s.source() != void && s.digest != added.digest {
			t.check(r.Item, []*slot{s}) // The one that came first may be a forgery, made to keep this one out.
		}
		if s.source() != void {
			return 0
		}
		added.next = s.next
		*s = added
		return int(c.length + t.inherited(r.Item).length)
	}
	t.pairs++
	return int(t.link(key, c, added).length + t.inherited(r.Item).length)
}

// link puts a slot at the head of a key's chain.
func (t *Tally) link(key uint64, c chain, s slot) chain {
	if t.slots%blockSlots == 0 {
		t.blocks = append(t.blocks, make([]slot, blockSlots))
	}
	s.next, c = c.first, chain{t.slots, c.length + 1}
	t.blocks[t.slots/blockSlots][t.slots%blockSlots], t.items[key] = s, c
	t.slots++
	t.index(key)
	return c
}

// index puts a long chain's newest slot in direct, or all of them when it has just become long.
func (t *Tally) index(key uint64) {
	if c := t.items[key]; c.length >= longChain {
		t.each(c, func(s *slot) bool {
			t.direct[pair{key, s.who}] = s
			return c.length == longChain
		})
	}
}

// inherited returns an item's chain in the tally before, of which only some slots may count here.
func (t *Tally) inherited(item evidence.Item) chain {
	if t.before == nil {
		return chain{}
	}
	return t.before.chain(t.before.key(item))
}

// Names says whether any report of an item was sent in this epoch.
func (t *Tally) Names(item evidence.Item) bool { return t.chain(t.key(item)).length > 0 }

// Claims returns a bound on how many peers have been said to hold an item.
func (t *Tally) Claims(item evidence.Item) int {
	return int(t.chain(t.key(item)).length + t.inherited(item).length)
}

// counted returns the slots that count for an item: this epoch's, and those that it inherits.
func (t *Tally) counted(item evidence.Item) (own, inherited []*slot) {
	t.each(t.chain(t.key(item)), func(s *slot) bool {
		if s.source() != void {
			own = append(own, s)
		}
		return true
	})
	t.before.each(t.inherited(item), func(s *slot) bool {
		if s.source() != void && s.who&bequeathed != 0 {
			inherited = append(inherited, s)
		}
		return true
	})
	return own, inherited
}

// Claimed returns, in order, the peers that may hold an item, without reading or checking anything.
func (t *Tally) Claimed(item evidence.Item) []roster.ID {
	own, inherited := t.counted(item)
	holders := make([]roster.ID, 0, len(own)+len(inherited))
	for _, s := range append(own, inherited...) {
		holders = append(holders, s.holder())
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}

// Holders returns an item's reports whose evidence holds, one for each holder, in their order.
func (t *Tally) Holders(item evidence.Item) []evidence.Report {
	return t.Among(item, func(roster.ID) bool { return true })
}

// Among is Holders for only some peers, so that the rest cost nothing.
func (t *Tally) Among(item evidence.Item, wanted func(roster.ID) bool) []evidence.Report {
	own, inherited := t.counted(item)
	unwanted := func(s *slot) bool { return !wanted(s.holder()) }
	slices.Reverse(own) // The first to come is a holder's report.
	reports := t.check(item, slices.DeleteFunc(own, unwanted))
	if inherited = slices.DeleteFunc(inherited, unwanted); len(inherited) > 0 {
		reports = append(reports, t.before.check(item, inherited)...)
	}
	slices.SortStableFunc(reports, func(a, b evidence.Report) int { return cmp.Compare(a.Holder, b.Holder) })
	return slices.CompactFunc(reports, func(a, b evidence.Report) bool { return a.Holder == b.Holder })
}
