package prover

import (
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/holder"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/role"
)

// quietShare is the last part of an epoch in which a campaign must have been quiet
// to be taken as over. The sample could miss a short tail in the next.
const quietShare = 10

// counted says whether an earlier epoch's call has counted all that the sample shows
// of a listed item. Calling it in each epoch that it is held would triple what it costs everyone.
func (p *Prover) counted(item evidence.Item) bool {
	listed, ok := p.Listed(item, 0)
	if _, called := p.Called(item); !p.Sampled() || called || !ok {
		return false
	}
	sample := evidence.OnePerCopy(p.Tally.Holders(item))
	if len(sample) == 0 || p.outgrows(len(sample), listed.Count) {
		return false
	}
	newest := slices.MaxFunc(sample, func(a, b evidence.Report) int {
		return evidence.Date(a.Evidence).Compare(evidence.Date(b.Evidence))
	}).Evidence
	for epoch := listed.CountedIn; epoch < p.Epoch; epoch++ {
		if v := p.views(epoch); v != nil && covers(v, item, newest) {
			return p.Genesis.EpochAt(evidence.Date(newest)) <= listed.CountedIn
		}
	}
	return false
}

// lapsed says whether all of an item's evidence is so old that its listing has had time to expire.
// A member that restarts watches old tallies again, and would have every such item called anew.
func (p *Prover) lapsed(item evidence.Item) bool {
	current, kept := p.Genesis.EpochAt(p.Now.Wall), uint64(max(p.Genesis.Retain, p.Genesis.Hold))
	return current > p.Epoch+1 && !slices.ContainsFunc(p.Tally.Holders(item), func(r evidence.Report) bool {
		return p.Genesis.EpochAt(evidence.Date(r.Evidence))+kept >= current
	})
}

// outgrows says whether a base sample is too large for an item with a count.
func (p *Prover) outgrows(sample, count int) bool {
	expected := float64(count) * p.BaseCutoff.Share()
	return float64(sample) > 1.25*expected+math.Sqrt(expected)
}

// covers says whether an epoch's count took in evidence as new as this: by an estimate, or because every holder was asked.
func covers(v *role.View, item evidence.Item, newest []byte) bool {
	if _, called := v.Called(item); !called {
		return false
	}
	quiet := v.Start().Add(v.Genesis.Epoch - v.Genesis.Epoch/quietShare)
	return v.Blind(newest) || v.Asked(item) >= 1 && evidence.Date(newest).Before(quiet)
}

// early says whether a proof would only have to be made again, at the cost of an entry to every peer.
func (p *Prover) early(item evidence.Item, w *watch, holders int, settled bool) bool {
	_, called := p.Called(item)
	listed, ok := p.Listed(item, p.Epoch-min(p.Epoch, 2))
	// Half a bundle's time gives a call most of a burst to guess from.
	rising := !called && holders < p.Threshold && p.Now.Mono-w.since < p.BundleEvery()/2
	// A listed item's sample comes in over the part of the epoch that holders spread it over.
	spread := p.Genesis.Epoch / holder.BacklogShare
	switch into := p.Now.Wall.Sub(p.Start()); {
	case !ok || listed.CountedIn >= p.Epoch:
		return rising
	case called:
		return !settled
	case holders >= p.Threshold:
		return into < spread+p.BundleEvery()
	default:
		// A call needs only most of the sample. Mail from an epoch's last seconds is estimated in the last
		// epoch before its deadline, so there is no time to lose; and a panel could not take all items at once.
		return rising || into < spread/4+time.Duration(p.Draw('r', 0, string(item))%uint64(spread/2))
	}
}

// cutShort says whether a proof's count is only that of the holders who were asked. The next epoch will estimate it.
func (p *Prover) cutShort(made proof.Proof) bool {
	entry, _ := made.Entry(p.View)
	listed, _ := p.Listed(made.Item, p.Epoch)
	return listed.Count > 0 && entry.Count == len(made.Reports) && p.Asked(made.Item) < 1
}

// trim cuts a wide network's proof to the lowest tickets where the rest add nothing: its count is an
// estimate that those give too, or is far short of the truth anyway, or would soon be proved again.
func (p *Prover) trim(made proof.Proof, climbing bool) proof.Proof {
	enough := proof.Enough(p.View)
	if !p.Wide() || 8*len(made.Reports) <= 9*enough {
		return made
	}
	whole, _ := made.Entry(p.View)
	committee, short := p.Committee(made.Item, 0), made
	short.Reports = slices.DeleteFunc(slices.Clone(made.Reports), func(r evidence.Report) bool {
		return p.Ticket(committee, r.Holder) > whole.Cutoff
	})
	entry, _ := short.Entry(p.View)
	if entry == whole || whole.Count == len(made.Reports) && (climbing || whole.Cutoff < role.AllTickets/2) {
		return short
	}
	return made
}
