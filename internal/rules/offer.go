package rules

import (
	"errors"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// Offer is what a proof would prove, and who its holders are. It has no evidence, so none of it is to be believed.
type Offer struct {
	Entry
	Holders []roster.ID // ascending
}

// OfferOf returns the message that offers a proof to the jury of an epoch.
func (v *Version) OfferOf(p Proof, juryEpoch uint64) wire.Message {
	b := wire.AppendInt(p.Item.Pack(nil), int(juryEpoch-p.CountedIn))
	b = wire.AppendInt(b, v.EntryOf(p).Count)
	var last roster.ID
	for _, r := range p.Reports {
		b, last = wire.AppendInt(b, int(r.Holder-last)), r.Holder
	}
	return wire.Message{Kind: wire.Offer, Period: v.Period(juryEpoch), Body: b}
}

// ReadOffer is the inverse of OfferOf.
func (v *Version) ReadOffer(m wire.Message) (Offer, error) {
	var o Offer
	in, sizes := wire.NewReader(m.Body), v.Roster.Sizes
	o.Item, o.CountedIn, o.Count = evidence.ReadItem(in), readCountedIn(in, m.Epoch), in.Int()
	for last := roster.ID(0); in.More() && len(o.Holders) < sizes.Sample; {
		last += roster.ID(in.Int())
		o.Holders = append(o.Holders, last)
	}
	if len(o.Holders) < sizes.Need {
		return Offer{}, errors.New("an offer has too few holders")
	}
	return o, in.End()
}
