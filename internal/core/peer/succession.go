package peer

// This file spreads the proof that a roster version begins. It never expires, so it travels and is kept with the rosters, and not with the list.

import (
	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// inForce returns the term of the latest version that the peer knows to have begun. It never goes back.
func (p *Peer) inForce() *term { return p.open(p.feed.Succession.InForce()) }

// due returns the term of the latest version whose first epoch has come. Only that can have heads, so its neighbours are the ones to hear.
func (p *Peer) due() *term { return p.open(p.rosters.At(p.now.Epoch).Version) }

// proofMessage is a Roster message with a head. One with a version has no epoch.
func proofMessage(head rules.Update) wire.Message {
	m := head.Message()
	m.Kind = wire.Roster
	return m
}

// askForProof asks a neighbour, if the peer has a version for which it has none.
func (p *Peer) askForProof(from roster.ID) {
	if proved := p.feed.Succession.Proved(); proved < p.rosters.Latest().Version && p.random.IntN(params.RosterOdds) == 0 {
		p.links.Send(from, wire.Message{Kind: wire.Roster, Period: wire.Period{Version: proved, Epoch: 1}, Lazy: true})
	}
}

// takeRosterProof serves a neighbour that has a proof of too early a version, or takes one.
func (p *Peer) takeRosterProof(in incoming) (work params.Work, honest bool) {
	s := p.feed.Succession
	if len(in.Body) > 0 {
		return p.checkProof(in.Message)
	}
	if s.Proof() != nil && s.Proved() > in.Version {
		work = p.send(nil, proofMessage(*s.Proof()).For(in.from.Link))
	}
	return work, true
}

// checkProof takes a head if it is news. Votes that seem too few are no lie: the sender may have a write-off that this peer lacks.
func (p *Peer) checkProof(m wire.Message) (work params.Work, honest bool) {
	head, err := rules.ReadUpdate(m)
	if err != nil || !head.IsHead() {
		return 0, false
	}
	if !p.feed.Succession.CanUse(head.Proposal) || head.Version > p.due().version() {
		return 0, true
	}
	if head.Version < p.feed.Succession.Proved() && p.term(head.Version) == nil { // Or a liar could have an old term opened again and again.
		return 0, true
	}
	t := p.open(head.Version)
	witnesses := t.rules.Witnesses(head.Epoch) // The panels would keep those of any epoch that a liar names.
	if !t.rules.Suffice(witnesses, head.Jury, head.Votes()) {
		return params.PairingWork, true
	}
	verified, err := t.rules.VerifyUpdate(witnesses, head)
	if err == nil {
		p.acceptProof(verified)
	}
	return params.PairingWork, err == nil
}

// acceptProof takes a certified head, and tells every neighbour.
func (p *Peer) acceptProof(verified rules.VerifiedUpdate) {
	head := verified.Update()
	p.feed.Succession.Take(head, head.Votes().Count() < verified.Signers().Majority())
	p.calendar.reviewAt = 0
	var neighbours []roster.ID
	for t := range p.seatedTerms {
		neighbours = lo.Union(neighbours, t.seat.Router.Neighbours)
	}
	p.send(nil, proofMessage(head).ForEach(neighbours)...)
}

// resumeSuccession takes Config.Begun. If that is damaged, the neighbours have it.
func (p *Peer) resumeSuccession() {
	_ = wire.Each(p.cfg.Begun, func(m wire.Message) { p.checkProof(m) })
	p.keptProof = p.feed.Succession.Proof()
	p.feed.Succession.Advance(p.now.Epoch)
}

// keepProof gives the driver a new proof.
func (p *Peer) keepProof() {
	if proof := p.feed.Succession.Proof(); proof != p.keptProof {
		p.keptProof, p.effects.Begun = proof, proofMessage(*proof).AppendTo(nil)
	}
}
