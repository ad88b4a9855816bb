// Package chime gives a process's periodic chores one clock, so that they wake it together.
// A wake-up costs more than most of them do: see journal/daemons-share.md.
package chime

import (
	"math/rand/v2"
	"time"
)

// phase keeps the processes of one machine from all waking at once.
var phase = rand.N(time.Hour)

// Next is [time.After] for the next whole number of periods, which is at most one away.
func Next(period time.Duration) <-chan time.Time {
	return time.After(period - time.Duration(uint64(time.Now().Add(phase).UnixNano())%uint64(period)))
}
