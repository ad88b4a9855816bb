package juror

// A voter sends for an offered recount, or what may be junk, only when a proposal names it. So however many wait, a jury
// receives and verifies those that it is about to certify, and at the speed of its ballots.

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// An offer has the request that would bring a proof, or once that has gone, by when the proof should come.
type offer struct {
	request *wire.Message
	count   int32
	due     time.Duration
}

// request returns the request for a proof that has been offered, once.
func (j *Juror) request(now role.Moment, p point) []wire.Message {
	o, _ := j.offers.get(p.key)
	if o.request == nil || o.count < p.count {
		return nil
	}
	if o.due == 0 || o.due+params.BallotLife < now.Mono { // Or a liar's offers could keep it waiting.
		o.due = now.Mono + time.Duration(1+j.seat.Sizes().Hops)*trip(now)
	}
	j.offers.put(p.key, offer{due: o.due})
	return []wire.Message{*o.request}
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
		j.offers.put(p.key, offer{&request, p.count, last.due})
		j.offers.limit(params.MaxOffers)
		plain := (j.records[p.key].listed == 0 || !now.Pressed && j.crosses(o.Entry)) && in.ration.Ordinary(now.Mono, price)
		unheard := o.Choice && !now.Pressed && in.ration.Quiet(now.Mono, price) // It is a second try, so perhaps no proposer has it.
		early := plain || !j.stuck && !j.swamped(now) && (j.linked || unheard)
		if j.demanded(now, p.key) || early && in.queue.WouldKeep(price, p.lot(), waitingBytes(len(holders)*evidence.Bytes)) {
			return j.request(now, p)
		}
		if j.linked && last.request == nil && !m.Loud && j.unrequested.Len() < params.MaxOffers {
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
