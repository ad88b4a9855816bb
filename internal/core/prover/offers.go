package prover

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// Offers holds the long proofs that a prover has offered, until jurors request them. The zero value holds none.
//
// Liars can make more true proofs than the paths to a jury can carry, and only a juror sees enough of them to tell
// junk from mail. So it is first sent a long proof's holders, which are a thirtieth of the bytes, and requests those that it has room for.
type Offers struct {
	byItem map[evidence.Item]*offered // the latest
	order  flow.FIFO[*offered]
	bytes  int
}

type offered struct {
	item  evidence.Item
	proof wire.Message
	// unserved has the jurors that may still request it.
	unserved []roster.ID
}

// First returns what some jurors are first sent of a proof: itself if it is short, and otherwise an offer.
func (o *Offers) First(v *rules.Version, proof rules.Proof, juryEpoch uint64, jurors []roster.ID) wire.Message {
	m := v.Message(proof, juryEpoch)
	if len(m.Body) <= params.LongBytes {
		return m
	}
	if o.byItem == nil {
		o.byItem = map[evidence.Item]*offered{}
	}
	o.byItem[proof.Item] = &offered{proof.Item, m, slices.Clone(jurors)}
	o.order.Push(o.byItem[proof.Item])
	for o.bytes += len(m.Body); o.bytes > params.WaitingBytes/2; {
		oldest := o.order.Pop()
		o.bytes -= len(oldest.proof.Body)
		if o.byItem[oldest.item] == oldest {
			delete(o.byItem, oldest.item)
		}
	}
	return v.OfferOf(proof, juryEpoch)
}

// TakeRequest returns the proof that a juror requests, once for each offer.
func (o *Offers) TakeRequest(request wire.Message) (out []wire.Message) {
	held := o.byItem[evidence.ReadItem(wire.NewReader(request.Body))]
	if held == nil {
		return nil
	}
	if i := slices.Index(held.unserved, request.Origin); i >= 0 {
		held.unserved = slices.Delete(held.unserved, i, i+1)
		proof := held.proof.Along(request.Path, request.To, request.Origin)
		proof.Loud = request.Loud
		out = append(out, proof)
	}
	return out
}
