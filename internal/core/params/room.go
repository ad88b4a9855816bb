package params

import "time"

// What a holder keeps, and when it refuses more: see journal/one-queue-for-confirmed-mail.md.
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
	// ShortWait is how much mail a peer keeps ready while its relay has more. New mail waits behind that.
	ShortWait = time.Second / 2
	// RelayTurn is by when a relay has sent a refused batch again: twice what it is asked to wait.
	RelayTurn = 2 * time.Second
	// Rereads is how many sightings a full peer reads and refuses again, before it refuses large batches unread.
	Rereads = 1000
	// RefusalsRemembered bounds the items that a full peer knows again.
	RefusalsRemembered = 1 << 20
)

// LongestWait is for how long confirmed mail may wait for the pace. The rest of promise 1's two epochs is for its listing.
func LongestWait(epoch time.Duration) time.Duration { return epoch * 5 / 4 }
