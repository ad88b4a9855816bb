package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/witness"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// proposed returns the message with which a head's proposer asks for votes.
func (w *world) proposed(head rules.Proposal) wire.Message {
	return witness.Proposed(w.Version.Network, w.Key(head.Proposer), head)
}

func headIn(proposed wire.Message) rules.Proposal {
	head, _, err := witness.ReadProposed(proposed)
	return rulestest.Must(head, err)
}

// voteForHead has a liar give a sound vote to a neighbour that has asked for one, whatever the head covers.
func (w *world) voteForHead(liar, asker roster.ID, proposed wire.Message) {
	head := headIn(proposed)
	w.say(liar, witness.Voted(head.Name(), w.HeadVotes(head, []roster.ID{liar}, nil)), asker)
}

// voteForAnyHead has some liars do so whenever they are asked.
func (w *world) voteForAnyHead(liars ...roster.ID) {
	w.Tap(func(from, to roster.ID, m wire.Message) bool {
		asked := scene.Heads.Has(m) && !m.Routed && slices.Contains(liars, to)
		if asked {
			w.voteForHead(to, from, m)
		}
		return !asked
	})
}

// Clocks are up to 2 s wrong, and nobody is down. The first liar in rank proposes bare heads that are dated ahead, and the others vote for them.
func TestBareHeadsMakeNobodyDoubt(t *testing.T) {
	a := newArena(t, 36, time.Minute)
	for id, p := range a.peers {
		p.ahead = time.Duration(id*7%36)*time.Second/9 - 2*time.Second
	}
	a.run(25 * time.Second)
	var head rules.Proposal
	var voters []roster.ID
	a.Watch(scene.HeadVotes, scene.From(a.honest...)).Do(func(from, _ roster.ID, m wire.Message) {
		if _, areForIt := witness.ReadVoted(m, head.Name()); areForIt && !slices.Contains(voters, from) {
			voters = append(voters, from)
		}
	})
	rare := a.item(evidence.Stamp)
	a.during(150*time.Second, func() {
		if a.elapsed%time.Second < step {
			head, voters = a.Head(rules.BareHead, a.wall().Add(3*time.Second)), slices.Clone(a.liars)
			ranked := a.Witnesses(head.Epoch).Jurors
			head.Proposer = ranked[slices.IndexFunc(ranked, a.lies)]
			a.say(head.Proposer, a.proposed(head), a.honest...)
		}
		if 2*len(voters) > len(a.peers) {
			a.say(head.Proposer, head.With(a.HeadVotes(head, voters, nil)).Message(), a.Roster.IDs()...)
		}
		if got := a.verdicts(rare, a.honest...); got["stale"] > 0 {
			t.Fatalf("at %v, of an item that nobody has, they say %v", a.elapsed, got)
		}
	})
}

// That is as many as promise 1 allows to be out. Half of the liars are silent, and the others spoil every vote that they give or carry.
func TestHeadsComeThroughCommitteesWhile38PercentAreOut(t *testing.T) {
	for _, hops := range []int{1, 2} {
		a := newArena(t, 120, 10*time.Second, func(s *roster.Sizes) { s.Hops = hops })
		spoilers, up, rare := a.liars[:20], a.honest[6:], a.item(evidence.Stamp)
		a.kill(slices.Concat(a.liars[20:], a.honest[:6])...)
		a.Drop(scene.HeadVotes, scene.From(spoilers...)).Do(func(from, to roster.ID, m wire.Message) {
			m.Body = slices.Clone(m.Body)
			m.Body[len(m.Body)-2] ^= 1
			a.say(from, m, to)
		})
		a.during(25*time.Second, func() {
			if got := a.verdicts(rare, up...); got["stale"] > 0 {
				t.Fatalf("with %d hops, at %v they say %v", hops, a.elapsed, got)
			}
		})
	}
}

