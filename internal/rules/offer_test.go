package rules_test

import (
	"bytes"
	"testing"

	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// FuzzReadOffer reads choices too.
func FuzzReadOffer(f *testing.F) {
	proof := sampled.Proof(item, sampled.Roster.Sizes.Need, 1)
	f.Add(uint64(2), sampled.OfferOf(proof, 2).Body)
	f.Add(uint64(1), sampled.PackOffer(rules.Offer{Entry: sampled.EntryOf(proof), Holders: sampled.Roster.IDs()[:100], Choice: true}, 1).Body)
	f.Fuzz(func(t *testing.T, epoch uint64, body []byte) {
		o, err := sampled.ReadOffer(wire.Message{Kind: wire.Offer, Period: sampled.Period(epoch), Body: body})
		if err != nil {
			return
		}
		if again := sampled.PackOffer(o, epoch).Body; !bytes.Equal(again, body) {
			t.Errorf("%x is written again as %x", body, again)
		}
		if len(o.Holders) < sampled.Roster.Sizes.Need || len(o.Holders) > rules.MaxChoice {
			t.Errorf("an offer has %d holders", len(o.Holders))
		}
	})
}
