package clearing

import "time"

// A pace is so many bytes a second, after a burst.
type pace struct{ perSecond, burst int }

// pleaCostBytes is charged for each plea besides its length: it is checked, stored, and offered to every neighbour.
const pleaCostBytes = 4 << 10

func (p pace) timeFor(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(p.perSecond)
}

func (p pace) costOf(plea []byte) allowance { return allowance(p.timeFor(len(plea) + pleaCostBytes)) }

// An allowance is the time by which all that was spent will have been earned. A plea's size is
// known only once it has come, so unlike a [golang.org/x/time/rate.Limiter] it is asked first and charged later.
type allowance time.Duration

func (a allowance) whole(now time.Duration) bool { return time.Duration(a) <= now }

func (a allowance) open(now time.Duration, p pace) bool { return a.whole(now + p.timeFor(p.burst)) }

func (a allowance) after(now time.Duration, p pace, plea []byte) allowance {
	return max(a, allowance(now)) + p.costOf(plea)
}
