package liar

import (
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// falseCount returns what a liar says of an item, unless it has no reason to lie.
func (l *Liar) falseCount(p *plot, item evidence.Item) (int, bool) {
	switch everyone := p.Rules.Roster.Len(); {
	case l.plan.buried[item]:
		return 0, true
	case l.plan.framed[item] || l.Does(trace.Inflate):
		return everyone, true
	case l.deniesAll():
		return 0, true
	case l.Does(trace.Equivocate):
		return l.random.IntN(everyone), true
	}
	return 0, false
}

// hearQuestion gives a false tally, and keeps the question from the honest members further down the path.
// One that deflates carries it, so as to pass their counts on without their reports.
func (l *Liar) hearQuestion(p *plot, m wire.Message) bool {
	q, err := readQuestion(m.Body)
	if err != nil {
		return true
	}
	count, lies := l.falseCount(p, q.Item)
	if !lies || m.To != l.self || !p.tallies(q.Item) {
		return !lies || m.To != l.self && l.Does(trace.Deflate)
	}
	a := SignCount(p.Rules, p.Key, p.Period, q, count)
	reply := p.message(wire.Answer, a.Pack()).Along(m.Path, l.self, m.Origin)
	reply.Via, reply.Detoured = m.Via, m.Detoured
	l.postAlong(p, reply)
	if count > 0 && l.reckless {
		reply.Body = withReports(a, l.padded(p, q.Item, l.den.lootOf(q.Item), p.Sizes().Need)).Pack()
		l.postAlong(p, reply)
	}
	return false
}

// hearAnswer takes the reports out of an answer that a deflating liar carries.
func (l *Liar) hearAnswer(m *wire.Message) bool {
	a, err := readAnswer(m.Body)
	if err != nil || !l.Does(trace.Deflate) || l.den.Has(m.To) {
		return true
	}
	a.Reports = nil
	m.Body = a.Pack()
	return len(a.Signature) > 0
}

// spoil gives a receipt that an equivocating liar carries a place in a larger tree, which leads to the same root.
func (l *Liar) spoil(m *wire.Message) {
	if r, err := rules.ReadReceipt(m.Epoch, m.Body); err == nil && l.Does(trace.Equivocate) && !l.den.Has(m.To) && r.Leaves == 2 && r.Index == 1 {
		r.Index, r.Leaves = rules.MaxLeaves, rules.MaxLeaves+1
		m.Body = r.Pack()
	}
}
