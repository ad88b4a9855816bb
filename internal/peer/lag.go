package peer

import (
	"slices"
	"time"
)

// lagWindow is how many editions a peer judges its own clock by.
const lagWindow = 15

// lags has how long after its slot began each of the last editions came. It is
// only for operators: the protocol never corrects a clock.
type lags struct {
	recent [lagWindow]time.Duration
	seen   int
}

func (l *lags) add(lag time.Duration) {
	l.recent[l.seen%lagWindow] = lag
	l.seen++
}

// median is 0 until a third of the window is full. One edition would not do:
// an editor whose own clock is fast has it certified up to 5 s early.
func (l *lags) median() time.Duration {
	if l.seen < lagWindow/3 {
		return 0
	}
	sorted := slices.Sorted(slices.Values(l.recent[:min(l.seen, lagWindow)]))
	return sorted[len(sorted)/2]
}
