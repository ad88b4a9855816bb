package reporter

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// homes watches the committees that have signed for this peer's reports. If one fails, its items'
// later holders go to a fallback. The earlier holders must follow them, or neither committee has them all.
//
// A receipt is what shows that a home works. A busy holder gets them anyway.
// One that has had none for a while renews a report: it asks for its receipt again.
type homes struct {
	byCommittee map[int]*home
	reviews     flow.Timers[*home]
	renewals    flow.Bucket
}

type home struct {
	committee int
	// signed has the reports that it signed for within params.WatchHome before its last receipt, oldest first.
	signed    flow.FIFO[signedReport]
	receiptAt time.Duration
	path      int // of that receipt
	// renewing says that a receipt has been asked for, and none has come.
	renewing bool
}

type signedReport struct {
	epoch  uint64
	record int32
	at     time.Duration
}

// watchHome starts to watch a report that its home has signed for.
func (r *Reporter) watchHome(now time.Duration, committee int, a *attempt) {
	if r.seat.Rules.Layout.Committees() == 1 { // There is no fallback.
		return
	}
	h := r.homes.byCommittee[committee]
	if h == nil {
		h = &home{committee: committee, path: r.seat.Router.Place.Seat}
		r.homes.byCommittee[committee] = h
		r.homes.reviews.Set(now, h)
	}
	h.signed.Push(signedReport{a.epoch, a.record, now})
}

// noteReceipt notes that a committee works.
func (r *Reporter) noteReceipt(now time.Duration, committee, path int) {
	delete(r.timeouts, committee)
	if h := r.homes.byCommittee[committee]; h != nil {
		h.receiptAt, h.path, h.renewing = now, path, false
	}
}

// reviewHomes renews a report at each home that has been silent. If that brings no receipt, all its reports go to the fallbacks.
func (r *Reporter) reviewHomes(now role.Moment) {
	epoch, reviews := r.seat.EpochLength(), &r.homes.reviews
	for reviews.Due(now.Mono) {
		h := reviews.Pop()
		h.forget(now, h.receiptAt-params.WatchHome(epoch))
		switch renewAt := h.receiptAt + params.RenewEvery(epoch); {
		case h.signed.Len() == 0:
			delete(r.homes.byCommittee, h.committee)
		case now.Mono < renewAt:
			reviews.Set(renewAt, h)
		case h.renewing && now.Connected:
			r.leave(now, h)
		default:
			h.renewing = now.Connected && r.homes.renewals.Take(now.Mono)
			if h.renewing {
				r.renew(now, h)
			}
			reviews.Set(now.Mono+2*r.seat.Retry(now, 1), h) // Time for two tries.
		}
	}
}

// forget drops the reports that were signed for by a time, or whose epochs have closed.
func (h *home) forget(now role.Moment, by time.Duration) {
	for h.signed.Len() > 0 && (h.signed.Front().at <= by || !now.Open(h.signed.Front().epoch)) {
		h.signed.Pop()
	}
}

// renew sends a home the newest report that it has signed for.
func (r *Reporter) renew(now role.Moment, h *home) {
	newest := h.signed.PopBack()
	h.signed.Push(newest)
	if a := r.reopen(newest); a != nil {
		r.waiting.Set(now.Mono, a)
	}
}

// tryRenewal sends a reopened report to a home that is still watched. Every member that a retry reaches makes a batch and
// a receipt of it, so the first try takes only the path that last worked. It ends if the home has given any receipt meanwhile.
func (d *dispatch) tryRenewal(a *attempt, report evidence.Report, h *home) {
	if !h.renewing {
		delete(d.pending, a.digest)
		return
	}
	if a.tries++; a.tries > 1 || !d.send(wire.Retries, report, a.epoch, h.committee, h.path) {
		a.firstPath = d.firstPath
		d.spread(wire.Retries, report, a, h.committee)
	}
	d.waiting.Set(d.now.Mono+d.seat.Retry(d.now, a.tries), a)
}

// leave treats a home's reports as if their receipts were overdue. So they go to the fallbacks, as fast as retries are earned.
func (r *Reporter) leave(now role.Moment, h *home) {
	delete(r.homes.byCommittee, h.committee)
	for h.signed.Len() > 0 {
		if a := r.reopen(h.signed.Pop()); a != nil {
			r.waiting.Set(now.Mono, a)
		}
	}
}

// reopen makes a saved report pending again. It returns nil if the disk has lost it.
func (r *Reporter) reopen(s signedReport) *attempt {
	report, intact := r.read(s.epoch, s.record)
	if !intact {
		return nil
	}
	a := &attempt{epoch: s.epoch, record: s.record, digest: report.Digest(), sent: true, reopened: true}
	r.pending[a.digest] = a
	return a
}
