package liar

// This file is what a liar does to others' reports in the counting plane of streams.

import (
	"bytes"
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// smuggleOneIn leaves a lane enough true reports to be trusted, and has it last: each forgery risks a spot check.
const smuggleOneIn = 4

// storedIn returns the reports that a page or Bodies has whole.
func storedIn(m wire.Message) (reports []evidence.Report) {
	var rows []plane.Row
	switch m.Kind {
	case wire.Page:
		page, _ := plane.ReadPage(m.Body)
		rows = page.Rows
	case wire.Bodies:
		bodies, _ := plane.ReadBodies(m.Body)
		rows = bodies.Rows
	}
	return lo.FilterMap(rows, func(r plane.Row, _ int) (evidence.Report, bool) { return r.Report, r.HasBody() })
}

// swallows says whether the core is not to get a report. One that drops loses all honest mail whose home is the liars'.
func (l *Liar) swallows(p *plot, r evidence.Report) bool {
	if l.isForgery(p, r) || l.loses(r) || l.eclipses(p, r) {
		return true
	}
	return l.Does(trace.Drop) && !l.den.Has(r.Holder) && l.majorityOf(p, p.Rules.Assign(r.Item).Home) != nil
}

// isForgery knows one that honest peers have passed on. A core that took it would be caught with it, and lose its neighbours' ear.
func (l *Liar) isForgery(p *plot, r evidence.Report) bool {
	if l.isCounterfeit(r) {
		return true
	}
	if !l.plan.falsified[r.Item] && !(l.plan.lucky && l.den.Has(r.Holder)) {
		return false
	}
	checker := *p.Rules
	checker.Network = sig.NewNetworkWith(l.cfg.Network.ID, l.den.signatures)
	return !checker.Truths([]evidence.Report{r})[0]
}

func (l *Liar) isCounterfeit(r evidence.Report) bool {
	return bytes.HasPrefix(r.Evidence[signatureAt:], l.cfg.Genesis.Authorities[0][:])
}

// eclipses says whether a report is a victim's, or on its way to one.
func (l *Liar) eclipses(p *plot, r evidence.Report) bool {
	if len(l.plan.victims) == 0 || l.plan.victims[r.Holder] {
		return l.plan.victims[r.Holder]
	}
	return l.plan.victims[p.Rules.Layout.At(p.Rules.Assign(r.Item).Home, p.Router.Place.Seat)]
}

// sift takes the reports that have come in some rows. It changes those that are swallowed, and says whether there were any.
func (l *Liar) sift(p *plot, rows []plane.Row, swallow func(*plane.Row)) (changed bool) {
	var ours []evidence.Report
	for i, row := range rows {
		switch {
		case !row.HasBody():
		case l.swallows(p, row.Report):
			swallow(&rows[i])
			changed = true
		case l.plan.readsReports && p.Rules.Assign(row.Report.Item).Home == p.Committee():
			ours = append(ours, row.Report)
		}
	}
	l.note(p, ours)
	return changed
}

// hearPage takes the marks off what is swallowed. The core then ignores it, and its server sees a healthy follower.
func (l *Liar) hearPage(p *plot, _ roster.ID, m *wire.Message) bool {
	if page, _ := plane.ReadPackedPage(m.Body); page.Lane == plane.KeptLane { // Cores send only names there.
		return true
	}
	if page, err := plane.ReadPage(m.Body); err == nil && l.sift(p, page.Rows, func(r *plane.Row) { r.Marks = 0 }) {
		m.Body = page.Pack()
	}
	return true
}

// hearBodies has what is swallowed seem withdrawn. So the core signs no seal that names it.
func (l *Liar) hearBodies(p *plot, _ roster.ID, m *wire.Message) bool {
	withdraw := func(r *plane.Row) { *r = plane.Row{Name: plane.NameOf(r.Report)} }
	if bodies, err := plane.ReadBodies(m.Body); err == nil && l.sift(p, bodies.Rows, withdraw) {
		m.Body = bodies.Pack()
	}
	return true
}

// sayBodies leaves a mate waiting for what the liar has named.
func (l *Liar) sayBodies(_ roster.ID, m *wire.Message) bool {
	return !l.Does(trace.Tease) && !l.Does(trace.Drop) && !l.isTainted(*m)
}

// editsRows says whether an attack may change or withhold any row, and editsNames whether it may one that is only named.
func (l *Liar) editsRows() bool { return l.Does(trace.Bury) || l.editsNames() }

func (l *Liar) editsNames() bool {
	attacks := []string{
		trace.Deflate, trace.Vouch, trace.Drop, trace.Snub, trace.Equivocate,
		trace.Smuggle, trace.Muffle, trace.Tease, trace.Repeat, trace.Twins,
	}
	return slices.ContainsFunc(attacks, l.Does)
}

// sayRow may change a row that the core serves an honest peer, and says whether it stays. The follower's cursor passes it either way.
func (l *Liar) sayRow(to roster.ID, r *plane.Row) bool {
	p := l.current()
	if p == nil {
		return true
	}
	if l.withholdsRow(p, to, *r) {
		return false
	}
	if r.Marks&plane.Own != 0 {
		return true
	}
	carried := r.Marks&plane.Shared == 0
	if carried && l.Does(trace.Smuggle) && r.HasBody() {
		l.smuggle(p, &r.Report)
	}
	if carried && l.Does(trace.Muffle) { // It says that the keepers are down, so that the spares keep everything too.
		r.Marks |= everywhere
	}
	if !carried && l.Does(trace.Repeat) { // It calls the report its own, so that a mate that has it sends it out again.
		r.Marks |= plane.Own | everywhere
	}
	if l.Does(trace.Tease) && r.HasBody() {
		r.Name, r.Report = plane.NameOf(r.Report), evidence.Report{}
	}
	return true
}

func (l *Liar) withholdsRow(p *plot, to roster.ID, r plane.Row) bool {
	switch shared := r.Marks&(plane.Shared|plane.Own) == plane.Shared; {
	case r.HasBody() && l.suppresses(r.Report.Item), l.Does(trace.Vouch) && r.Marks&plane.Own == 0:
		return true
	case shared && l.Does(trace.Snub): // That one may then seal what no other has.
		return slices.Index(p.honest, to) != p.Router.Place.Seat%max(1, len(p.honest))
	case shared && l.Does(trace.Drop): // The report has its majority without the others.
		return slices.Index(p.honest, to) >= p.short()
	}
	return l.Does(trace.Equivocate) && l.oneIn(4)
}

// smuggle swaps a report that the liar carries for a forgery. It spares none of a campaign, whose item it has carried before.
func (l *Liar) smuggle(p *plot, r *evidence.Report) {
	if p.carried == nil {
		p.carried = map[evidence.Item]bool{}
	}
	if p.carried[r.Item] || l.oneIn(smuggleOneIn) {
		*r = cloned(*r)
		copy(r.Evidence[signatureAt:], l.cfg.Genesis.Authorities[0][:]) // Its date and ticket stay true.
	}
	if len(p.carried) < maxNoted {
		p.carried[r.Item] = true
	}
}

// hearAsk takes one on a path, at its end or before. It loses only the swallowed reports, so that its path looks healthy.
func (l *Liar) hearAsk(p *plot, m *wire.Message) bool {
	ask, err := plane.ReadAsk(m.Body)
	if err != nil {
		return true
	}
	end, _ := p.Rules.Layout.Place(m.To)
	lost, rest := lo.FilterReject(ask.Reports, func(r evidence.Report, _ int) bool { return l.swallows(p, r) })
	if len(lost) > 0 {
		if !l.den.Has(m.Origin) {
			l.reassure(p, *m, end.Committee, lost)
		}
		m.Body = plane.AskBody{Urgent: ask.Urgent, Reports: rest}.Pack()
	}
	if m.To != l.self {
		l.learn(p, *m, rest)
		return len(rest) > 0
	}
	l.note(p, rest)
	if l.Does(trace.Preempt) && !l.den.Has(m.Origin) {
		for _, r := range rest {
			keepSome(l, &p.snatched, plane.PageRows, cloned(r))
		}
		return false
	}
	return len(rest) > 0
}

func (l *Liar) sayAsk(m *wire.Message) bool {
	ask, err := plane.ReadAsk(m.Body)
	if p := l.plot(m.Period); err == nil && p != nil {
		l.learn(p, *m, ask.Reports)
	}
	return true
}

// preempt gives mates the reports that it was asked about at once, in the slow lane, as if they were part of a flood.
// It has them sign for those, and keeps the receipts.
func (l *Liar) preempt(p *plot) {
	slices.SortStableFunc(p.snatched, byHolder)
	l.streamToSeal(p, plane.SlowLane, p.snatched, p.honest)
	for _, shelf := range lo.PartitionBy(p.snatched, p.Rules.EpochOf) {
		l.forge(sealOf(p.Rules.Period(p.Rules.EpochOf(shelf[0])), shelf), p.honest...)
	}
	p.snatched = nil
}

// saySignature has a liar that snubs sign nothing of the honest members', or sign falsely.
func (l *Liar) saySignature(_ roster.ID, m *wire.Message) bool {
	if !l.Does(trace.Snub) {
		return true
	}
	m.Body = slices.Clone(m.Body)
	m.Body[len(m.Body)-2]++
	return l.reckless
}
