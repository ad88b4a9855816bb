package prover

import (
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A debt is the highest proof of an item for an epoch that has closed, which the list has not had. It is the Source of its own proofs.
type debt struct {
	item      evidence.Item
	countedIn uint64
	count     int
	reports   []evidence.Report
	// usable has those that are true under some version, and that its juries would hear.
	usable    []evidence.Report
	trueUnder *rules.Version
	siftedFor uint64

	file uint64 // of the log
	// passedOver counts the epochs, up to triedIn, in which a jury with time to spare has left it unlisted, though it may be a repeat.
	passedOver int
	triedIn    uint64
}

// sift brings usable up to date, for the jury of an epoch. A neighbour would ban the peer for one false report.
func (d *debt) sift(v *rules.Version, epoch uint64) {
	proof := rules.Proof{Item: d.item, CountedIn: d.countedIn, Reports: d.reports, HeardIn: epoch}
	if d.trueUnder != v {
		d.usable, d.trueUnder, d.siftedFor = v.TrueIn(proof), v, 0
	}
	if proof.Reports = d.usable; d.siftedFor != epoch {
		d.usable, d.siftedFor = v.StillProving(proof), epoch
	}
}

// Provable implements Source.
func (d *debt) Provable(evidence.Item, uint64) []member.Holder {
	return lo.Map(d.usable, func(r evidence.Report, _ int) member.Holder {
		return member.Holder{ID: r.Holder, Ticket: r.Ticket(), Source: uint8(r.Original().Source()), Old: !d.trueUnder.Fresh(r, d.countedIn)}
	})
}

// Reports implements Source.
func (d *debt) Reports(_ evidence.Item, holders []member.Holder) []evidence.Report {
	ids := lo.Map(holders, func(h member.Holder, _ int) roster.ID { return h.ID })
	slices.Sort(ids)
	return lo.Filter(d.usable, func(r evidence.Report, _ int) bool {
		_, named := slices.BinarySearch(ids, r.Holder)
		return named
	})
}

// noteTry is for a debt that may be a repeat. Jurors who know that say nothing, so their silence is the verdict.
func (d *debt) noteTry(now role.Moment, list role.List) {
	if now.Epoch > d.triedIn && list.Worked() == now.Epoch && !now.Pressed {
		d.passedOver, d.triedIn = d.passedOver+1, now.Epoch
	}
}
