package sim

import (
	"cmp"
	"slices"
	"time"
)

// agenda is a heap of things that fall due: by time, and then in the order in which they were added.
// It does not use container/heap, which would allocate for each of them.
type agenda[T any] struct {
	heap  []entry[T]
	added uint64
}

type entry[T any] struct {
	at    time.Duration
	order uint64
	what  T
}

func (e *entry[T]) before(other *entry[T]) bool {
	if e.at != other.at {
		return e.at < other.at
	}
	return e.order < other.order
}

func (a *agenda[T]) len() int { return len(a.heap) }

func (a *agenda[T]) add(at time.Duration, what T) {
	a.added++
	a.push(entry[T]{at, a.added, what})
}

// push can also put back an entry that was taken, which keeps its place.
func (a *agenda[T]) push(e entry[T]) {
	i := len(a.heap)
	a.heap = append(a.heap, e)
	for i > 0 && e.before(&a.heap[(i-1)/2]) {
		a.heap[i] = a.heap[(i-1)/2]
		i = (i - 1) / 2
	}
	a.heap[i] = e
}

// pop removes the first entry.
func (a *agenda[T]) pop() entry[T] {
	n := len(a.heap) - 1
	first, last := a.heap[0], a.heap[n]
	i := 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && a.heap[child+1].before(&a.heap[child]) {
			child++
		}
		if !a.heap[child].before(&last) {
			break
		}
		a.heap[i], i = a.heap[child], child
	}
	a.heap[i] = last
	a.heap[n] = entry[T]{}
	a.heap = a.heap[:n]
	return first
}

// takeDue moves all that is due into an empty slice, in the order in which it was added.
func (a *agenda[T]) takeDue(now time.Duration, due []entry[T]) []entry[T] {
	for len(a.heap) > 0 && a.heap[0].at <= now {
		due = append(due, a.pop())
	}
	slices.SortFunc(due, func(x, y entry[T]) int { return cmp.Compare(x.order, y.order) })
	return due
}
