package prover

import (
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/proof"
)

// readBytes bounds the signed copies that a member reads back in one turn. What a turn sends
// is no bound on that: an item's holders may be hundreds of liars with one copy between them.
const readBytes = 8 << 20

// proveCopies is prove for signed copies. It has to read all of the item's reports to tell the
// copies apart, but checks only those of the proof, and none if there are too few for an entry.
func (p *Prover) proveCopies(c candidate) proof.Proof {
	made := proof.Proof{Item: c.item, CountedIn: p.Epoch}
	made.Reports = p.Tally.Picked(c.item, func(reports []evidence.Report) []evidence.Report {
		all := proof.Proof{Item: c.item, CountedIn: p.Epoch, Reports: reports}
		p.read += all.WholeSize()
		all = p.loads(c.item, all.Holders()).Distinct(p.View, all)
		best := all.Only(p.choose(c, all.Holders())).Fit(p.View)
		if _, ok := best.Entry(p.View); !ok {
			return nil
		}
		return best.Reports
	})
	return made
}
