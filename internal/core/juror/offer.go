package juror

import (
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// Offers is the long proofs that a peer holds for jurors, at the last step of their paths.
//
// Liars can make more true proofs than a juror's link can carry, and only the juror sees enough of them to tell
// junk from mail. So it is sent a long proof's name and holders, which are a thirtieth of the bytes, and fetches those that it has room for.
//
// The zero value holds none.
type Offers struct {
	// A name may have several proofs, oldest first: a liar can prove the same with louder holders.
	byName map[offered][]*heldProof
	order  flow.FIFO[*heldProof]
	bytes  int
}

type offered struct {
	to roster.ID
	id gossip.ID
}

// A heldProof has no body once it has been served.
type heldProof struct {
	offered
	message wire.Message
	bytes   int
}

// Shorten returns what to send a juror for a routed message: an Offer if it is a long proof, and otherwise the message.
func (o *Offers) Shorten(v *rules.Version, m wire.Message) wire.Message {
	isProof := m.Kind == wire.Proof || m.Kind == wire.Recount
	if !isProof || len(m.Body) <= params.LongBytes {
		return m
	}
	proof, err := v.ReadProof(m)
	if err != nil {
		return m
	}
	id := NameOf(m.Epoch, v.EntryOf(proof))
	o.hold(id, m)
	offer := wire.Message{Kind: wire.Offer, Period: m.Period, Body: id[:]}
	var last roster.ID
	for _, holder := range proof.Holders() {
		offer.Body, last = wire.AppendInt(offer.Body, int(holder-last)), holder
	}
	return offer.For(m.To)
}

func (o *Offers) hold(id gossip.ID, m wire.Message) {
	if o.byName == nil {
		o.byName = map[offered][]*heldProof{}
	}
	held := &heldProof{offered{m.To, id}, m.For(m.To), len(m.Body)}
	o.byName[held.offered] = append(o.byName[held.offered], held)
	o.order.Push(held)
	for o.bytes += held.bytes; o.bytes > params.WaitingBytes; {
		oldest := o.order.Pop()
		o.bytes -= oldest.bytes
		if o.byName[oldest.offered] = o.byName[oldest.offered][1:]; len(o.byName[oldest.offered]) == 0 {
			delete(o.byName, oldest.offered)
		}
	}
}

// Serve returns the proofs that a juror's Fetch asks for, each once.
func (o *Offers) Serve(to roster.ID, fetch wire.Message) (out []wire.Message) {
	for _, id := range gossip.IDs(fetch) {
		for _, held := range o.byName[offered{to, id}] {
			if held.message.Body != nil {
				out, held.message.Body = append(out, held.message), nil
			}
		}
	}
	return out
}

// TakeOffer takes an Offer from a neighbour, and says whether it is well formed. The holders that it names
// are not believed: they decide only whether the proof is fetched, and it is priced again when it comes.
func (j *Juror) TakeOffer(now role.Moment, from roster.ID, body []byte) bool {
	sizes, in := j.seat.Sizes(), wire.NewReader(body)
	offer := gossip.Offer{Period: j.jury.Period, Since: now.Mono, FromPath: true}
	in.Fill(offer.ID[:])
	var holders []roster.ID
	for last := roster.ID(0); in.More() && len(holders) < sizes.Sample; {
		last += roster.ID(in.Int())
		holders = append(holders, last)
	}
	if in.End() != nil || len(holders) < sizes.Need {
		return false
	}
	k, intake := keyIn(offer.ID), j.intakeFor(len(holders))
	if !j.wants(now, offer) {
		return true
	}
	const reportBytes = 80
	if j.demanded[k] || intake.queue.WouldKeep(intake.ration.Price(now.Mono, holders), k.lot(), waitingBytes(len(holders)*reportBytes)) {
		j.fetcher.Offered(from, offer)
	}
	return true
}
