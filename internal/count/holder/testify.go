package holder

import "tallyfold.org/tallyfold/internal/count/evidence"

// calledLoss is the chance that a called report meets a liar on every lane. A listing takes nine tenths of all.
const calledLoss = 0.01

// testify sends a called report in a wide network. It gets no receipts, which would cost more than
// all its copies, and no lesser answer could be believed. So it goes once, on enough lanes.
func (o *Outbox) testify(r *report) {
	committee, width := o.Committee(r.item, 0), o.Router.Width(calledLoss)
	switch _, listed := o.Listed(r.item, 0); {
	case listed && o.Now.Wall.Sub(o.Start()) > o.Genesis.Epoch+o.timeout():
		return // A peer that restarts hears old calls again.
	case o.superfluous(r):
		return
	case !listed && evidence.Date(r.evidence).Before(o.Start()):
		width = o.Layout.Lanes() // The last epoch's committee may have had too few honest lanes.
	}
	for _, lane := range o.Router.Pick(o.Random, committee, width) {
		o.pack(parcelKey{committee, lane, spareSoon, false}, r)
		o.Counters["reports_sent"]++
	}
	o.testified = append(o.testified, timer{report: r, due: o.Now.Mono + o.timeout()})
}

// superfluous says whether an item is listed in this epoch with too low a cutoff for all its holders to be
// counted. Then only an estimate can raise its count, and that takes blind evidence from under the cutoff.
func (o *Outbox) superfluous(r *report) bool {
	cutoff, _ := o.Called(r.item)
	return o.Asked(r.item) < 1 && (!o.Blind(r.evidence) || o.ticket(r.item) > cutoff)
}

// testifyAgain waits out a cut or a stalled jury, and then repeats what may have been lost in it.
func (o *Outbox) testifyAgain() {
	if !o.InTouch || o.Stalled() {
		o.troubled = true
		return
	}
	if o.troubled {
		o.troubled = false
		again := o.testified
		o.testified = nil
		for _, t := range again {
			o.takeTurn(t.item, laterStep)
		}
	}
	for len(o.testified) > 0 && o.testified[0].due <= o.Now.Mono {
		o.testified = o.testified[1:]
	}
}
