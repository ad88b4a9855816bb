package flow

import (
	"container/heap"
	"time"
)

// FIFO is a first-in, first-out queue. The zero value is empty.
type FIFO[T any] struct {
	items []T
	head  int
}

// Len returns how many items wait.
func (q *FIFO[T]) Len() int { return len(q.items) - q.head }

// Push adds an item at the back.
func (q *FIFO[T]) Push(item T) {
	if len(q.items) == cap(q.items) && q.head > q.Len()/8 {
		live := copy(q.items, q.items[q.head:])
		clear(q.items[live:])
		q.items, q.head = q.items[:live], 0
	}
	q.items = append(q.items, item)
}

// Front returns the oldest item. There must be one, here and in Pop and PopBack.
func (q *FIFO[T]) Front() T { return q.items[q.head] }

// Pop removes the oldest item.
func (q *FIFO[T]) Pop() T {
	q.head++
	return q.release(&q.items[q.head-1])
}

// PopBack removes the newest item.
func (q *FIFO[T]) PopBack() T {
	last := &q.items[len(q.items)-1]
	q.items = q.items[:len(q.items)-1]
	return q.release(last)
}

// release frees an item's memory, and the queue's own after a burst.
func (q *FIFO[T]) release(place *T) (item T) {
	const kept = 64
	if item, *place = *place, item; q.Len() > 0 {
		return item
	}
	if q.items, q.head = q.items[:0], 0; cap(q.items) > kept {
		q.items = nil
	}
	return item
}

// Timers holds items until they are due. The zero value is empty.
type Timers[T any] struct{ heap timerHeap[T] }

type timer[T any] struct {
	due  time.Duration
	item T
}

// Len returns how many items wait.
func (t *Timers[T]) Len() int { return len(t.heap) }

// Set adds an item.
func (t *Timers[T]) Set(due time.Duration, item T) { heap.Push(&t.heap, timer[T]{due, item}) }

// Due says whether any item is.
func (t *Timers[T]) Due(now time.Duration) bool { return len(t.heap) > 0 && t.heap[0].due <= now }

// Pop removes the item that is due first. There must be one.
func (t *Timers[T]) Pop() T { return heap.Pop(&t.heap).(timer[T]).item }

type timerHeap[T any] []timer[T]

func (h timerHeap[T]) Len() int           { return len(h) }
func (h timerHeap[T]) Less(i, j int) bool { return h[i].due < h[j].due }
func (h timerHeap[T]) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timerHeap[T]) Push(x any)        { *h = append(*h, x.(timer[T])) }

func (h *timerHeap[T]) Pop() any {
	last := len(*h) - 1
	x := (*h)[last]
	(*h)[last], *h = timer[T]{}, (*h)[:last]
	return x
}
