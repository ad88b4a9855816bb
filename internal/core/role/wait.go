package role

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
)

// Progress is the clock for every wait that ends in more work. It keeps step with the monotonic one while the peer
// keeps up, and runs up to params.MaxStretch times slower while it does not. So lateness does not make more work.
func (m Moment) Progress() time.Duration { return m.Mono - m.Lost }

// A Wait is one that ends in more work, such as a retry. The zero value is over.
type Wait struct {
	progress, mono time.Duration // It ends when either clock gets there.
}

// Wait begins one of some length, by Progress. However slow that is, it ends halfway from its length to an epoch's.
// One limit for all would end staggered waits together.
func (s Seat) Wait(now Moment, length time.Duration) Wait {
	return Wait{now.Progress() + length, now.Mono + max(length, (length+s.EpochLength())/2)}
}

// Until returns one that ends at a time of the monotonic clock.
func Until(mono time.Duration) Wait { return Wait{mono, mono} }

// Over says whether the wait has ended.
func (w Wait) Over(now Moment) bool { return now.Progress() >= w.progress || now.Mono >= w.mono }

// Waits holds items until their waits are over. The zero value is empty.
type Waits[T any] struct {
	byProgress, byMono flow.Timers[*waiter[T]]
}

type waiter[T any] struct {
	item T
	gone bool
}

// Add adds an item.
func (ws *Waits[T]) Add(w Wait, item T) {
	added := &waiter[T]{item: item}
	ws.byProgress.Set(w.progress, added)
	ws.byMono.Set(w.mono, added)
}

// Pop removes an item whose wait is over, if there is one.
func (ws *Waits[T]) Pop(now Moment) (item T, found bool) {
	if item, found = popDue(&ws.byMono, now.Mono); found {
		return item, true
	}
	return popDue(&ws.byProgress, now.Progress())
}

// Drain removes every item, and returns them in the order of their waits.
func (ws *Waits[T]) Drain() (items []T) {
	for ws.byProgress.Len() > 0 {
		if w := ws.byProgress.Pop(); !w.gone {
			items = append(items, w.item)
		}
	}
	*ws = Waits[T]{}
	return items
}

func popDue[T any](timers *flow.Timers[*waiter[T]], now time.Duration) (item T, found bool) {
	for timers.Due(now) {
		if w := timers.Pop(); !w.gone {
			item, *w = w.item, waiter[T]{gone: true}
			return item, true
		}
	}
	return item, false
}
