package plane

// This file is a shelf's rows in memory. They are most of a busy peer's heap, so it uses no map.

import (
	"encoding/binary"
	"hash/maphash"

	"tallyfold.org/tallyfold/internal/core/shelf"
)

type row struct {
	name   Name
	marks  Marks
	summed Marks // what those were when it was added
	places places
	at     shelf.Offset // of its entry
	told   uint64       // the seats of the mates that have named it in their present sessions
}

type rowList struct {
	rows []row
	// ways has a hint for each row, so that the lanes of 66 links can pass over most rows cheaply.
	ways []way
	// sums has the sum of the rows up to each multiple of sumEvery, and total that of them all.
	sums  []uint64
	total uint64
	// slots is a hash table of each report's last row, which has the marks of all its rows. It has their indexes plus one.
	slots []int32
}

const sumEvery = 16

// slotSeed keeps liars from choosing names that collide. Nothing that a peer does depends on it.
var slotSeed = maphash.MakeSeed()

// slot returns the one that has a name, or would have it. There is always a free one.
func (c *rowList) slot(name Name) *int32 {
	for i := maphash.Bytes(slotSeed, name[:]); ; i++ {
		if s := &c.slots[i&uint64(len(c.slots)-1)]; *s == 0 || c.rows[*s-1].name == name {
			return s
		}
	}
}

// indexOf returns that of a report's last row, or -1.
func (c *rowList) indexOf(name Name) int {
	if len(c.slots) == 0 {
		return -1
	}
	return int(*c.slot(name)) - 1
}

func (c *rowList) find(name Name) *row {
	if i := c.indexOf(name); i >= 0 {
		return &c.rows[i]
	}
	return nil
}

// latest yields each report's last row, in no order.
func (c *rowList) latest(yield func(*row) bool) {
	for _, s := range c.slots {
		if s > 0 && !yield(&c.rows[s-1]) {
			return
		}
	}
}

func (c *rowList) push(r row, w way) {
	r.summed = r.marks
	if len(c.rows)%sumEvery == 0 {
		c.sums = append(c.sums, c.total)
	}
	if 2*len(c.rows) >= len(c.slots) {
		c.slots = make([]int32, max(8, 2*len(c.slots)))
		for i := range c.rows {
			*c.slot(c.rows[i].name) = int32(i + 1)
		}
	}
	c.rows, c.ways, c.total = append(c.rows, r), append(c.ways, w), r.addTo(c.total)
	*c.slot(r.name) = int32(len(c.rows))
}

func (r *row) addTo(sum uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15 // Multiplying makes the order count.
	return sum*odd + binary.LittleEndian.Uint64(r.name[:]) + uint64(r.summed)
}

// cursorAt returns that of the first so many rows.
func (c *rowList) cursorAt(rows int) Cursor {
	if rows == len(c.rows) {
		return Cursor{rows, c.total}
	}
	sum := c.sums[rows/sumEvery]
	for i := rows - rows%sumEvery; i < rows; i++ {
		sum = c.rows[i].addTo(sum)
	}
	return Cursor{rows, sum}
}
