package prover

// Only a home's first try of a short proof is sent unasked, and no recount is while the jury is late. Anything else is offered: the jurors are sent its holders,
// which are a thirtieth of the bytes. Its reports are read and verified only once one requests it. So neither a late jury nor junk makes much work.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// message returns a plan's proof, or an offer of it. With every other try that has all the item's holders, if there is any choice among them.
func (p *Prover) message(w *watch, plan plan, juryEpoch uint64, unasked bool) wire.Message {
	v := p.seat.Rules
	w.offeredIn = juryEpoch
	w.offered, w.unserved, w.made = slices.Sorted(slices.Values(p.payers(plan.holders))), nil, rules.Proof{}
	if unasked && len(w.offered)*evidence.Bytes <= params.LongBytes {
		proof, _ := p.proofOf(w, w.offered)
		if m := v.Message(proof, juryEpoch); proof.Reports != nil && len(m.Body) <= params.LongBytes {
			return m
		}
	}
	o := rules.Offer{Entry: plan.entry, Holders: w.offered}
	o.Count, _ = rules.CountOf(v, plan.holders, ticketOf)
	if juryEpoch > o.CountedIn+rules.Window { // Its entry depends on the dates of its reports, so there is no choice.
		if w.made, _ = p.proofOf(w, w.offered); w.made.Reports != nil {
			w.made.HeardIn = juryEpoch
			o.Entry = v.EntryOf(w.made)
		}
	} else if w.tries%2 == 0 {
		if all := p.tally.Provable(w.item, o.CountedIn); len(all) > p.seat.Sizes().Need {
			slices.SortFunc(all, byTicket)
			o.Choice, o.Holders = true, p.payers(all[:min(len(all), rules.MaxChoice)])
			slices.Sort(o.Holders)
		}
	}
	return v.PackOffer(o, juryEpoch)
}

// TakeRequest returns the proof that a juror requests, once for each offer, and how many holders it looked at.
// One that names holders gets the best proof that those give. That is for this juror alone, which may be lying.
func (p *Prover) TakeRequest(request wire.Message) (out []wire.Message, looked int) {
	in := wire.NewReader(request.Body)
	w := p.watches[evidence.ReadItem(in)]
	if w == nil || !slices.Contains(w.unserved, request.Origin) || request.Epoch-w.sent.CountedIn > rules.Window && request.Epoch != w.offeredIn {
		return nil, 0
	}
	w.unserved = slices.DeleteFunc(w.unserved, func(id roster.ID) bool { return id == request.Origin })
	proof := w.made
	if in.More() {
		proof, looked = p.proofOf(w, rules.ReadHolders(in, rules.MaxChoice))
	} else if proof.Reports == nil {
		proof, looked = p.proofOf(w, w.offered)
		w.made = proof
	}
	if proof.Reports == nil {
		return nil, looked
	}
	m := p.seat.Rules.Message(proof, request.Epoch)
	m.Loud = request.Loud
	return append(out, m.Along(request.Path, request.To, request.Origin)), looked
}

// proofOf returns the best proof that some holders give, verified, or none.
// Only after a forgery are the item's other reports verified too: most junk is never recounted.
func (p *Prover) proofOf(w *watch, chosen []roster.ID) (proof rules.Proof, looked int) {
	from := p.source(w.item, w.sent.CountedIn)
	for range 2 {
		holders, sources := p.provable(from, w.item, w.sent.CountedIn)
		if looked = len(holders); looked < p.seat.Sizes().Need {
			break
		}
		_, named := p.highest(p.among(holders, chosen, sources), sources)
		if reports := from.Reports(w.item, named); len(reports) >= p.seat.Sizes().Need {
			return rules.Proof{Item: w.item, CountedIn: w.sent.CountedIn, Reports: reports}, looked
		}
		if p.tally.Weed(w.item, w.sent.CountedIn); w.tries == 1 { // Its next holder need not wait for a retry.
			w.tries = 0
		}
	}
	return proof, looked
}

// among returns the holders that a juror chose. It cannot see their sources, so others replace as few of them as it takes to have enough.
// Others also stand in for those that were forgeries, as far as a listing needs them.
func (p *Prover) among(holders []member.Holder, chosen []roster.ID, sources int) []member.Holder {
	var in, out []member.Holder
	for _, h := range holders {
		if _, found := slices.BinarySearch(chosen, p.payer(h)); found {
			in = append(in, h)
		} else {
			out = append(out, h)
		}
	}
	holders = slices.Concat(in, out)
	leadWith(sources, holders)
	return holders[:min(len(holders), max(len(in), p.seat.Sizes().Need))]
}
