package holder

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/role"
)

// These are in bundles' time, which is 4 s at 400,000 peers. There a call has five doublings.
const (
	// heldStep is for each doubling among those that hold an item when it is called, and laterStep among those that get it afterwards.
	heldStep, laterStep = 0.0625, 0.375
	// guessPatience is how long those beyond a call's guess wait for a listing to say that they are not needed.
	guessPatience = 5
)

func (o *Outbox) ticket(item evidence.Item) role.Ticket {
	return o.Ticket(o.Committee(item, 0), o.Self)
}

// asked says whether this peer's report of an item is wanted, as far as it has heard.
func (o *Outbox) asked(item evidence.Item) bool {
	return !o.Sampled() || o.ticket(item).Share() <= o.Asked(item)
}

// TakeCall gives this peer's report of an item its turn. Turns go by ticket, the
// share of holders doubling at each step, so that if the item is hot the
// committee has the reports that it needs before it has to turn the others away.
func (o *Outbox) TakeCall(item evidence.Item) {
	if o.Wide() {
		o.takeTurn(item, heldStep)
	} else {
		o.takeTurn(item, laterStep)
	}
}

func (o *Outbox) takeTurn(item evidence.Item, step float64) {
	r := o.find(item)
	if r == nil || r.sampled {
		return
	}
	ticket := o.ticket(item)
	wait := step * math.Log2(ticket.Share()/o.BaseCutoff.Share())
	if o.Wide() && ticket > o.Guess(item) {
		wait += guessPatience
	}
	t := timer{report: r, due: o.Now.Mono + time.Duration(wait*float64(o.BundleEvery()))}
	i, _ := slices.BinarySearchFunc(o.called, t.due, func(t timer, due time.Duration) int { return cmp.Compare(t.due, due) })
	o.called = slices.Insert(o.called, i, t)
}

func (o *Outbox) answerCalls() {
	for ; len(o.called) > 0 && o.called[0].due <= o.Now.Mono; o.called = o.called[1:] {
		r := o.called[0].report
		if r.sampled || !o.asked(r.item) {
			continue
		}
		if o.Counters["reports_called"]++; o.Wide() {
			o.testify(r)
		} else {
			o.sample(r, &o.fresh)
		}
	}
}
