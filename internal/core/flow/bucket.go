// Package flow is how the core shares out what is scarce: queues that are fair to
// their senders, token buckets, a ranking of items by how loud their holders are, and the pace.
//
// It knows nothing of what it carries.
package flow

import "time"

// Bucket is a token bucket. It starts full, and can be overdrawn by as much as it holds.
type Bucket struct {
	perSecond, burst float64
	tokens           float64
	at               time.Duration
}

// NewBucket returns a bucket that fills at a rate, up to a burst.
func NewBucket(perSecond, burst float64) Bucket {
	return Bucket{perSecond: perSecond, burst: burst, tokens: burst}
}

// Tokens returns how many there are. A debt is negative.
func (b *Bucket) Tokens(now time.Duration) float64 {
	if now > b.at {
		b.tokens, b.at = min(b.burst, b.tokens+b.perSecond*(now-b.at).Seconds()), now
	}
	return b.tokens
}

// Resize changes the rate, as of the last call, and the burst.
func (b *Bucket) Resize(now time.Duration, perSecond, burst float64) {
	b.perSecond, b.burst = perSecond, burst
	b.Tokens(now)
}

// Spend takes tokens, whether or not they are there. A negative number gives some.
func (b *Bucket) Spend(now time.Duration, tokens float64) {
	b.tokens = min(b.burst, max(-b.burst, b.Tokens(now)-tokens))
}

// Take takes one token if there is one.
func (b *Bucket) Take(now time.Duration) bool {
	if b.Tokens(now) < 1 {
		return false
	}
	b.tokens--
	return true
}
