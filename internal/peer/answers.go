package peer

import (
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/list"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Standing is what every answer rests on: the epoch, and for how long the list can be believed.
type Standing struct {
	// Epoch is 0 until the peer has caught up. It never decreases.
	Epoch uint64
	// HeardUntil is when, by Mono, most neighbours will have been silent for too long.
	HeardUntil time.Duration
	// CurrentUntil is when, by Mono, the list will be too old.
	CurrentUntil time.Duration
	// Gaps is set while most neighbours have a part of the list that this peer lacks.
	Gaps bool
}

// Stale returns why the peer is stale, or "". It is worked out when asked, so
// a peer that wakes from a pause knows before its first tick.
func (s Standing) Stale(now clock.Time) string {
	switch {
	case s.Epoch == 0:
		return "catching up"
	case now.Mono > s.HeardUntil:
		return "most neighbours are silent"
	case now.Mono > s.CurrentUntil:
		return "the list is old"
	case s.Gaps:
		return "the list has gaps"
	}
	return ""
}

// ListAge returns how old the newest edition is, or 0 while the peer has no epoch.
func (s Standing) ListAge(now clock.Time) time.Duration {
	if s.Epoch == 0 {
		return 0
	}
	return max(0, now.Mono-(s.CurrentUntil-editionLife))
}

// The states of a report.
const (
	Unsampled = "unsampled"
	Pending   = "pending"
	Saved     = "saved"
)

// Report is this peer's own report of an item in one epoch.
type Report struct {
	State    string
	Epoch    uint64
	Item     evidence.Item
	Holder   roster.ID
	Evidence []byte

	// These are empty until the epoch's beacon has come.
	Beacon         []byte
	Attempt        int
	CommitteeIndex int
	Committee      []roster.ID

	// These are empty until the report is saved.
	Receipts  []Receipt
	Inclusion Inclusion
}

// Receipt is a member's signature on the root of a bundle that it has synced.
type Receipt struct {
	Member    roster.ID
	Signature []byte
}

// Inclusion shows that a holder's reports are under a bundle's root.
type Inclusion struct {
	Digests       [][]byte
	Index, Leaves int
	Path          [][]byte
	Root          []byte
}

// Tally is what an item's committees said of it.
type Tally struct {
	Question  uint64
	Epoch     uint64
	Item      evidence.Item
	Committee []roster.ID
	// Count is the median of Tallies, and means something only with a Majority of them.
	Count    int
	Majority bool
	Tallies  []SignedTally
	// Reports has valid evidence only, once for each holder, in the order of holders.
	Reports []HeldReport
}

// SignedTally is one member's count.
type SignedTally struct {
	Member    roster.ID
	Count     int
	Signature []byte
}

// HeldReport is a holder with its evidence.
type HeldReport struct {
	Holder   roster.ID
	Evidence []byte
}

// Certificate shows to anyone with genesis and the roster that a jury listed an entry.
type Certificate struct {
	Entry         list.Entry
	RosterVersion uint64
	// Beacon is that of the edition's epoch, and draws the jury.
	Beacon  []byte
	Jurors  int
	Edition *wire.Notice
}

// Status is for operators.
type Status struct {
	Self          roster.ID
	RosterVersion uint64
	Peers         int
	Threshold     int
	// Beacon is the value for BeaconEpoch, the newest that the peer has.
	BeaconEpoch uint64
	Beacon      []byte
	// EditionLag is how long after their slots began the last editions came, by this peer's clock.
	EditionLag time.Duration
	Committee  int
	Roles      []string

	// Neighbours counts those of this epoch; of them, Linked are connected and Heard are answering.
	Neighbours, Linked, Heard int
	Silent                    []roster.ID // those that are not answering

	Listed         int
	Held           int // items that this peer holds
	PendingReports int
	TalliedReports int  // others' reports, kept as a member
	CatchingUp     bool // as a member: it does not yet sign counts
	LogDamaged     bool
	// Counters only go up. Their names are in snake_case.
	Counters map[string]uint64
}
