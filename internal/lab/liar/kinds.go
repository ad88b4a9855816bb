package liar

import (
	"fmt"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// A rule is what the attacks do with one kind of message. Each part may change the message, and says whether it goes on.
// A part that is nil lets it pass.
type rule struct {
	// hear is for one that has come for this liar, or for it to carry, in a period in which it has a seat.
	hear func(l *Liar, p *plot, from roster.ID, m *wire.Message) bool
	// say is for one that its core sends to an honest neighbour, and sayAlong for one that it starts on a path.
	say      func(l *Liar, to roster.ID, m *wire.Message) bool
	sayAlong func(l *Liar, m *wire.Message) bool
}

// ruleFor panics at a kind of the protocol that nobody has thought about. A liar that
// passed it on honestly would attack nothing there, and every test would pass.
func ruleFor(kind wire.Kind) rule {
	if !kind.Known() { // Honest peers carry other liars' garbage.
		return rule{}
	}
	r := rulesByKind[kind]
	if r == nil {
		panic(fmt.Sprintf("liar: no rule for messages of kind %q: add one to kinds.go", kind))
	}
	return *r
}

// rulesByKind has the kinds that only one counting plane has too.
var rulesByKind = withPlaneRules([wire.Kinds]*rule{
	wire.Observation: {}, // It is never sent.

	wire.Receipt: {hear: func(l *Liar, _ *plot, _ roster.ID, m *wire.Message) bool {
		l.spoil(m)
		return m.To == l.self || !l.Does(trace.Preempt)
	}},

	wire.Proof:   proofRule,
	wire.Recount: proofRule,
	wire.Offer:   {}, // The attacks wait for the proof itself.
	wire.Request: {},
	wire.Proposal: {
		hear: func(l *Liar, p *plot, from roster.ID, m *wire.Message) bool { return l.hearProposal(p, from, *m) },
		say:  (*Liar).sayProposal,
	},
	wire.Vote:   {hear: func(l *Liar, p *plot, from roster.ID, m *wire.Message) bool { return l.hearVote(p, from, *m) }},
	wire.Update: {say: func(l *Liar, to roster.ID, m *wire.Message) bool { return l.sayUpdate(to, *m) }},

	wire.Head: {
		hear:     (*Liar).hearHead,
		say:      (*Liar).sayHead,
		sayAlong: func(l *Liar, m *wire.Message) bool { return l.sayHead(m.To, m) },
	},
	wire.HeadVotes: {hear: (*Liar).hearHeadVotes},

	wire.Recall:   {}, // A liar who withholds rows does so on its streams.
	wire.Question: {hear: func(l *Liar, p *plot, _ roster.ID, m *wire.Message) bool { return l.hearQuestion(p, *m) }},
	wire.Answer:   {hear: func(l *Liar, _ *plot, _ roster.ID, m *wire.Message) bool { return l.hearAnswer(m) }},

	// These need no seat, so incoming and outgoing see to them first.
	wire.Heartbeat: {},
	wire.Summary:   {},
	wire.Fetch:     {},

	wire.Announce:  {say: func(l *Liar, _ roster.ID, _ *wire.Message) bool { return !l.Does(trace.Vouch) }},
	wire.Inventory: {}, // False ones are made as the summary is heard.
	wire.Roster:    {}, // The authorities sign it, so it can only be withheld, as all is from a victim.
})

func withPlaneRules(rules [wire.Kinds]*rule) [wire.Kinds]*rule {
	for kind, r := range planeRules {
		rules[kind] = r
	}
	return rules
}

var proofRule = &rule{
	hear:     func(l *Liar, p *plot, _ roster.ID, m *wire.Message) bool { return l.hearProof(p, *m) },
	say:      func(l *Liar, _ roster.ID, m *wire.Message) bool { return !l.withholdsProof(*m) },
	sayAlong: func(l *Liar, m *wire.Message) bool { return !l.withholdsProof(*m) && !l.provesByItself() },
}
