package plane

// This file is a shelf's rows in memory. They are most of a busy peer's heap, so it uses no map.

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"

	"tallyfold.org/tallyfold/internal/core/shelf"
)

type row struct {
	name   Name
	marks  Marks
	summed Marks  // what those were when it was added
	told   uint64 // the seats of the mates that have named it in their present sessions
	places places
	at     shelf.Offset // of its entry
}

type rowList struct {
	// runs has the rows, runRows at a time. One slice would have to be copied as it grew.
	runs [][]row
	// ways has a hint for each row, so that the lanes of 66 links can pass over most rows cheaply.
	ways []way
	// sums has the sum of the rows up to each multiple of sumEvery, and total that of them all.
	sums  []uint64
	total uint64
	// slots is a hash table of each report's last row, which has the marks of all its rows.
	// A slot has that row's index plus one. Its spare bits are from the name's hash, so that few other rows are looked at.
	slots []uint32
	// warmth only keeps the compiler from leaving out the reads of warm.
	warmth uint64
}

const sumEvery, runRows = 16, 1024

func (c *rowList) size() int { return len(c.ways) }

func (c *rowList) row(index int) *row { return &c.runs[uint(index)/runRows][uint(index)%runRows] }

// slotKeys keep liars from choosing names that collide. Nothing that a peer does depends on them.
var slotKeys = [2]uint64{maphash.Comparable(maphash.MakeSeed(), 0), maphash.Comparable(maphash.MakeSeed(), 0)}

func (n *Name) hash() uint32 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(n[:])^slotKeys[0], uint64(binary.LittleEndian.Uint32(n[8:]))^slotKeys[1])
	return uint32(high ^ low)
}

// slot returns the one that has a name, or would have it, and the spare bits of that. There is always a free one.
func (c *rowList) slot(name *Name) (_ *uint32, spare uint32) {
	hash, mask := name.hash(), uint32(len(c.slots)-1)
	spare = hash &^ mask
	for i := hash; ; i++ {
		if s := &c.slots[i&mask]; *s == 0 || *s&^mask == spare && c.row(c.indexIn(*s)).name == *name {
			return s, spare
		}
	}
}

// indexIn returns that of a slot's row, or -1.
func (c *rowList) indexIn(slot uint32) int { return int(slot)&(len(c.slots)-1) - 1 }

// indexOf returns that of a report's last row, or -1.
func (c *rowList) indexOf(name Name) int {
	if len(c.slots) == 0 {
		return -1
	}
	s, _ := c.slot(&name)
	return c.indexIn(*s)
}

func (c *rowList) find(name Name) *row {
	if i := c.indexOf(name); i >= 0 {
		return c.row(i)
	}
	return nil
}

// warm reads the slots and rows of up to a page of names, which are about to be looked up. A peer wakes with cold caches,
// and waits for as long for many reads that do not depend on each other as for one.
func (c *rowList) warm(names []Name) {
	if c.size() == 0 {
		return
	}
	var room [PageRows]uint32
	slots, mask := room[:min(len(names), PageRows)], uint32(len(c.slots)-1)
	for i := range slots {
		slots[i] = c.slots[names[i].hash()&mask]
	}
	for _, s := range slots {
		r := c.row(max(0, c.indexIn(s)))
		c.warmth += uint64(r.name[0]) + r.told
	}
}

// latest yields each report's last row, in no order.
func (c *rowList) latest(yield func(*row) bool) {
	for _, s := range c.slots {
		if s > 0 && !yield(c.row(c.indexIn(s))) {
			return
		}
	}
}

func (c *rowList) push(r row, w way) {
	r.summed = r.marks
	if c.size()%sumEvery == 0 {
		c.sums = append(c.sums, c.total)
	}
	if 3*c.size() >= 2*len(c.slots) {
		c.slots = make([]uint32, max(8, 2*len(c.slots)))
		for i := range c.size() {
			c.point(i)
		}
	}
	if c.size()%runRows == 0 {
		c.runs = append(c.runs, make([]row, 0, min(c.size(), runRows)))
	}
	last := &c.runs[len(c.runs)-1]
	*last, c.ways, c.total = append(*last, r), append(c.ways, w), r.addTo(c.total)
	c.point(c.size() - 1)
}

// point makes a row its report's last.
func (c *rowList) point(index int) {
	s, spare := c.slot(&c.row(index).name)
	*s = spare | uint32(index+1)
}

func (r *row) addTo(sum uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15 // Multiplying makes the order count.
	return sum*odd + binary.LittleEndian.Uint64(r.name[:]) + uint64(r.summed)
}

// cursorAt returns that of the first so many rows.
func (c *rowList) cursorAt(rows int) Cursor {
	if rows == c.size() {
		return Cursor{rows, c.total}
	}
	sum := c.sums[rows/sumEvery]
	for i := rows - rows%sumEvery; i < rows; i++ {
		sum = c.row(i).addTo(sum)
	}
	return Cursor{rows, sum}
}
