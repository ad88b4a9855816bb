package liar

import (
	"bytes"
	"slices"
	"sync"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// maxLoot bounds the reports that the den keeps of one item.
const maxLoot = 256

// Den is what the liars share: their keys, their orders, and the true evidence
// that they have come by. Once all are enrolled, it is safe for concurrent use.
type Den struct {
	keys []func() *sig.PrivateKey // by id; nil for the honest
	// signatures really checks them, as a liar's own core may not.
	signatures sig.Backend
	// Publish tells the other copies of the den, which other processes have.
	Publish func(evidence.Report)

	mu sync.Mutex
	// Their slices are only appended to.
	orders []trace.Line
	loot   map[evidence.Item][]evidence.Report
}

// NewDen returns a den with no members.
func NewDen(signatures sig.Backend) *Den {
	return &Den{
		signatures: signatures,
		loot:       map[evidence.Item][]evidence.Report{},
		Publish:    func(evidence.Report) {},
	}
}

// Enrol gives all liars a peer's key.
func (d *Den) Enrol(id roster.ID, key *sig.PrivateKey) {
	d.EnrolLazily(id, func() *sig.PrivateKey { return key })
}

// EnrolLazily is Enrol for a key that is read when it is first needed.
func (d *Den) EnrolLazily(id roster.ID, key func() *sig.PrivateKey) {
	d.keys = append(d.keys, make([]func() *sig.PrivateKey, max(0, int(id)+1-len(d.keys)))...)
	d.keys[id] = key
}

// Attack adds a trace's attack line to the orders. Liars read them on their next tick.
func (d *Den) Attack(line trace.Line) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.orders = append(d.orders, line)
}

func (d *Den) ordersFrom(first int) []trace.Line {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.orders[first:]
}

func (d *Den) lootOf(item evidence.Item) []evidence.Report {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.loot[item])
}

// Has says whether a peer is a liar.
func (d *Den) Has(id roster.ID) bool { return int(id) < len(d.keys) && d.keys[id] != nil }

func (d *Den) split(ids []roster.ID) (liars, honest []roster.ID) {
	for _, id := range ids {
		if d.Has(id) {
			liars = append(liars, id)
		} else {
			honest = append(honest, id)
		}
	}
	return liars, honest
}

// share gives a true report to all liars.
func (d *Den) share(r evidence.Report) {
	if d.Keep(r) {
		d.Publish(r)
	}
}

// Keep adds a true report to this copy of the den.
func (d *Den) Keep(r evidence.Report) (news bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	same := func(o evidence.Report) bool { return bytes.Equal(o.Evidence, r.Evidence) }
	if have := d.loot[r.Item]; len(have) >= maxLoot || slices.ContainsFunc(have, same) {
		return false
	}
	r.Evidence = slices.Clone(r.Evidence)
	d.loot[r.Item] = append(d.loot[r.Item], r)
	return true
}
