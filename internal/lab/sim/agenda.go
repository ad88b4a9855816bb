package sim

import "time"

// agenda is a heap of events, ordered by time, and then in the order in which they were added.
// It does not use container/heap, which would allocate for each of them.
type agenda struct {
	heap  []event
	added uint64
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

func (e *event) before(other *event) bool {
	if e.at != other.at {
		return e.at < other.at
	}
	return e.order < other.order
}

func (a *agenda) len() int { return len(a.heap) }

func (a *agenda) add(at time.Duration, do func()) {
	a.added++
	e, i := event{at, a.added, do}, len(a.heap)
	a.heap = append(a.heap, e)
	for i > 0 && e.before(&a.heap[(i-1)/2]) {
		a.heap[i] = a.heap[(i-1)/2]
		i = (i - 1) / 2
	}
	a.heap[i] = e
}

// pop removes the first event.
func (a *agenda) pop() event {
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
	a.heap[n] = event{}
	a.heap = a.heap[:n]
	return first
}
