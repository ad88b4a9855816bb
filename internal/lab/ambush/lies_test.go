package ambush

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/lab/liar"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

func (w *world) message(kind wire.Kind, body []byte) wire.Message {
	return wire.Message{Kind: kind, Period: w.Period(epoch), Body: body}
}

func (w *world) announcement(topic gossip.Topic, ids ...gossip.ID) wire.Message {
	return gossip.Names(wire.Announce, topic, w.Period(epoch), ids)
}

// report returns true evidence that a peer holds an item.
func (w *world) report(item evidence.Item, holder roster.ID) evidence.Report {
	return w.ReportAt(item, holder, w.wall())
}

// forgery is a report that is right in all but its signature.
func (w *world) forgery(item evidence.Item, holder roster.ID) evidence.Report {
	return rulestest.Forged(w.report(item, holder))
}

// proof returns a true one, for holders in ascending order.
func (w *world) proof(item evidence.Item, holders []roster.ID) rules.Proof {
	p := rules.Proof{Item: item, CountedIn: epoch}
	for _, id := range holders {
		p.Reports = append(p.Reports, w.report(item, id))
	}
	return p
}

// signedCount returns a member's answer to a question, with any count.
func (w *world) signedCount(member roster.ID, question wire.Message, count int) wire.Message {
	a := liar.SignCount(w.Version, w.Key(member), question.Period, rulestest.Must(readQuestion(question.Body)), count)
	a = w.plausible(a, member, question.Period)
	return wire.Message{Kind: wire.Answer, Period: question.Period, Body: a.Pack()}.Along(question.Path, member, question.Origin)
}

// miscount has liars answer every question with one count, and no reports. They must be the asker's neighbours.
func (w *world) miscount(liars []roster.ID, count int) {
	w.Helper()
	w.wantAThirdAtMost(liars)
	w.Drop(scene.Questions, scene.To(liars...)).Do(func(_, to roster.ID, m wire.Message) {
		w.say(to, w.signedCount(to, m, count), m.Origin)
	})
}

// first returns where the first message that some matchers pick will be put, for a liar to replay.
func (w *world) first(all ...scene.Matcher) *wire.Message {
	first, watch := new(wire.Message), w.Watch(all...)
	watch.Do(func(_, _ roster.ID, m wire.Message) {
		*first = m
		watch.Lift()
	})
	return first
}

// before picks every message until a time, which the test may move.
func (w *world) before(end *time.Duration) scene.If {
	return func(roster.ID, roster.ID, wire.Message) bool { return w.elapsed < *end }
}
