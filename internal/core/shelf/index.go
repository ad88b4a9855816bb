package shelf

// This file is the index in memory: a table that grows by linear hashing, with twelve bytes for each kept entry.

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A key stands for an item. It is keyed with the store's secret, so nobody can choose items that share a bucket.
type key uint64

func (s *Store) key(item evidence.Item) key {
	var room [len(s.secret) + 1 + evidence.MaxFingerprintBytes]byte
	hash := sha256.Sum256(append(append(room[:0], s.secret[:]...), item...))
	return key(binary.BigEndian.Uint64(hash[:]) >> (64 - keyBits))
}

// A row has all of its key but the lowest bits, which its bucket's number gives.
const (
	keyBits, bucketBits = 40, 8
	holderBits          = 24
	chunkBits           = 22
	withinBits          = 64 - holderBits - chunkBits

	// bucketRows is the mean length at which the table grows.
	bucketRows = 96
	// sweepRows bounds the work of a Drop.
	sweepRows = 1 << 19
)

// row is a key's tag, and in its other 64 bits a holder, a chunk and an offset within that.
type row struct{ tag, high, low uint32 }

func (k key) tag() uint32 { return uint32(k >> bucketBits) }

func (r row) rest() uint64  { return uint64(r.high)<<32 | uint64(r.low) }
func (r row) chunk() uint32 { return uint32(r.rest()>>withinBits) & (1<<chunkBits - 1) }

// A chunk is a stretch of a shelf. Naming it takes fewer bits than an epoch and an offset would, each with room for its worst case.
type chunk struct {
	shelf *shelf // nil once that is gone
	stretch
}

// A stretch is the bits of an offset and of a holder that a row has no room for.
type stretch struct {
	start   Offset
	holders roster.ID
}

type index struct {
	buckets [][]row
	live    int
	chunks  []chunk
	last    uint32 // the chunk of the last row that was added
	// A chunk's number is free again once a whole sweep, begun after its shelf went, has taken out its rows.
	retired, sweeping, free []uint32
	swept                   int // buckets
}

// newIndex has buckets for so many rows.
func newIndex(rows int) index {
	return index{buckets: make([][]row, max(1<<bucketBits, rows/bucketRows)), chunks: make([]chunk, 1)}
}

func (x *index) bucket(k key) int {
	mask := 1<<bits.Len(uint(len(x.buckets))) - 1
	if i := int(k) & mask; i < len(x.buckets) {
		return i
	}
	return int(k) & (mask >> 1)
}

func (x *index) add(sh *shelf, r savedRow) {
	rest := uint64(r.holder)<<(64-holderBits) | uint64(x.chunkOf(sh, r))<<withinBits | uint64(r.at)&(1<<withinBits-1)
	b := &x.buckets[x.bucket(r.key)]
	if len(*b) == cap(*b) {
		*b = withRoom(*b, len(*b)/16+1) // Go's own steps would waste a third.
	}
	*b = append(*b, row{r.key.tag(), uint32(rest >> 32), uint32(rest)})
	sh.kept++
	x.live++
}

func withRoom(rows []row, more int) []row {
	return append(slices.Grow([]row(nil), len(rows)+more), rows...)
}

func (x *index) chunkOf(sh *shelf, r savedRow) uint32 {
	c := chunk{sh, stretch{r.at >> withinBits << withinBits, r.holder >> holderBits << holderBits}}
	if x.chunks[x.last] == c {
		return x.last
	}
	number, known := sh.chunks[c.stretch]
	if !known {
		if sh.chunks == nil {
			sh.chunks = map[stretch]uint32{}
		}
		number = x.freeChunk()
		sh.chunks[c.stretch], x.chunks[number] = number, c
	}
	x.last = number
	return number
}

func (x *index) freeChunk() (number uint32) {
	if last := len(x.free) - 1; last >= 0 {
		number, x.free = x.free[last], x.free[:last]
		return number
	}
	x.chunks = append(x.chunks, chunk{})
	return uint32(len(x.chunks) - 1)
}

// full leaves a quarter of the chunks' numbers for rewrites. It takes 768 GiB of shelves.
func (x *index) full() bool { return len(x.chunks)-len(x.free) >= 1<<chunkBits*3/4 }

