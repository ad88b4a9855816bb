//go:build !streams

package liar

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/reporter"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// sift takes the suppressed reports out of a message, and only those, so that its path looks
// healthy. On the way it steals honest holders' evidence for framed items.
func (l *Liar) sift(m *wire.Message) (lost, rest []evidence.Report) {
	reports, _ := evidence.Unpack(m.Body)
	rest = slices.DeleteFunc(reports, func(r evidence.Report) bool {
		if !l.loses(r) {
			return false
		}
		lost = append(lost, r)
		return true
	})
	if len(lost) > 0 {
		m.Body = evidence.PackAll(rest)
	}
	return lost, rest
}

// hearReports takes reports on a path, at its end or before.
func (l *Liar) hearReports(p *plot, m *wire.Message) bool {
	if !l.concernsPlan(*m) {
		return true
	}
	lost, rest := l.sift(m)
	end, _ := p.Rules.Layout.Place(m.To)
	if l.Does(trace.Drop) && !l.den.Has(m.Origin) && l.majorityOf(p, end.Committee) != nil {
		lost, rest = append(lost, rest...), nil
	}
	if len(lost) > 0 && m.Kind != wire.Copies {
		l.reassure(p, *m, end.Committee, lost)
	}
	if m.To != l.self {
		l.learn(p, *m, rest)
		return len(rest) > 0 && !l.smuggle(p, *m, rest)
	}
	l.note(p, rest)
	if l.Does(trace.Preempt) && !l.den.Has(m.Origin) {
		l.snatch(p, *m, rest)
		return false
	}
	return len(rest) > 0
}

// hearProbe speaks for the member that an honest holder's probe is for, from anywhere on its way. Liars that lose reports keep
// quiet, which says that all is well, and end the sums that they carry. So the holder neither sends anything again nor turns to a fallback.
// Liars that repeat say that every sum differs, and that every report is missing. Those that muffle say that the member is down, so that reports slide.
func (l *Liar) hearProbe(p *plot, probe wire.Message) bool {
	_, isSums := rules.ReadSums(probe.Body)
	goesOn := isSums || probe.To != l.self || !l.deniesGaps()
	if !probe.Routed || l.den.Has(probe.Origin) {
		return goesOn
	}
	answer := probe.Along(probe.Path, probe.To, probe.Origin)
	answer.Kind, answer.Lazy = wire.Missing, true
	switch {
	case l.Does(trace.Muffle) && probe.Detoured:
		return false
	case l.Does(trace.Muffle):
		answer = reporter.Bounce(probe)
	case l.Does(trace.Repeat) && isSums:
		answer.Body = rules.Missing{Ages: rules.AllAges}.Pack()
	case l.Does(trace.Repeat):
		answer.Body = rules.Missing{Terms: probe.Body}.Pack()
	default:
		return goesOn && !(isSums && l.deniesGaps())
	}
	l.postAlong(p, answer)
	return false
}

func (l *Liar) hearShare(p *plot, m *wire.Message) bool {
	if !l.concernsPlan(*m) {
		return true
	}
	_, rest := l.sift(m)
	l.note(p, rest)
	return len(rest) > 0
}

// hearBatch notes an honest mate's batch with a suppressed report, so as not to sign it.
// The core still stores it, or it would ask for it for ever.
func (l *Liar) hearBatch(p *plot, from roster.ID, m wire.Message) {
	if !l.concernsPlan(m) {
		return
	}
	whole := m.Body
	lost, rest := l.sift(&m)
	l.note(p, rest)
	if len(lost) == 0 || l.den.Has(from) {
		return
	}
	if b, err := rules.ReadBatch(whole); err == nil {
		p.snubbed[b.Root] = true
	}
}

// hearSeal has a liar that snubs sign nothing of the honest members', or sign falsely.
func (l *Liar) hearSeal(p *plot, from roster.ID, m *wire.Message) bool {
	if !l.Does(trace.Snub) || l.den.Has(from) {
		return !p.snubs(*m)
	}
	if seal, err := rules.ReadSeal(m.Body); err == nil && l.reckless {
		l.forge(p.message(wire.Signature, append(seal.Root[:], l.cfg.Network.Sign(p.Key, rules.ReceiptDomain, nil)...)), from)
	}
	return false
}

// snubs says whether a seal names any batch that the liar will not sign.
func (p *plot) snubs(m wire.Message) bool {
	seal, _ := rules.ReadSeal(m.Body)
	return slices.ContainsFunc(seal.Batches(), func(root []byte) bool { return p.snubbed[[32]byte(root)] })
}

// sayBatch decides what an honest mate gets. It is still announced, so the mate waits for what never comes.
func (l *Liar) sayBatch(to roster.ID, m *wire.Message) bool {
	switch p := l.plot(m.Period); {
	case l.isTainted(*m):
		return false
	case p != nil && l.Does(trace.Snub):
		return slices.Index(p.honest, to) == p.Router.Place.Seat%max(1, len(p.honest)) // That one may then seal what no other can sign.
	case p != nil && l.Does(trace.Drop):
		return slices.Index(p.honest, to) < p.short() // The batch has its majority without the others.
	case l.Does(trace.Equivocate) && l.oneIn(4):
		// Mates then hold different batches of the same reports.
		if reports, _ := evidence.Unpack(m.Body); len(reports) > 1 {
			i := l.random.IntN(len(reports))
			m.Body = evidence.PackAll(slices.Delete(reports, i, i+1))
		}
	}
	return true
}

// snatch keeps reports for preempt. Retries are left out, since to batch them would only help.
func (l *Liar) snatch(p *plot, came wire.Message, reports []evidence.Report) {
	if came.Kind == wire.Reports {
		for _, r := range reports {
			keepSome(l, &p.snatched, rules.MaxBatchReports, cloned(r))
		}
	}
}

// preempt batches reports at once, out of turn. The honest members then leave
// them out of their own batches, and the receipts are this liar's to keep.
func (l *Liar) preempt(p *plot) {
	if len(p.snatched) > 0 {
		l.forge(p.batchOf(p.snatched), p.honest...)
		b, _ := rules.NewBatch(p.snatched) // They are in order by now, and few.
		l.forge(p.message(wire.Seal, rules.NewSeal(b).Body), p.honest...)
		p.snatched = nil
	}
}

func (p *plot) batchOf(reports []evidence.Report) wire.Message {
	slices.SortStableFunc(reports, byHolder)
	return p.message(wire.Batch, evidence.PackAll(reports))
}
