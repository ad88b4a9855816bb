package liar

import (
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/tally"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// falseCount returns what a liar says of an item, unless it has no reason to lie.
func (l *Liar) falseCount(p *plot, item evidence.Item) (int, bool) {
	switch everyone := p.Layout.Roster.Len(); {
	case l.plan.buries(item):
		return 0, true
	case l.plan.framed[item] || l.does(trace.Inflate):
		return everyone, true
	case l.does(trace.Deflate) || l.does(trace.Drop):
		return 0, true
	case l.does(trace.Equivocate):
		return l.random.IntN(everyone), true
	}
	return 0, false
}

// answer gives a false tally, and keeps the question from the honest members further down the lane.
func (l *Liar) answer(parcel *wire.Parcel, whole *wire.Message_Question) wire.Kind {
	q, p := whole.Question, l.plot(whole.Question.Epoch)
	if p == nil || !evidence.WellFormed(q.Item) {
		return whole
	}
	item := evidence.Item(q.Item)
	count, lies := l.falseCount(p, item)
	if !lies {
		return whole
	}
	asker, enrolled := p.Layout.Place(roster.ID(parcel.Origin))
	if !enrolled || int(parcel.Committee) != p.home() || p.answered[q.Nonce] {
		return nil
	}
	p.answered[q.Nonce] = true
	a := &wire.Answer{Epoch: q.Epoch, Nonce: q.Nonce, Count: uint32(count)}
	a.Signature = p.Sign(tally.Domain, tally.Body(q.Epoch, item, count))
	if count > 0 && p.reckless {
		for _, r := range l.padded(p, item, maxPadding) {
			a.Reports = r.PackHolder(a.Reports)
		}
	}
	p.Router.Send(post.ToPeer(asker), &wire.Message_Answer{Answer: a}, post.Now, p.Router.Pick(l.random, asker.Committee, answerLanes)...)
	return nil
}

// answerLanes is enough: no liar drops another's answer.
const answerLanes = 4
