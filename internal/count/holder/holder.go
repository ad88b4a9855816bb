// Package holder is a peer's work for its own mail: it keeps what the relay has
// seen, reports each item so that it counts in every epoch for which it holds it,
// and goes on until a committee has saved the report.
//
// A majority of receipts can be all liars', so it does not stop there: it also
// asks down every lane whether the bundle really came, and sends the report again
// to whoever says no.
package holder

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/quota"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/wire"
)

// Observe's errors that are not the observation's fault.
var (
	ErrOverloaded = errors.New("this node has more than it can take; try again shortly")
	ErrDisk       = errors.New("this node's disk has failed")
)

// Holder has a peer's sightings, and an Outbox for each epoch.
type Holder struct {
	*role.Kit
	sighted  func(evidence.Report)
	held     map[uint64]*sightings // by the epoch of their evidence
	outboxes map[uint64]*Outbox
	routes   map[routeKey]*route
	gate     gate
	beacon   beaconTime
}

type sightings struct {
	evidence map[evidence.Item][]byte
	order    []evidence.Item
	// datings has those that are not stamped, and have not been given an earlier date too.
	datings []dating
}

// New returns a holder that holds nothing, and tells sighted of each new sighting, and again of one that may have been lost.
func New(k *role.Kit, sighted func(evidence.Report)) *Holder {
	return &Holder{Kit: k, sighted: sighted, held: map[uint64]*sightings{}, outboxes: map[uint64]*Outbox{}, routes: map[routeKey]*route{}}
}

// Observe checks and logs a sighting made in the given epoch, and returns the
// epoch of its evidence. A repeat changes nothing.
func (h *Holder) Observe(current uint64, item evidence.Item, proof []byte) (uint64, error) {
	return h.observe(current, item, proof, h.Now.Mono)
}

func (h *Holder) observe(current uint64, item evidence.Item, proof []byte, at time.Duration) (uint64, error) {
	if h.gate.refuses() {
		h.Counters["observations_refused"]++
		return 0, ErrOverloaded
	}
	attested, own := h.attest(item, proof, h.dateOf(at))
	r := evidence.Report{Item: item, Holder: h.Self, Evidence: attested}
	date := evidence.Date(r.Evidence)
	dated := h.Genesis.EpochAt(date)
	if ahead := date.Sub(h.Now.Wall); ahead > 2*clock.Skew && !own && len(r.Evidence) == evidence.SignedBytes {
		return 0, fmt.Errorf("the evidence is dated %v ahead of this node's clock", ahead)
	}
	rules := evidence.Rules{Genesis: h.Genesis, Network: h.Network, Rosters: h.Rosters, Epoch: max(dated, current)}
	check := rules.Check
	if own {
		check = rules.CheckOwn
	}
	if err := check(r); err != nil {
		return 0, err
	}
	if s := h.held[dated]; s == nil || s.evidence[item] == nil {
		if s != nil && len(s.order) >= int(quota.LargestPerSecond*h.Genesis.Epoch.Seconds()) {
			return 0, ErrOverloaded
		}
		if _, ok := h.Disk.Append(dated, &wire.Record_Sighting{Sighting: r.Pack(nil)}); !ok {
			return 0, ErrDisk
		}
		h.gate.taken++
		h.Counters["observations_taken"]++
		h.hold(dated, r, at)
		h.sighted(r)
	}
	h.Disk.Want(h.Disk.Appended())
	return dated, nil
}

// attest returns the evidence for what a relay has shown. Unless that is a stamp, it takes this peer's own signature.
func (h *Holder) attest(item evidence.Item, shown []byte, date time.Time) (attested []byte, own bool) {
	switch key := h.KeyAt(h.Genesis.EpochAt(date)); {
	case key != nil && item.Scheme() == evidence.Claim:
		return evidence.NewClaim(h.Network, key, item.Fingerprint(), h.Self, date), true
	case key != nil && item.Scheme() == evidence.DKIM:
		return evidence.NewDKIM(h.Network, key, item.Fingerprint(), shown, h.Self, date), true
	}
	return slices.Clone(shown), false
}

