package juror

// A voter sends for an offered recount, or what may be junk, only when a proposal names it. So however many wait, a jury
// receives and verifies those that it is about to certify, and at the speed of its ballots.

import (
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// An offer has the requests that would bring a proof, the latest last. Once one has gone, due is by when the proof should come.
type offer struct {
	bids []bid
	due  time.Duration
}

// A bid is one member's offer, on one path.
type bid struct {
	request wire.Message
	count   int32
	// keeper says that its member is this juror's in one of the item's committees. There are few of those, and no other displaces one.
	keeper bool
}

// with returns the offer with one more bid, in the place of its member's last.
func (o offer) with(b bid) offer {
	const mostStrangers = 2 // A debt's member may have changed seats.
	o.bids = slices.DeleteFunc(slices.Clone(o.bids), func(old bid) bool { return old.request.To == b.request.To && old.request.Path == b.request.Path })
	stranger := func(b bid) bool { return !b.keeper }
	if o.bids = append(o.bids, b); lo.CountBy(o.bids, stranger) > mostStrangers {
		o.bids = lo.DropByIndex(o.bids, slices.IndexFunc(o.bids, stranger))
	}
	return o
}

func (j *Juror) fromKeeper(m wire.Message, item evidence.Item) bool {
	layout := j.seat.Rules.Layout
	committee := layout.PlaceOf(m.Origin).Committee
	_, keeps := j.seat.Rules.Assign(item).Choice(committee)
	return keeps && layout.At(committee, m.Path) == m.Origin && slices.Contains(j.seat.Router.Serves, m.Path)
}

// A reminder has the other bids for a proof that one member has been asked for.
type reminder struct {
	point
	bids []bid
	at   time.Duration
}

// request asks the last to offer a proof for it, once. If that one sends nothing, requestAgain asks the rest.
func (j *Juror) request(now role.Moment, p point) []wire.Message {
	o, _ := j.offers.get(p.key)
	last, i, found := lo.FindLastIndexOf(o.bids, func(b bid) bool { return b.count >= p.count })
	if !found {
		return nil
	}
	due := now.Mono + time.Duration(1+j.seat.Sizes().Hops)*trip(now)
	if o.due == 0 || o.due+params.BallotLife < now.Mono { // Or a liar's offers could keep it waiting.
		o.due = due
	}
	if j.offers.put(p.key, offer{due: o.due}); len(o.bids) > 1 {
		j.reminders.Push(reminder{p, lo.DropByIndex(o.bids, i), due + trip(now)})
	}
	return []wire.Message{last.request}
}

// requestAgain asks the others who offered a proof that is overdue. On a full line or machine most are only slow, and second copies would make them slower.
func (j *Juror) requestAgain(now role.Moment) {
	for j.reminders.Len() > 0 && now.Mono >= j.reminders.Front().at {
		r := j.reminders.Pop()
		if waiting := j.candidates[r.key]; now.Pressed || waiting != nil && waiting.count >= r.count {
			continue
		}
		for _, b := range r.bids {
			if !j.knows(point{key: r.key, count: min(b.count, r.count)}) {
				j.send(b.request)
			}
		}
	}
}

// TakeOffer notes an offered proof that would be news, and returns a request if the juror needs it now.
// The offer may be false, so the proof is judged afresh when it comes.
func (j *Juror) TakeOffer(now role.Moment, m wire.Message, o rules.Offer) (out []wire.Message) {
	p, holders, body := pointOf(j.jury.Epoch, o.Entry), o.Holders, o.Item.Pack(nil)
	if c := j.cases[p.key]; c != nil && c.class != listing && now.Mono >= max(c.since+params.Heartbeat, c.pressAt) { // Its member tries again, so perhaps no proposer has it.
		c.pressAt = now.Mono + 4*(now.Mono-c.since)
		j.announce(c)
	}
	news := j.isNews(p, o.Entry)
	if !news && !j.outbid(now, p.key) || !j.hears(o.Item) {
		return nil
	}
	if o.Choice {
		holders = slices.Sorted(slices.Values(j.quietest(now, o)))
		body = rules.AppendHolders(body, holders)
	}
	in, waiting := j.intakeFor(holders), j.candidates[p.key]
	switch price := in.ration.Price(now.Mono, holders); {
	case !news && !j.undercuts(now, p.key, holders):
	case waiting != nil && waiting.price(now) <= price && (waiting.count >= p.count && !o.Choice || waiting.intake == in && o.Choice):
	case o.Choice && !in.ration.Admits(now.Mono, price):
	default:
		request := wire.Message{Kind: wire.Request, Period: m.Period, Body: body, Loud: m.Loud}.Along(m.Path, j.seat.Self, m.Origin)
		last, _ := j.offers.get(p.key)
		j.offers.put(p.key, last.with(bid{request, p.count, j.fromKeeper(m, o.Item)}))
		j.bids++
		j.offers.age(j.bids, 2*params.MaxOffers)
		plain := (j.records[p.key].listed == 0 || !now.Pressed && j.crosses(o.Entry)) && in.ration.Ordinary(now.Mono, price)
		unheard := o.Choice && !now.Pressed && in.ration.Quiet(now.Mono, price) // It is a second try, so perhaps no proposer has it.
		early := plain || !j.stuck && !j.swamped(now) && (j.linked || unheard) && !(m.Loud && j.inReserve(now))
		if j.demanded(now, p.key) || early && in.queue.WouldKeep(price, p.lot(), waitingBytes(len(holders)*evidence.Bytes)) {
			return j.request(now, p)
		}
		if j.linked && len(last.bids) == 0 && !m.Loud && j.unrequested.Len() < params.MaxOffers {
			j.unrequested.Push(p)
		}
	}
	return nil
}

// requestBacklog sends for what was offered while the juror was stuck, as fast as it verifies. A member's next offer may be most of an epoch away.
func (j *Juror) requestBacklog(now role.Moment) {
	for n := 0; n < params.Overlap && j.unrequested.Len() > 0 && !j.stuck && !j.swamped(now) && j.recounts.queue.State("").Waiting < params.Overlap; n++ {
		if p := j.unrequested.Pop(); !j.knows(p) {
			j.send(j.request(now, p)...)
		}
	}
}

// quietest returns as many holders as a listing takes. For a recount it returns all that are quiet, with as many others as those can pay for.
// Only a jury knows who is loud at the jury: liars who flood it alone look quiet to every member.
func (j *Juror) quietest(now role.Moment, o rules.Offer) []roster.ID {
	sizes := j.seat.Sizes()
	least, _ := j.seat.Rules.Least(o.CountedIn) // If a later version has raised it, a first proof is as long as a recount.
	if o.Count <= sizes.Threshold() && least == sizes.Need {
		holders, _ := j.firsts.ration.Quietest(now.Mono, o.Holders)
		return j.freshFirst(holders)[:sizes.Need]
	}
	holders, quiet := j.recounts.ration.Quietest(now.Mono, o.Holders)
	paidFor := max(least, quiet, min(max(quiet, sizes.Need)*params.ReportsPerPayer, sizes.Sample))
	return j.freshFirst(holders)[:min(paidFor, len(holders))]
}

// freshFirst moves the first payer for a fresh report to the front, as a proof must have one.
func (j *Juror) freshFirst(payers []roster.ID) []roster.ID {
	if i := slices.IndexFunc(payers, func(id roster.ID) bool { return id < j.seat.Rules.Roster.NextID }); i > 0 {
		return slices.Concat(payers[i:i+1], payers[:i], payers[i+1:])
	}
	return payers
}
