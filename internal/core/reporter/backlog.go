package reporter

// This file has what waits for the pace.

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// sendFirstTries sends reports in the order in which they came, while all can still be in time.
//
// Beyond that some may never go, and an item counts only if several holders send it. So all holders then keep one order:
// the newest epoch first, and in each the items by their lots. Whatever share of its mail a holder gets out, the others send that share too.
func (r *Reporter) sendFirstTries() {
	byLots, room := false, int(max(1, r.now.Tempo))*2*params.TickReports/r.usualPaths()
	try := func(a *attempt) {
		if r.try(a) {
			r.tries.Spend(r.now.Mono, 1)
			room--
		}
	}
	for b := range r.openBooks {
		byLots = byLots || b.surplus.Len() > 0 || b.heldBack > 0 && b.ready.Len() > 0 && r.now.Mono-b.ready.Front().came > r.seat.EpochLength()*3/4
	}
	for b := range r.openBooks {
		for b.ready.Len() > 0 && (byLots || room > 0 && r.mayTry()) {
			if a := b.ready.Pop(); byLots {
				b.surplus.Set(time.Duration(a.lot), a)
			} else {
				try(a)
			}
		}
	}
	for _, b := range slices.Backward(r.books) {
		for b.surplus.Len() > 0 && r.now.Open(b.epoch) && (!r.now.Tight || b.epoch+1 >= r.now.Epoch) && room > 0 && r.mayTry() {
			try(b.surplus.Pop())
		}
	}
}

// lotOf is the same at every holder. It moves on with each epoch, so that no item is always last.
func lotOf(item evidence.Item, epoch uint64) uint16 {
	const goldenStep = 40503
	name := sha256.Sum256([]byte(item))
	return binary.BigEndian.Uint16(name[:]) + goldenStep*uint16(epoch)
}

// CountBacklog is for the end of a tick. It notes what the pace has held back, and returns how many reports have just expired unsent.
func (r *Reporter) CountBacklog(now role.Moment) (expired uint64) {
	for _, b := range r.books {
		switch {
		case now.Open(b.epoch):
			b.heldBack = min(b.ready.Len()+b.surplus.Len(), len(b.pending))
		case b.heldBack > 0:
			b.heldBack = 0
			expired += uint64(len(b.pending) - lo.CountBy(lo.Values(b.pending), (*attempt).sent))
		}
	}
	return expired
}

// HeldBack returns how many reports the last tick left waiting for the pace.
func (r *Reporter) HeldBack() int { return lo.SumBy(r.books, func(b *book) int { return b.heldBack }) }