// tend does the share of growing and sweeping that one new row calls for.
func (x *index) tend() {
	x.sweep(1)
	if x.live <= bucketRows*len(x.buckets) {
		return
	}
	half := 1 << (bits.Len(uint(len(x.buckets))) - 1)
	old := &x.buckets[len(x.buckets)-half]
	moves := func(r row) bool { return r.tag&uint32(half>>bucketBits) != 0 }
	moved := slices.DeleteFunc(slices.Clone(*old), func(r row) bool { return !moves(r) })
	*old = withRoom(slices.DeleteFunc(*old, moves), 0)
	x.buckets = append(x.buckets, withRoom(moved, 0))
}

func (x *index) gone(r row) bool { return x.chunks[r.chunk()].shelf == nil }

func (x *index) place(r row) Place {
	c := x.chunks[r.chunk()]
	return Place{c.shelf.epoch, c.start + Offset(r.low&(1<<withinBits-1)), c.holders + roster.ID(r.rest()>>(64-holderBits))}
}

func (x *index) count(k key) (n int) {
	for _, r := range x.buckets[x.bucket(k)] {
		if r.tag == k.tag() && !x.gone(r) {
			if n++; n == MaxCount {
				break
			}
		}
	}
	return n
}

func (x *index) find(k key, into []Place) []Place {
	for _, r := range x.buckets[x.bucket(k)] {
		if r.tag == k.tag() && !x.gone(r) {
			into = append(into, x.place(r))
		}
	}
	return into
}

// Latest is Find for up to so many of the entries that were indexed last, in no order. It takes no longer for an item that has many.
func (s *Store) Latest(item evidence.Item, most int, into []Place) []Place {
	return s.index.latest(s.key(item), most, into, func(Place) bool { return true })
}

// Held is Find for one holder's entries on one shelf, in no order.
func (s *Store) Held(item evidence.Item, holder roster.ID, epoch uint64, into []Place) []Place {
	return s.index.latest(s.key(item), math.MaxInt, into, func(at Place) bool { return at.Holder == holder && at.Epoch == epoch })
}

func (x *index) latest(k key, most int, into []Place, wanted func(Place) bool) []Place {
	for _, r := range slices.Backward(x.buckets[x.bucket(k)]) {
		if r.tag != k.tag() || x.gone(r) || !wanted(x.place(r)) {
			continue
		}
		into = append(into, x.place(r))
		if most--; most <= 0 {
			break
		}
	}
	return into
}

// crowded gives each key with enough rows. A rough count spares most rows the exact one.
func (x *index) crowded(least int) (found []Crowd) {
	type crowd struct {
		rows int
		last Place
	}
	crowds := map[uint32]crowd{}
	for i, b := range x.buckets {
		var rough [256]int32
		for _, r := range b {
			rough[r.tag>>24]++
		}
		clear(crowds)
		for _, r := range b {
			if int(rough[r.tag>>24]) < least || x.gone(r) {
				continue
			}
			c, p := crowds[r.tag], x.place(r)
			if c.rows++; comparePlaces(p, c.last) >= 0 {
				c.last = p
			}
			crowds[r.tag] = c
		}
		for tag, c := range crowds {
			if c.rows >= least {
				found = append(found, Crowd{key(tag)<<bucketBits | key(i)&(1<<bucketBits-1), c.last})
			}
		}
	}
	return found
}

// retire hides a shelf's rows at once, and leaves their removal to sweep.
func (x *index) retire(sh *shelf) {
	for _, c := range slices.Sorted(maps.Values(sh.chunks)) {
		x.chunks[c].shelf, x.retired = nil, append(x.retired, c)
	}
	x.live -= sh.kept
}

// sweep goes on through the buckets, for about so many rows.
func (x *index) sweep(rows int) {
	for rows > 0 && len(x.sweeping)+len(x.retired) > 0 {
		if len(x.sweeping) == 0 {
			x.sweeping, x.retired = x.retired, nil
		}
		b := &x.buckets[x.swept]
		rows -= len(*b) + 1
		if *b = slices.DeleteFunc(*b, x.gone); len(*b) < cap(*b)*3/4 {
			*b = withRoom(*b, 0)
		}
		if x.swept++; x.swept == len(x.buckets) {
			x.free, x.sweeping, x.swept = append(x.free, x.sweeping...), nil, 0
		}
	}
}
