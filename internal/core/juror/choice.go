package juror

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// takeChoice answers an offer of all of an item's holders with those from whom this juror wants a proof.
// Only a jury knows who is loud at the jury: liars who flood it alone look quiet to every member.
func (j *Juror) takeChoice(now role.Moment, m wire.Message, o rules.Offer) (out []wire.Message) {
	k := keyIn(NameOf(j.jury.Epoch, o.Entry))
	if !j.hears(o.Item) || !j.isNews(k, o.Entry) && !j.outbid(now, k) {
		return nil
	}
	holders := j.quietest(now, o)
	if !j.isNews(k, o.Entry) && !j.undercuts(now, k, holders) {
		return nil
	}
	in := j.intakeFor(len(holders))
	price := in.ration.Price(now.Mono, holders)
	if c := j.candidates[k]; c != nil && c.intake == in && c.price(now) <= price || !in.ration.Admits(now.Mono, price) {
		return nil
	}
	slices.Sort(holders)
	request := wire.Message{Kind: wire.Request, Period: m.Period, Body: rules.AppendHolders(o.Item.Pack(nil), holders), Loud: m.Loud}
	return append(out, request.Along(m.Path, j.seat.Self, m.Origin))
}

// quietest returns as many holders as a listing takes. For a recount it returns all that are quiet, with as many others as those can pay for.
func (j *Juror) quietest(now role.Moment, o rules.Offer) []roster.ID {
	sizes := j.seat.Sizes()
	least, _ := j.seat.Rules.Least(o.CountedIn) // If a later version has raised it, a first proof is as long as a recount.
	if o.Count <= sizes.Threshold() && least == sizes.Need {
		holders, _ := j.intakes[firstProofs].ration.Quietest(now.Mono, o.Holders)
		return holders[:sizes.Need]
	}
	holders, quiet := j.intakes[recountProofs].ration.Quietest(now.Mono, o.Holders)
	paidFor := max(least, quiet, min(max(quiet, sizes.Need)*params.ReportsPerPayer, sizes.Sample))
	return holders[:min(paidFor, len(holders))]
}
