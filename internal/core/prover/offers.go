package prover

// Only a home's first try of a short proof is sent unasked. Anything else is offered: the jurors are sent its holders, which are a thirtieth
// of the bytes, and request it if they lack it and have room. So neither a late jury nor junk fills the paths.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// offer returns one of a watch's proof. With every other try it has all the item's holders, if there is any choice among them.
func (p *Prover) offer(w *watch) wire.Message {
	o, holders := rules.Offer{Entry: w.sent}, w.named
	if w.tries%2 == 0 {
		if all := p.tally.Provable(w.item, w.sent.CountedIn); len(all) > p.seat.Sizes().Need {
			slices.SortFunc(all, byTicket)
			o.Choice, holders = true, all[:min(len(all), rules.MaxChoice)]
		}
	}
	o.Count, _ = p.count(w.named)
	o.Holders = slices.Sorted(slices.Values(ids(holders)))
	return p.seat.Rules.PackOffer(o, w.sentTo)
}

// TakeRequest returns the proof that a juror requests, once for each offer, and how many holders it looked at.
// One that names holders gets the best proof that those give. That is for this juror alone, which may be lying.
func (p *Prover) TakeRequest(request wire.Message) (out []wire.Message, looked int) {
	in := wire.NewReader(request.Body)
	w := p.watches[evidence.ReadItem(in)]
	if w == nil || !slices.Contains(w.unserved, request.Origin) {
		return nil, 0
	}
	w.unserved = slices.DeleteFunc(w.unserved, func(id roster.ID) bool { return id == request.Origin })
	named := w.named
	if in.More() {
		holders, sources := p.provable(w.item, w.sent.CountedIn)
		if named, looked = among(holders, rules.ReadHolders(in, rules.MaxChoice), sources), len(holders); len(named) >= p.seat.Sizes().Need {
			_, named = p.highest(named, sources)
		}
	}
	if m, whole := p.proof(w, named); whole {
		m.Loud = request.Loud
		out = append(out, m.Along(request.Path, request.To, request.Origin))
	}
	return out, looked
}

func (p *Prover) proof(w *watch, named []member.Holder) (m wire.Message, whole bool) {
	proof := rules.Proof{Item: w.item, CountedIn: w.sent.CountedIn, Reports: p.tally.Reports(w.item, named)}
	return p.seat.Rules.Message(proof, w.sentTo), len(proof.Reports) >= p.seat.Sizes().Need
}

// among returns the holders that a juror chose. It cannot see their sources, so others replace as few of them as it takes to have enough.
func among(holders []member.Holder, chosen []roster.ID, sources int) []member.Holder {
	var in, out []member.Holder
	for _, h := range holders {
		if _, found := slices.BinarySearch(chosen, h.ID); found {
			in = append(in, h)
		} else {
			out = append(out, h)
		}
	}
	holders = slices.Concat(in, out)
	leadWith(sources, holders)
	return holders[:len(in)]
}
