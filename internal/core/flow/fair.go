package flow

import (
	"math/bits"
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// Sender says whose share of a queue something takes: the link that it came
// by, and the seat of the peer where it began. A liar can make up origins, but
// there are few seats, and it cannot make up links.
type Sender struct {
	Link roster.ID
	Seat int
}

// ByLength stands in for a seat, so that short messages need not wait behind long ones. A flood makes batches and proposals long.
func ByLength(bytes int) (seat int) { return -1 - bits.Len(uint(bytes))/2 }

// Fair is a bounded queue that is fair to links, and within a link to seats.
//
// Invariant: the next item is the oldest of the sender that has been served least, and an item is dropped
// only from the sender that has most waiting. So whoever asks for less than an equal share gets all of it, and at once.
type Fair[T any] struct {
	len      int
	maxBytes int
	root     branch[T]
	last     [2]*branch[T] // the link and seat of the last item served
	dropped  uint64
}

// A branch is all links, one link, or one seat of a link.
type branch[T any] struct {
	bytes  int   // waiting
	served int64 // the cost of what it has had
	floor  int64 // what its last child to be served had had

	children map[int]*branch[T]
	waiting  []*branch[T] // the children that have items
	items    FIFO[sized[T]]
}

type sized[T any] struct {
	item  T
	bytes int
}

// Overhead is about what a message takes in a queue, besides its body.
const Overhead = 128

// NewFair returns a queue that holds so many bytes.
func NewFair[T any](maxBytes int) *Fair[T] { return &Fair[T]{maxBytes: maxBytes} }

// Len returns how many items wait.
func (q *Fair[T]) Len() int { return q.len }

// Dropped returns how many items have been dropped.
func (q *Fair[T]) Dropped() uint64 { return q.dropped }

// Bytes returns the size of those that wait.
func (q *Fair[T]) Bytes() int { return q.root.bytes }

// Push adds an item of a positive size, and returns those that were dropped to make room.
func (q *Fair[T]) Push(from Sender, item T, bytes int) (dropped []T) {
	q.len, q.root.bytes = q.len+1, q.root.bytes+bytes
	q.root.enter(int(from.Link), bytes).enter(from.Seat, bytes).items.Push(sized[T]{item, bytes})
	for q.root.bytes > q.maxBytes {
		link := q.root.longest()
		seat := link.longest()
		dropped = append(dropped, q.remove(link, seat, seat.items.PopBack()))
	}
	q.dropped += uint64(len(dropped))
	return dropped
}

// Pop removes the next item. There must be one. The caller then calls Charge.
func (q *Fair[T]) Pop() T {
	link := q.root.leastServed()
	seat := link.leastServed()
	q.last = [2]*branch[T]{link, seat}
	return q.remove(link, seat, seat.items.Pop())
}

// Charge counts the cost of the last item against its sender.
func (q *Fair[T]) Charge(cost int64) {
	q.last[0].served += cost
	q.last[1].served += cost
}

func (q *Fair[T]) remove(link, seat *branch[T], s sized[T]) T {
	q.root.bytes -= s.bytes
	q.root.leave(link, s.bytes)
	link.leave(seat, s.bytes)
	q.len--
	return s.item
}

func (b *branch[T]) enter(key, bytes int) *branch[T] {
	child := b.children[key]
	if child == nil {
		if b.children == nil {
			b.children = map[int]*branch[T]{}
		}
		child = &branch[T]{}
		b.children[key] = child
	}
	if child.bytes == 0 {
		child.served = max(child.served, b.floor) // Being idle earns nothing.
		b.waiting = append(b.waiting, child)
	}
	child.bytes += bytes
	return child
}

func (b *branch[T]) leave(child *branch[T], bytes int) {
	if child.bytes -= bytes; child.bytes == 0 {
		i := slices.Index(b.waiting, child)
		b.waiting = slices.Delete(b.waiting, i, i+1)
	}
}

func (b *branch[T]) leastServed() *branch[T] {
	least := b.waiting[0]
	for _, child := range b.waiting[1:] {
		if child.served < least.served {
			least = child
		}
	}
	b.floor = least.served
	return least
}

func (b *branch[T]) longest() *branch[T] {
	return slices.MaxFunc(b.waiting, func(x, y *branch[T]) int { return x.bytes - y.bytes })
}
