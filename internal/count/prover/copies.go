package prover

import "tallyfold.org/tallyfold/internal/count/proof"

// proveCopies is prove for signed copies. It checks all of the item's reports before it
// chooses: its holders may be mostly liars with one copy between them, or with forgeries of others.
func (p *Prover) proveCopies(c candidate) proof.Proof {
	all := p.load.Distinct(p.View, proof.Proof{Item: c.item, CountedIn: p.Epoch, Reports: p.Tally.Holders(c.item)})
	return all.Only(p.choose(c, all.Holders())).Fit(p.View)
}
