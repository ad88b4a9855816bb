package peer

// With no window, a report that comes very late finds the others of its epoch gone. A member cannot see
// which holders have yet to send what they confirmed, so it always keeps its reports for longer.

import (
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

// linger returns the first epoch whose reports the members keep, once those before the oldest have expired.
// With none to keep, the files need not wait.
func (p *Peer) linger(oldest uint64) uint64 {
	if stored := p.storedBytes(); p.ownTerm().keeper != nil || stored == 0 || stored > params.LingerBytes {
		return oldest
	}
	return max(p.calendar.firstStored, rules.Before(oldest, params.LingerEpochs))
}
