package holder

import (
	"errors"
	"slices"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/evidence"
)

// redate signs anew what this peer dated while its clock ran ahead, once that has been put
// right. It has accepted those sightings, and they would not count until their epoch came.
func (h *Holder) redate(current uint64) {
	var ahead []uint64
	for dated, s := range h.held {
		s.reached = s.reached || dated <= current
		if current > 0 && !s.reached && s.redated < len(s.order) && h.Genesis.StartOf(dated).Sub(h.Now.Wall) > 2*clock.Skew {
			ahead = append(ahead, dated)
		}
	}
	slices.Sort(ahead)
	for _, dated := range ahead {
		for s := h.held[dated]; s.redated < len(s.order); s.redated++ {
			item := s.order[s.redated]
			if item.Scheme() == evidence.Stamp {
				continue
			}
			if _, err := h.Observe(current, item, s.evidence[item][evidence.SignedBytes:]); errors.Is(err, ErrOverloaded) {
				return // The next tick goes on.
			}
		}
	}
}
