package peer

// With no window, a report that comes very late finds the others of its epoch gone. A member cannot see
// which holders have yet to send what they confirmed, so it always keeps its reports for longer.

import (
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

// linger returns the first epoch whose reports the members keep, once those before the oldest have expired.
func (p *Peer) linger(oldest uint64) uint64 {
	if p.ownTerm().keeper != nil || p.now.StoredBytes > params.LingerBytes {
		return oldest
	}
	return max(p.calendar.firstStored, rules.Before(oldest, params.LingerEpochs))
}
