package prover

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// withChoice returns what jurors are sent of a proof, or of its offer. With every other try they are offered all the item's
// holders, if there is any choice among them. That takes the place of an offer, or a juror that is behind would request two proofs.
func (p *Prover) withChoice(w *watch, proof wire.Message, jurors []roster.ID) []wire.Message {
	if w.choosers = nil; w.tries%2 == 1 {
		return []wire.Message{proof}
	}
	holders := p.tally.Provable(w.item, w.sent.CountedIn)
	if len(holders) <= p.seat.Sizes().Need {
		return []wire.Message{proof}
	}
	if len(holders) > rules.MaxChoice {
		slices.SortFunc(holders, byTicket)
		holders = holders[:rules.MaxChoice]
	}
	entry := w.sent
	entry.Count = max(entry.Count, p.seat.Sizes().Threshold())
	choice := p.seat.Rules.PackOffer(rules.Offer{Entry: entry, Holders: slices.Sorted(slices.Values(ids(holders))), Choice: true}, proof.Epoch)
	choice.Loud, w.choosers = proof.Loud, slices.Clone(jurors)
	if proof.Kind == wire.Offer {
		return []wire.Message{choice}
	}
	return []wire.Message{proof, choice}
}

// TakeRequest returns the proof that a juror requests, once for each offer, and how many holders it looked at.
// One that names holders gets the best proof that those give. That is for this juror alone, which may be lying.
func (p *Prover) TakeRequest(request wire.Message) (out []wire.Message, looked int) {
	in := wire.NewReader(request.Body)
	w := p.watches[evidence.ReadItem(in)]
	if !in.More() {
		return p.Offers.TakeRequest(request), 0
	}
	if w == nil || !slices.Contains(w.choosers, request.Origin) || request.Epoch-w.sent.CountedIn > rules.Window {
		return nil, 0
	}
	w.choosers = slices.DeleteFunc(w.choosers, func(id roster.ID) bool { return id == request.Origin })
	holders, sources := p.provable(w.item, w.sent.CountedIn)
	holders, looked = among(holders, rules.ReadHolders(in, rules.MaxChoice), sources), len(holders)
	need := p.seat.Sizes().Need
	if len(holders) < need {
		return nil, looked
	}
	count, named := p.highest(holders, sources)
	if count <= p.list.Covered(w.item, w.sent.CountedIn) {
		return nil, looked
	}
	proof := rules.Proof{Item: w.item, CountedIn: w.sent.CountedIn, Reports: p.tally.Reports(w.item, named)}
	if len(proof.Reports) < need {
		return nil, looked
	}
	m := p.seat.Rules.Message(proof, request.Epoch)
	m.Loud = request.Loud
	return append(out, m.Along(request.Path, request.To, request.Origin)), looked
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
