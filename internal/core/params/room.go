package params

import "time"

// What a holder keeps, and when it refuses more: see journal/one-queue-for-confirmed-mail.md and refusing-any-relay.md.
const (
	// MaxArrears is three and a half days of the planned mail, which is longer than a member may be absent. It takes about 450 MB of disk.
	MaxArrears = 1 << 22
	// MaxUndated bounds the mail that waits for the clock to be borne out. Those are in memory too, and take about 250 MB.
	MaxUndated = 1 << 20
	// FirstRenewals is how many a holder sends before any has a receipt.
	FirstRenewals = 512
	// SpareShare of the pace is kept for the arrears, and as much for overdue retries, while fresh mail is held back.
	SpareShare = 1.0 / 8
	// New mail goes ahead of what was refused before, while it comes at under LightShare of the pace.
	LightShare = 3.0 / 4
	// ShortWait is how much mail a peer keeps ready while its relay has more. That lasts until the relay tries again.
	ShortWait = time.Second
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
