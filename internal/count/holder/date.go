package holder

import (
	"errors"
	"slices"
	"sort"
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

// dating is when this peer put its own date on a sighting, by the clock that is never set.
type dating struct {
	item evidence.Item
	at   time.Duration
}

// redate signs anew what this peer dated in too late an epoch, once its clock has been set back. It has
// accepted those sightings, and they would not be counted together with others of their real time.
func (h *Holder) redate(current uint64) {
	if current == 0 {
		return
	}
	var ahead []uint64
	for dated, s := range h.held {
		if h.misdated(dated, s) {
			ahead = append(ahead, dated)
		}
	}
	slices.Sort(ahead)
	for _, dated := range ahead {
		for s := h.held[dated]; h.misdated(dated, s); s.datings = s.datings[1:] {
			first := s.datings[0]
			if _, err := h.observe(current, first.item, s.evidence[first.item][evidence.SignedBytes:], first.at); errors.Is(err, ErrOverloaded) {
				return // The next tick goes on.
			}
		}
	}
}

// misdated says whether the oldest of an epoch's sightings now seems to have come before it.
func (h *Holder) misdated(dated uint64, s *sightings) bool {
	return len(s.datings) > 0 && h.dateOf(s.datings[0].at).Before(h.Genesis.StartOf(dated))
}

// dateOf returns the date of a past moment, as this peer would reckon it now.
func (h *Holder) dateOf(at time.Duration) time.Time { return h.today().Add(at - h.Now.Mono) }

// note keeps the datings in order of time. Only one that has been mended can be out of it.
func (s *sightings) note(d dating) {
	after := sort.Search(len(s.datings), func(i int) bool { return s.datings[i].at > d.at })
	s.datings = slices.Insert(s.datings, after, d)
}
