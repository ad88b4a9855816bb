package flow

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
)

// A Line keeps the order in which things first came, though they wait elsewhere, and come again in batches of any order.
// It forgets all once it has params.RefusalsRemembered. The zero value is empty.
type Line struct {
	numbers map[uint64]int // by key; 0 for one that has been served
	last    int
	// first is the least mean number of the batches that have lately been sent away. It lapses, as that one may not come again.
	first      int
	firstUntil time.Duration
}

// Len returns how many have yet to leave.
func (l *Line) Len() int { return len(l.numbers) }

// Has says whether a key has joined, and not left.
func (l *Line) Has(key uint64) bool {
	_, has := l.numbers[key]
	return has
}

// Served says whether a key waits only for the rest of its batch.
func (l *Line) Served(key uint64) bool {
	number, has := l.numbers[key]
	return has && number == 0
}

// Join takes a batch that is sent away, and those of it that are served all the same.
func (l *Line) Join(now time.Duration, keys, served []uint64) {
	if l.numbers == nil || len(l.numbers) >= params.RefusalsRemembered {
		l.numbers = map[uint64]int{}
	}
	cameBefore := false
	for _, key := range keys {
		if l.Has(key) {
			cameBefore = true
		} else {
			l.last++
			l.numbers[key] = l.last
		}
	}
	if mean := l.mean(keys); cameBefore && (mean <= l.first || now >= l.firstUntil) {
		l.first, l.firstUntil = mean, now+params.RelayTurn
	}
	for _, key := range served {
		l.numbers[key] = 0
	}
	l.first += len(served)
}

// IsNext says whether no batch that keeps coming is clearly older than one.
func (l *Line) IsNext(now time.Duration, keys []uint64) bool {
	return now >= l.firstUntil || l.mean(keys) <= l.first+len(keys)/2
}

// Leave takes a batch that has been let in.
func (l *Line) Leave(keys []uint64) {
	for _, key := range keys {
		if l.numbers[key] > 0 {
			l.first++
		}
		delete(l.numbers, key)
	}
}

func (l *Line) mean(keys []uint64) int {
	sum := 0
	for _, key := range keys {
		number, has := l.numbers[key]
		if !has {
			number = l.last + len(keys)
		}
		sum += number
	}
	return sum / max(1, len(keys))
}
