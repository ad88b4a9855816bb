package juror

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
)

// lately is a map that forgets after one or two spans. A span is how far behind a proposer can be, and the life of its ballot.
type lately[K comparable, V any] struct {
	newer, older map[K]V
	turnAt       time.Duration
}

func (l *lately[K, V]) age(now time.Duration) {
	if now >= l.turnAt {
		l.newer, l.older, l.turnAt = nil, l.newer, now+params.Lag+params.BallotLife
	}
}

func (l *lately[K, V]) put(key K, value V) {
	if l.newer == nil {
		l.newer = map[K]V{}
	}
	l.newer[key] = value
}

func (l *lately[K, V]) get(key K) (value V, found bool) {
	if value, found = l.newer[key]; !found {
		value, found = l.older[key]
	}
	return value, found
}

func (l *lately[K, V]) has(key K) bool {
	_, found := l.get(key)
	return found
}
