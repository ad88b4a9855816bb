package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/witness"
	"tallyfold.org/tallyfold/internal/lab/scene"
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
