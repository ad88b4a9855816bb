package liar

// This file is how a liar gets reports onto honest peers' shelves. All take the first two lanes, however many they are.

import (
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// everywhere binds a report for all of its item's choices.
const everywhere = plane.ToHome<<plane.Choices - plane.ToHome

// stream gives neighbours reports with some marks, each on the shelf of its date.
func (l *Liar) stream(p *plot, lane plane.Lane, marks plane.Marks, reports []evidence.Report, to ...roster.ID) {
	for _, shelf := range lo.PartitionBy(reports, p.Rules.EpochOf) {
		rows := rowsOf(shelf, marks)
		for _, id := range to {
			if _, up := l.links[id]; up && l.deceives(id) {
				l.tap(id).Pour(p.Rules.Period(p.Rules.EpochOf(shelf[0])), lane, rows)
			}
		}
	}
}

// streamToSeal is stream for reports that a seal is about to name. Mates may want those before their pages have credit.
func (l *Liar) streamToSeal(p *plot, lane plane.Lane, reports []evidence.Report, mates []roster.ID) {
	l.stream(p, lane, plane.Shared, reports, mates...)
	for _, id := range mates {
		if _, up := l.links[id]; up && l.deceives(id) && len(reports) > 0 {
			l.tap(id).Serve(rowsOf(reports, plane.Shared)...)
		}
	}
}

func rowsOf(reports []evidence.Report, marks plane.Marks) []plane.Row {
	return lo.Map(reports, func(r evidence.Report, _ int) plane.Row {
		return plane.Row{Marks: marks, Name: plane.NameOf(r), Report: r}
	})
}

// report sends a liar's own reports by its own stream, which its honest mates carry on. Each liar keeps to one way of doing that.
// It also pours them straight in, and asks for receipts for some, which has a member verify and share them.
func (l *Liar) report(p *plot, reports []evidence.Report, valid bool) {
	reports = slices.DeleteFunc(slices.Clone(reports), func(r evidence.Report) bool { return valid && !p.Rules.Sampled(r) })
	for part := range slices.Chunk(reports, plane.PageRows) {
		mates, marks := p.honest, plane.Own|plane.ToKeepers
		if l.reckless {
			marks |= everywhere
		}
		if len(mates) > 0 && l.trick%2 == 0 { // No mate then knows what another has, and each link's credit goes further.
			mates = []roster.ID{oneOf(l, mates...)}
		}
		l.stream(p, plane.FirstLane, marks, part, mates...)
	}
	l.pour(p, reports)
	l.ask(p, reports, valid)
}

// pour gives reports to the peers on the liar's path as if it carried them, and to its mates as if it kept them.
func (l *Liar) pour(p *plot, reports []evidence.Report) {
	layout, here := p.Rules.Layout, p.Committee()
	for choice, mark := range []plane.Marks{plane.ToHome, plane.ToTwin} {
		next := func(r evidence.Report) int {
			assigned := p.Rules.Assign(r.Item)
			if to := assigned.Committee(choice % assigned.Choices()); to != here {
				return layout.Toward(here, to)
			}
			return here
		}
		for _, some := range lo.PartitionBy(reports, next) {
			if committee := next(some[0]); committee != here {
				l.stream(p, plane.FirstLane, mark, some, layout.At(committee, p.Router.Place.Seat))
			} else {
				l.stream(p, plane.KeptLane, plane.Shared, some, p.honest...)
			}
		}
	}
}

func (l *Liar) ask(p *plot, reports []evidence.Report, valid bool) {
	const askOneIn = 4
	home := func(r evidence.Report) int { return p.Rules.Assign(r.Item).Home }
	for _, ofHome := range lo.PartitionBy(reports, home) {
		for part := range slices.Chunk(ofHome, plane.PageRows) {
			if len(p.honest) > 0 && !l.oneIn(askOneIn) {
				continue
			}
			m := l.toCommittee(p, p.message(wire.Ask, plane.AskBody{Reports: part}.Pack()), home(part[0]))
			if m.Lazy = true; valid {
				l.postAlong(p, m)
			} else if l.deceives(m.To) {
				l.forge(m, l.nextHop(p, m))
			}
		}
	}
}

// plant sends false reports of an item to its keepers, in others' names.
func (l *Liar) plant(p *plot, item evidence.Item) {
	l.pour(p, l.padded(p, item, l.den.lootOf(item), p.Sizes().Need))
}
