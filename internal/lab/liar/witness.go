package liar

import (
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/witness"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// This file is the attacks on heads. Each is ordered by the same name as its like on a jury.

// stand is a liar's place among the witnesses, in one epoch.
type stand struct {
	*rules.Jury
	rank int
	// ballots has the heads that it has proposed behind its core's back.
	ballots   []*headBallot
	proposeAt time.Duration
}

type headBallot struct {
	rules.Proposal
	name rules.Name
	made time.Duration
	// votes has the most that have come from each witness, or from each committee.
	votes map[int]rules.Votes
}

// stand returns nil if the liar is no witness.
func (l *Liar) stand(p *plot) *stand {
	if p.stand == nil {
		p.stand = &stand{Jury: p.Rules.Witnesses(p.Epoch)}
		p.stand.rank, _ = p.stand.Rank(l.self)
	}
	if p.stand.rank < 0 {
		return nil
	}
	return p.stand
}

// hurryHeads proposes heads out of turn, and dates them as far ahead or behind as witnesses allow.
func (l *Liar) hurryHeads(p *plot) {
	if !l.Does(trace.Hurry) {
		return
	}
	s := l.stand(p)
	if s == nil || s.rank >= 2*params.Proposers || l.now.Mono < s.proposeAt {
		return
	}
	s.proposeAt = l.now.Mono + params.HeadRation/2
	at := l.now.Wall.Add(oneOf(l, -2*clock.Skew, 0, 0, 2*clock.Skew-time.Second)).Truncate(time.Millisecond)
	if l.cfg.Genesis.EpochAt(at) != p.Epoch {
		return
	}
	kind := oneOf(l, rules.FirmHead, rules.BareHead)
	m := l.openHead(s, rules.Proposal{Period: p.Period, Jury: kind, Time: at, Proposer: l.self, Names: l.headNames(p), Past: l.headPast()})
	layout := p.Rules.Layout
	if layout.Meshed() {
		l.forge(m, s.Jurors...)
		return
	}
	for _, committee := range s.Committees {
		l.postAlong(p, l.toCommittee(p, m, committee))
	}
}

// headNames returns the names for a head of the liar's own. Mostly they are those of the latest honest
// proposal, which leave out as much as voters allow. Otherwise they leave out more, or have one that is made up.
func (l *Liar) headNames(p *plot) []rules.Name {
	names := slices.DeleteFunc(slices.Clone(l.proposed.Names), func(n rules.Name) bool {
		return n.Epoch > p.Epoch || n.Epoch+rules.Retain < p.Epoch
	})
	switch l.random.IntN(8) {
	case 0:
		return names[len(names)/2:]
	case 1:
		return append(names[:min(len(names), rules.MaxNames-1)], rules.Name{Period: p.Period, Digest: [32]byte(l.junk(32))})
	}
	return names
}

// headPast is mostly the true past of those names. Otherwise it leads to a summary that is made up.
func (l *Liar) headPast() []rules.Ref {
	if l.oneIn(16) {
		return []rules.Ref{{TimeMS: l.now.Wall.UnixMilli(), Digest: [32]byte(l.junk(32))}}
	}
	return l.proposed.Past
}

// openHead awaits votes for a head, and returns the message that asks for them.
func (l *Liar) openHead(s *stand, head rules.Proposal) wire.Message {
	name := head.Name()
	if !slices.ContainsFunc(s.ballots, func(open *headBallot) bool { return open.name == name }) {
		s.ballots = append(s.ballots, &headBallot{head, name, l.now.Mono, map[int]rules.Votes{}})
	}
	return witness.Proposed(l.cfg.Network, l.den.keys[l.self](), head)
}

// sayHead has a liar that equivocates show half of the witnesses another head than its core's. A bare one leaves more out.
func (l *Liar) sayHead(to roster.ID, m *wire.Message) bool {
	head, _, err := witness.ReadProposed(*m)
	if p := l.plot(m.Period); p != nil && err == nil && head.Proposer == l.self && l.Does(trace.Equivocate) && to%2 == 1 {
		if head.Jury != rules.FirmHead { // That makes its past false, and a firm one is to get votes.
			head.Names = head.Names[:len(head.Names)/2]
		}
		if l.cfg.Genesis.EpochAt(head.Time.Add(time.Millisecond)) == head.Epoch {
			head.Time = head.Time.Add(time.Millisecond)
		}
		m.Body = l.openHead(l.stand(p), head).Body
	}
	return true
}

// hearHead answers a proposed head in the core's place, or keeps it from those that it is carried to.
func (l *Liar) hearHead(p *plot, from roster.ID, m *wire.Message) bool {
	head, _, err := witness.ReadProposed(*m)
	s := l.stand(p)
	if err != nil || s == nil || l.den.Has(head.Proposer) {
		return true
	}
	l.proposed = head
	switch {
	case l.Does(trace.Spoil), l.Does(trace.Equivocate), l.Does(trace.Garbage):
		if l.oneIn(4) { // Few at a time: each has the search for false votes begin anew.
			l.spoilHead(p, s, head.Name(), from, *m)
		}
		return false
	case l.Does(trace.Vouch) && !m.Routed: // It says that it is sound, and has all that the head covers, whatever its disk holds.
		name := head.Name()
		l.forge(witness.Voted(name, p.Rules.VoteFor(s.Jury, name.Digest, l.self, l.den.keys[l.self](), true)), from)
		return false
	}
	return !l.Does(trace.Drop)
}

// spoilHead answers with false votes: its own unsound one passed off as sound, or that as a whole committee's.
func (l *Liar) spoilHead(p *plot, s *stand, head rules.Name, from roster.ID, asked wire.Message) {
	votes := rules.Votes{Sound: p.Rules.VoteFor(s.Jury, head.Digest, l.self, l.den.keys[l.self](), false).Unsound}
	if !asked.Routed {
		l.forge(witness.Voted(head, votes), from)
		return
	}
	clear(votes.Sound.Signers)
	place, _ := p.Rules.Layout.Place(asked.To)
	for _, id := range p.Rules.Layout.Members(place.Committee) {
		rank, _ := s.Rank(id)
		votes.Sound.Signers[rank/8] |= 1 << (rank % 8)
	}
	l.forge(witness.Voted(head, votes).Along(asked.Path, asked.To, asked.Origin), from)
}

// hearHeadVotes counts votes for the liar's own heads. One that stalls keeps from its core all that are for it,
// which so proposes in its turn, or gathers its committee's votes, and passes nothing on.
func (l *Liar) hearHeadVotes(p *plot, from roster.ID, m *wire.Message) bool {
	s := l.stand(p)
	if s == nil || m.Routed && m.To != l.self {
		return true
	}
	group := int(from)
	if place, _ := p.Rules.Layout.Place(m.Origin); m.Routed {
		group = place.Committee
	}
	for _, open := range s.ballots {
		votes, areForIt := witness.ReadVoted(wire.Message{Period: m.Period, Body: slices.Clone(m.Body)}, open.name)
		if areForIt && m.Routed != p.Rules.Layout.Meshed() && votes.Count() > open.votes[group].Count() {
			open.votes[group] = votes
		}
	}
	return !l.Does(trace.Stall)
}

// certifyHeads makes a head of each ballot that has enough votes once every liar has said that it is sound.
// One that replays hoards it first.
func (l *Liar) certifyHeads(p *plot) {
	s := p.stand
	if s == nil {
		return
	}
	s.ballots = slices.DeleteFunc(s.ballots, func(open *headBallot) bool {
		age := l.now.Mono - open.made
		if len(open.votes) == 0 || l.Does(trace.Replay) && age < sitFor {
			return age > sitFor
		}
		head, enough := l.completeHead(p, s, open)
		if !enough {
			return age > sitFor
		}
		for _, id := range p.Router.Neighbours {
			if m := head.Message(); l.den.Has(id) || l.sayUpdate(id, m) {
				l.post(m, id)
			}
		}
		return true
	})
}

func (l *Liar) completeHead(p *plot, s *stand, open *headBallot) (head rules.Update, enough bool) {
	var came, crew rules.Votes
	for _, votes := range open.votes {
		came = came.With(votes)
	}
	voted := came.All()
	crew.Sound.Signers = make([]byte, len(voted.Signers))
	for rank, id := range s.Jurors {
		if l.den.Has(id) && !voted.Signed(rank) {
			crew.Sound.Signers[rank/8] |= 1 << (rank % 8)
		}
	}
	if !p.Rules.Suffice(s.Jury, open.Jury, came.With(crew)) {
		return head, false
	}
	parts := slices.Collect(maps.Values(open.votes))
	for _, id := range crew.Sound.Voters(s.Jury) {
		parts = append(parts, p.Rules.VoteFor(s.Jury, open.name.Digest, id, l.den.keys[id](), true))
	}
	return open.With(p.Rules.AddVotes(parts...)), true
}
