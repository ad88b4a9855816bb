// Package quota shares a bounded table among peers of very different sizes.
package quota

import "tallyfold.org/tallyfold/internal/network/roster"

const (
	// MeanPerSecond is the mail of an average relay: 50,000 messages an hour.
	MeanPerSecond = 14
	// LargestPerSecond is the most that a relay can have and lose nothing to a quota.
	LargestPerSecond = 75 * MeanPerSecond
)

// Quota lets a peer use up to its most in the first half of the total. The
// second half is kept so that, whatever others have sent, each still gets an even share of it.
type Quota struct {
	total, most, least int
	used               int
	by                 map[roster.ID]int
}

// New shares a total among so many peers.
func New(total, most, peers int) *Quota {
	return &Quota{total: total, most: most, least: max(1, total/2/peers), by: map[roster.ID]int{}}
}

// Total returns the bound on all peers together.
func (q *Quota) Total() int { return q.total }

// Room says whether a peer may have one more.
func (q *Quota) Room(id roster.ID) bool {
	has := q.by[id]
	return q.used < q.total && (has < q.least || has < q.most && q.used < q.total/2)
}

// Take charges a peer for one more, if there is Room.
func (q *Quota) Take(id roster.ID) bool { return q.Charge(id, 1) }

// Charge is Take for several, which may overdraw the room.
func (q *Quota) Charge(id roster.ID, n int) bool {
	if !q.Room(id) {
		return false
	}
	q.used += n
	q.by[id] += n
	return true
}
