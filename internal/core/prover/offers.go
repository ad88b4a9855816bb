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
func (p *Prover) offer(w *watch, proof rules.Proof) wire.Message {
	o := rules.Offer{Entry: p.seat.Rules.EntryOf(proof), Holders: p.seat.Rules.Payers(proof)}
	if w.tries%2 == 0 {
		if all := p.tally.Provable(w.item, o.CountedIn); len(all) > p.seat.Sizes().Need {
			slices.SortFunc(all, byTicket)
			o.Choice, o.Holders = true, p.payers(all[:min(len(all), rules.MaxChoice)])
		}
	}
	slices.Sort(o.Holders)
	return p.seat.Rules.PackOffer(o, w.offered.Epoch)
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
	m, v := w.offered, p.seat.Rules
	if in.More() {
		p.tally.Weed(w.item, w.sent.CountedIn)
		holders, sources := p.provable(w.item, w.sent.CountedIn)
		_, named := p.highest(p.among(holders, rules.ReadHolders(in, rules.MaxChoice), sources), sources)
		proof := rules.Proof{Item: w.item, CountedIn: w.sent.CountedIn, Reports: p.tally.Reports(w.item, named)}
		if m, looked = v.Message(proof, m.Epoch), len(holders); len(proof.Reports) < p.seat.Sizes().Need {
			return nil, looked
		}
	}
	m.Loud = request.Loud
	return append(out, m.Along(request.Path, request.To, request.Origin)), looked
}

// among returns the holders that a juror chose. It cannot see their sources, so others replace as few of them as it takes to have enough.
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
	return holders[:len(in)]
}