// Replay holds a sighting that is in the log.
func (h *Holder) Replay(dated uint64, packed []byte) {
	if r, err := evidence.Read(wire.NewReader(slices.Clone(packed))); err == nil && r.Holder == h.Self {
		h.hold(dated, r, h.Now.Mono)
	}
}

func (h *Holder) hold(dated uint64, r evidence.Report, at time.Duration) {
	s := h.held[dated]
	if s == nil {
		s = &sightings{evidence: map[evidence.Item][]byte{}}
		h.held[dated] = s
	}
	s.evidence[r.Item], s.order = r.Evidence, append(s.order, r.Item)
	if r.Item.Scheme() != evidence.Stamp {
		s.note(dating{r.Item, at})
	}
	for epoch := dated; epoch < dated+uint64(h.Genesis.Hold); epoch++ {
		if o := h.outboxes[epoch]; o != nil && !h.inherited(r.Item, epoch, dated) {
			o.add(r, &o.fresh)
		}
	}
}

// inherited says whether a sighting counts in an epoch by its report in the one before.
func (h *Holder) inherited(item evidence.Item, epoch, dated uint64) bool {
	return dated < epoch && h.Bequeather(item, epoch) != nil
}

// Bequeather returns the outbox of the epoch before, if this one inherits its report of an item; or else nil.
func (h *Holder) Bequeather(item evidence.Item, epoch uint64) *Outbox {
	if o := h.outboxes[epoch-1]; o != nil && h.Inherits(epoch) {
		if r := o.byItem[item]; r != nil && o.Bequeaths(r.evidence) {
			return o
		}
	}
	return nil
}

// firstHeld returns the oldest epoch whose sightings are reported in this one.
func (h *Holder) firstHeld(epoch uint64) uint64 { return epoch - min(epoch, uint64(h.Genesis.Hold-1)) }

// Open starts reporting in an epoch. Where an item was seen more than once, the
// oldest evidence is used, since only evidence older than the beacon can be sampled.
func (h *Holder) Open(v *role.View) *Outbox {
	o := newOutbox(h, v)
	h.noteBeacon(v)
	for dated := h.firstHeld(v.Epoch); dated <= v.Epoch; dated++ {
		if s := h.held[dated]; s != nil {
			for _, item := range s.order {
				if !h.inherited(item, v.Epoch, dated) {
					o.add(evidence.Report{Item: item, Holder: h.Self, Evidence: s.evidence[item]}, &o.backlog)
				}
			}
		}
	}
	o.pace = max(minPerSecond, float64(len(o.backlog))/(h.Genesis.Epoch/BacklogShare).Seconds())
	h.outboxes[v.Epoch] = o
	return o
}

// Close ends an epoch's reporting.
func (h *Holder) Close(epoch uint64) { delete(h.outboxes, epoch) }

// Expire forgets what no epoch from this one on needs, and returns the oldest epoch that it keeps.
func (h *Holder) Expire(oldest uint64) uint64 {
	kept := h.firstHeld(oldest)
	maps.DeleteFunc(h.held, func(dated uint64, _ *sightings) bool { return dated < kept })
	maps.DeleteFunc(h.routes, func(k routeKey, _ *route) bool { return k.version < h.Rosters.At(oldest).Version })
	return kept
}

// Evidence returns what this peer would report an item with in an epoch, or nil.
func (h *Holder) Evidence(item evidence.Item, epoch uint64) []byte {
	for dated := h.firstHeld(epoch); dated <= epoch; dated++ {
		if s := h.held[dated]; s != nil && s.evidence[item] != nil {
			return s.evidence[item]
		}
	}
	return nil
}

// Held returns the number of sightings that count in an epoch.
func (h *Holder) Held(epoch uint64) (n int) {
	for dated := h.firstHeld(epoch); dated <= epoch; dated++ {
		if s := h.held[dated]; s != nil {
			n += len(s.order)
		}
	}
	return n
}
