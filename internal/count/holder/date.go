package holder

import (
	"errors"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/role"
)

// beaconTime is the earliest that the newest beacon can have been made, and when it came.
type beaconTime struct {
	made time.Time
	came time.Duration
}

func (h *Holder) noteBeacon(v *role.View) {
	if made := v.Start().Add(-h.BeaconLead() - clock.Skew); made.After(h.beacon.made) {
		h.beacon = beaconTime{made, h.Now.Mono}
	}
}

// today returns the date for this peer's own evidence: its clock's, unless
// the newest beacon shows that to be slow. Such evidence would expire early.
func (h *Holder) today() time.Time {
	if least := h.beacon.made.Add(h.Now.Mono - h.beacon.came); least.After(h.Now.Wall) {
		return least
	}
	return h.Now.Wall
}

// redate signs anew what this peer dated while its clock ran ahead, once that has been put
// right. It has accepted those sightings, and they would not count until their epoch came.
func (h *Holder) redate(current uint64) {
	var ahead []uint64
	for dated, s := range h.held {
		s.reached = s.reached || dated <= current
		if current > 0 && !s.reached && s.redated < len(s.order) && h.Genesis.StartOf(dated).Sub(h.today()) > 2*clock.Skew {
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
