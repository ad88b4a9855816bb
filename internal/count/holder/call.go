package holder

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/role"
)

// callMargin widens a call's cutoff, since some of the reports under it may be too fresh to estimate from.
const callMargin = 1.5

func (o *Outbox) ticket(item evidence.Item) role.Ticket {
	return o.Ticket(o.Committee(item, 0), o.Self)
}

// Called gives this peer's report of an item its turn. Turns go by ticket, the
// share of holders doubling at each step, so that if the item is hot the
// committee has enough, and the jury says so, long before most holders' turn.
func (o *Outbox) Called(item evidence.Item) {
	r := o.byItem[item]
	if r == nil || r.sampled {
		return
	}
	steps := math.Log2(o.ticket(item).Share() / o.BaseCutoff.Share())
	t := timer{report: r, due: o.Now.Mono + time.Duration(steps*0.75*float64(o.BundleEvery()))}
	i, _ := slices.BinarySearchFunc(o.called, t.due, func(t timer, due time.Duration) int { return cmp.Compare(t.due, due) })
	o.called = slices.Insert(o.called, i, t)
}

func (o *Outbox) answerCalls() {
	for ; len(o.called) > 0 && o.called[0].due <= o.Now.Mono; o.called = o.called[1:] {
		if r := o.called[0].report; !r.sampled && o.ticket(r.item).Share() <= callMargin*o.Calls[r.item].Share() {
			o.sample(r, &o.fresh)
			o.Counters["reports_called"]++
		}
	}
}