func TestHeadsTakeNoLinksOfTheirOwn(t *testing.T) {
	a := newArena(t, 120, time.Minute, func(s *roster.Sizes) { s.Links, s.JurySize = 24, 15 })
	a.Watch(scene.Heads | scene.HeadVotes).Do(func(from, to roster.ID, _ wire.Message) {
		if !slices.Contains(a.Layout.Neighbours(from), to) {
			t.Fatalf("peer %d is no neighbour of peer %d", to, from)
		}
	})
	a.run(2 * params.Idle)
}

// Each would have a member ask all its mates. No closing head is due, so no other puts a rank's turn off.
func TestLateRanksHaveNoVotesGathered(t *testing.T) {
	a := newArena(t, 84, 5*time.Minute)
	a.run(20 * time.Second)
	late := a.Witnesses(1).Jurors[2*params.Proposers:][:params.Proposers]
	a.Watch(scene.Heads).Do(func(from, _ roster.ID, m wire.Message) {
		if head := headIn(m); slices.Contains(late, head.Proposer) {
			t.Fatalf("peer %d asks for votes for a late rank's %s head", from, rules.HeadKinds[head.Jury])
		}
	})
	for kind := rules.BareHead; kind <= rules.ClosingHead; kind++ {
		for _, liar := range late {
			head, mate := a.Head(kind, a.wall()), a.mates(liar)[0]
			head.Proposer = liar
			_, seat := a.place(mate)
			a.say(liar, a.proposed(head).Along(seat, liar, mate), mate)
		}
	}
	a.run(params.HeadLife)
}

// Each attack must show its sign on heads, which a run without it does not.
func TestAttacksOnHeadsReachHonestPeers(t *testing.T) {
	t.Parallel()
	calm := play(t, trace.Line{})
	heads := func(s *stage) (proposed []rules.Proposal) {
		for _, m := range slices.Concat(s.said, s.heard) {
			if scene.Heads.Has(m) {
				proposed = append(proposed, headIn(m))
			}
		}
		return proposed
	}
	for attack, shows := range map[string]func(*stage) bool{
		trace.Hurry: func(s *stage) bool {
			return s.saying(func(m wire.Message) bool { return headIn(m).Jury == rules.BareHead }, scene.Heads) > 0
		},
		trace.Stall: func(s *stage) bool { // The first rank lies, so an honest one has had to propose.
			return s.saying(nil, scene.Heads) > 0 && slices.ContainsFunc(s.heard, scene.Heads.Has)
		},
		trace.Equivocate: func(s *stage) bool {
			all := heads(s)
			return slices.ContainsFunc(all, func(h rules.Proposal) bool { return h.Time.Sub(all[0].Time).Abs() == time.Millisecond })
		},
	} {
		if s := play(t, trace.Line{Attack: attack}); !shows(s) || shows(calm) {
			t.Errorf("%s: the sign shows with it: %v, and without: %v", attack, shows(s), shows(calm))
		}
	}
}

// The liar has just lost its disk, and the head names what nobody has.
func TestLiarsVoteFalselyForHeads(t *testing.T) {
	t.Parallel()
	for attack, holds := range map[string]bool{trace.Vouch: true, trace.Spoil: false} {
		s := play(t, trace.Line{Attack: attack})
		liar, head := s.liars[0], s.Head(rules.FirmHead, s.wall(), rules.Name{Period: s.Period(epoch)})
		head.Proposer, s.said = s.honest[0], nil
		s.boot(liar)
		s.during(2*time.Second, func() { s.say(head.Proposer, s.proposed(head), liar) })
		asSound := func(m wire.Message) bool {
			votes, _ := witness.ReadVoted(m, head.Name())
			return votes.Sound.Count() == 1 && s.AllHold(s.Signers(head), votes, head.Digest()) == holds
		}
		if s.saying(asSound, scene.HeadVotes) == 0 {
			t.Errorf("%s: it gave no such vote", attack)
		}
	}
}
