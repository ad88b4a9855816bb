package params

import "time"

// What a holder keeps, and when it refuses more: see journal/one-queue-for-confirmed-mail.md and refusing-any-relay.md.
const (
	// MaxUndated bounds the mail that waits for the clock to be borne out. Those are in memory too, and take about 250 MB.
	MaxUndated = 1 << 20
	// RelayTurn is by when a relay has sent a refused batch again: twice what it is asked to wait.
	RelayTurn = 2 * time.Second
	// LongestDelay is for how long a crowded peer keeps a refusal back. It is well within a client's patience.
	LongestDelay = 4 * time.Second
	// RefusalsRemembered bounds the items that a full peer knows again.
	RefusalsRemembered = 1 << 20
)

// LongestWait is for how long confirmed mail may wait for the pace. The rest of promise 1's two epochs is for its listing, and the lease.
func LongestWait(epoch time.Duration) time.Duration {
	return max(epoch, min(LongestBatch(epoch), 2*epoch-Lease(epoch)-Firm))
}

// LongestBatch is how long one batch may take to send. Any more is taken in parts, which may have to be sent twice.
func LongestBatch(epoch time.Duration) time.Duration { return epoch * 3 / 2 }
