package liar

import (
	"tallyfold.org/tallyfold/internal/core/inquiry"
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
	case l.Does(trace.Deflate) || l.Does(trace.Drop):
		return 0, true
	case l.Does(trace.Equivocate):
		return l.random.IntN(everyone), true
	}
	return 0, false
}

// hearQuestion gives a false tally, and keeps the question from the honest members further down the path.
func (l *Liar) hearQuestion(p *plot, m wire.Message) bool {
	q, err := inquiry.ReadQuestion(m.Body)
	if err != nil {
		return true
	}
	count, lies := l.falseCount(p, q.Item)
	if !lies || m.To != l.self || p.Rules.Assign(q.Item).Home != p.Committee() {
		return !lies
	}
	a := inquiry.Answer{Question: q, Count: count}
	a.Signature = l.cfg.Network.Sign(p.Key, rules.TallyDomain, rules.TallyBody(q.Nonce, p.Period, count, q.Item))
	l.postAlong(p, p.message(wire.Answer, a.Pack()).Along(m.Path, l.self, m.Origin))
	if count > 0 && l.reckless {
		a.Reports = l.padded(p, q.Item, l.den.loot[q.Item], p.Sizes().Need)
		l.postAlong(p, p.message(wire.Answer, a.Pack()).Along(m.Path, l.self, m.Origin))
	}
	return false
}
