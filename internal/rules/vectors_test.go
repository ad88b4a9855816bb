package rules_test

import (
	"testing"

	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/transcript"
)

// TestVectors fixes every signed format, with real signatures.
func TestVectors(t *testing.T) {
	n := rulestest.NewWith(sig.NewEd25519(), 5)
	report := func(c *transcript.Command) {
		r := n.Report(rulestest.ItemOf(rulestest.Must(evidence.ParseScheme(c.Word("1"))), 1), 0, 5)
		c.Printf("signed  %x", r.SignedBy(sig.PublicKey{}).Body)
		c.Printf("wire    %x", r.Pack(nil))
		c.Printf("digest  %x", r.Digest())
	}
	transcript.Run(t, func() transcript.Verbs {
		return transcript.Verbs{
			"network": func(c *transcript.Command) {
				c.Printf("id             %x", n.Network.ID)
				c.Printf("roster's seed  %x", n.Roster.Seed)
				c.Printf("ticket secret  %x", n.Founded.TicketSecret)
				c.Printf("source's key   %x", n.Founded.Source.Seed())
				for id, key := range n.Founded.Keys {
					c.Printf("peer %d's key   %x", id, key.Seed())
				}
			},
			"report": report,
			"receipt": func(c *transcript.Command) {
				b := rulestest.Must(rules.NewBatch(n.Reports(item, 3, 5)))
				c.Printf("signed  %x", rules.ReceiptBody(n.Period(5), 0, b.Root))
				c.Printf("wire    %x", n.Receipts(b, 5, 0, 3)[0].Pack())
			},
			"tally": func(c *transcript.Command) {
				c.Printf("signed     %x", rules.TallyBody(9, n.Period(5), 3, item))
				c.Printf("signature  %x", n.Network.Sign(n.Key(0), rules.TallyDomain, rules.TallyBody(9, n.Period(5), 3, item)))
			},
			"proof": func(c *transcript.Command) {
				c.Printf("wire  %x", n.Message(n.Proof(item, n.Roster.Sizes.Need, 5), 6).Encode())
			},
			"update": func(c *transcript.Command) {
				u := n.Update(proposal(n))
				c.Printf("ranks   %v", n.Juries(5)[0].Jurors)
				c.Printf("signed  %x", u.Digest())
				c.Printf("wire    %x", u.Update().Message().Encode())
			},
			"draws": func(c *transcript.Command) {
				c.Printf("roster's seed  %x", sampled.Roster.Seed)
				a := sampled.Assign(item)
				c.Printf("the item has home %d, first fallback %d and jury %d", a.Home, a.Committee(1), a.Jury)
				for _, j := range sampled.Juries(5) {
					c.Printf("jury %d has committees %v, and first ranks %v", j.Index, j.Committees, j.Jurors[:3])
				}
			},
		}
	})
}
