package prover

// A ballot needs most jurors to have all its proofs, and a jury retires with what it has not listed. So a jury that is sent
// a whole backlog verifies as fast as it can, and lists little. On a full machine a prover therefore has only a few seconds'
// worth of first proofs in flight, and takes them in an order that all keepers share: see journal/a-window-of-proofs.md.
//
// That is only for holders who are about as loud as the median peer. Junk that no jury lists would otherwise keep the flight full.

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
)

// A flight has room for leastFlight proofs, and for as many more as were listed in the last flightTime.
const (
	leastFlight = rules.MaxEntries / 2
	flightTime  = 1500 * time.Millisecond
)

// flight has the first proofs that have been sent in the shared order, and are not listed.
type flight struct {
	sentAt map[*watch]time.Duration
	landed float64
}

// lotOf is that order: by the date on which an item had enough holders. Reports travel
// in the order of their dates, so the first items are those that most keepers have.
func (p *Prover) lotOf(d dossier, countedIn uint64) uint64 {
	dates := lo.Map(rowsOf(d.holders(countedIn)), func(r row, _ int) int64 { return r.Date().UnixMilli() })
	slices.Sort(dates)
	tie := sha256.Sum256([]byte(d.item))
	return uint64(lo.NthOrEmpty(dates, p.seat.Sizes().Need-1))<<16 | uint64(binary.BigEndian.Uint16(tie[:]))
}

// price is 0 for a turn that goes by its lot, until its holders are twice as loud as the median peer.
func (p *Prover) price(now role.Moment, t *turn) float64 {
	price := p.ration.Price(now.Mono, t.payers)
	if t.lot != 0 && !p.ration.StandsOut(now.Mono, price+math.Log(params.Spread/2)) {
		return 0
	}
	return price
}

func (f *flight) isFull() bool { return float64(len(f.sentAt)) >= leastFlight+f.landed }

func (f *flight) land(w *watch) {
	if lo.HasKey(f.sentAt, w) {
		delete(f.sentAt, w)
		f.landed++
	}
}

// age gives up on old proofs, so that items which no jury will list hold up no others for good.
func (f *flight) age(now, passed time.Duration) {
	f.landed *= math.Exp(-float64(passed) / float64(flightTime))
	maps.DeleteFunc(f.sentAt, func(_ *watch, at time.Duration) bool { return now > at+params.Fresh })
}
