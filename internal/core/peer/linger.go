//go:build !streams

package peer

// With no window, a report that comes very late finds the others of its epoch gone. Full machines and cuts make reports that late,
// so members that see either keep theirs for longer.

import (
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

// linger returns the first epoch whose reports the members keep, once those before the oldest have expired.
func (p *Peer) linger(oldest uint64) uint64 {
	if p.ownTerm().keeper != nil || p.now.Mono >= p.lingersUntil || p.now.StoredBytes > params.LingerBytes {
		return oldest
	}
	return max(p.firstStored, rules.Before(oldest, params.LingerEpochs))
}

// noteLateness is called at least once a second.
func (p *Peer) noteLateness() {
	if p.now.Pressed || p.late.Len() > 0 || p.survey.Heard < len(p.neighbours()) {
		p.lingersUntil = p.now.Mono + p.cfg.Genesis.Epoch
	}
}
