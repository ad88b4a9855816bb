package liar

import (
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// padStep is how many false holders a juror is tried with at a time.
const padStep = 2

// padding is what the lying editors have learnt in one epoch: for each juror, false holders that it let pass.
type padding struct {
	epoch      uint64
	overlooked map[roster.ID][]roster.ID
}

// trial is the false holders that each juror was shown in one slot.
type trial struct {
	slot  uint32
	shown map[roster.ID][]roster.ID
}

func (d *Den) overlooked(epoch uint64) map[roster.ID][]roster.ID {
	if d.padding.epoch != epoch {
		d.padding = padding{epoch, map[roster.ID][]roster.ID{}}
	}
	return d.padding.overlooked
}

// proposePadded shows each juror next door its own padding of the longest proof. A vote signs the
// count and not the holders, so votes for different paddings add up, and each tells what its juror
// does not check. The last lying editor keeps its good name for a count that is over a quarter too high.
func (l *Liar) proposePadded(p *plot, slot uint32) {
	longest := slices.MaxFunc(p.desk.stolen, func(a, b proof.Proof) int { return len(a.Reports) - len(b.Reports) })
	wanted := len(longest.Reports)/4 + 1
	last := l.self == p.crew[len(p.crew)-1]
	p.desk.trial = trial{slot, map[roster.ID][]roster.ID{}}
	for _, juror := range slices.Sorted(maps.Keys(l.links)) {
		if !p.Has(juror) || !l.deceives(juror) {
			continue
		}
		known := l.den.overlooked(p.Epoch)[juror]
		count := len(known) + padStep
		if last {
			count = wanted
		}
		holders := l.falseHolders(known, count)
		p.desk.trial.shown[juror] = holders
		l.blurt(juror, &wire.Message_Notice{Notice: l.proposal(p, slot, l.pad(longest, holders).Pack(nil))})
	}
	if last { // Each juror has had its own version first.
		l.propose(p, slot, []proof.Proof{l.pad(longest, l.falseHolders(nil, wanted))}, 0)
	} else {
		l.spread(l.proposal(p, slot, longest.Pack(nil)))
	}
}

// falseHolders returns so many ids that are nobody's, starting with the known ones.
func (l *Liar) falseHolders(known []roster.ID, count int) []roster.ID {
	holders := slices.Clone(known[:min(len(known), count)])
	for len(holders) < count {
		if id := roster.ID(firstNobody + l.random.Uint32N(1<<27)); !slices.Contains(holders, id) {
			holders = append(holders, id)
		}
	}
	return holders
}

func (l *Liar) pad(pr proof.Proof, holders []roster.ID) proof.Proof {
	pr.Reports = slices.Clone(pr.Reports)
	for _, id := range holders {
		pr.Reports = append(pr.Reports, l.counterfeitReport(pr.Item, id))
	}
	slices.SortStableFunc(pr.Reports, byHolder)
	return pr
}

// learnFromVote notes that a juror has found nothing wrong with its padding.
func (l *Liar) learnFromVote(p *plot, juror roster.ID, slot uint32) {
	if shown := p.desk.trial.shown[juror]; shown != nil && slot == p.desk.trial.slot {
		l.den.overlooked(p.Epoch)[juror] = shown
	}
}
