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
	"tallyfold.org/tallyfold/internal/wire"
)

// inCommittees returns a small arena in which votes for heads are gathered by committee.
func inCommittees(t *testing.T) *world {
	return newArena(t, 48, time.Minute, func(s *roster.Sizes) { s.Links, s.CommitteeSize = 32, 12 })
}

// keepDenying strikes at each step, and wants no honest peer to doubt an item that nobody has.
func (w *world) keepDenying(d time.Duration, strike func()) {
	w.Helper()
	rare, began := w.item(evidence.Stamp), w.elapsed
	w.during(d, func() {
		strike()
		if got := w.verdicts(rare, w.honest...); got["stale"] > 0 {
			w.Fatalf("%v into the attack, of an item that nobody has, they say %v", w.elapsed-began, got)
		}
	})
}

// sendAlong has a liar start a message on a path of one hop, and take no short cut.
func (w *world) sendAlong(path int, liar, to roster.ID, m wire.Message) {
	first := w.Layout.At(w.committee(liar), path)
	if first == liar {
		first = w.Layout.At(w.committee(to), path)
	}
	w.say(liar, m.Along(path, liar, to), first)
}

// overhearHeads shows the liars each honest head in every tick, for a second from when it first reaches one of them.
func (w *world) overhearHeads(do func(head rules.Proposal, first bool)) {
	var heads []rules.Proposal
	seen, shown := map[string]bool{}, 0
	w.Watch(scene.Heads, scene.To(w.liars...)).Do(func(_, _ roster.ID, m wire.Message) {
		if !seen[string(m.Body)] {
			seen[string(m.Body)], heads = true, append(heads, headIn(m))
		}
	})
	w.acts = func() {
		for i, head := range heads {
			if w.wall().Sub(head.Time) < time.Second {
				do(head, i >= shown)
			}
		}
		shown = len(heads)
	}
}

// A proposer refuses a committee's sum that has an outsider's vote, and ignores its sender for a minute.
func TestTrueVotesFromOutsideACommitteeSpoilNoSum(t *testing.T) {
	a := inCommittees(t)
	a.overhearHeads(func(head rules.Proposal, _ bool) {
		for _, liar := range a.liars {
			vote := witness.Voted(head.Name(), a.HeadVotes(head, []roster.ID{liar}, nil))
			a.say(liar, vote, a.Layout.Neighbours(liar)...)
		}
	})
	a.keepDenying(12*time.Second, func() {})
}

// A message that is not routed has no origin, which reads as peer 0. Honest peers carry that one's junk unchecked.
func TestJunkHeadsFromPeerZeroGetNoCarrierBanned(t *testing.T) {
	a := inCommittees(t)
	const liar = roster.ID(0)
	junk := wire.Message{Kind: wire.Head, Period: a.Period(a.epoch()), Body: []byte{0}}
	for path := range a.Layout.Paths() {
		for _, victim := range a.Roster.IDs()[1:] {
			if victim != a.Layout.At(a.committee(victim), path) {
				a.sendAlong(path, liar, victim, junk)
			}
		}
	}
	a.keepDenying(12*time.Second, func() {})
}

// No version is closing. Each liar proposes the longest closing heads that its ration allows, and asks every peer to gather votes.
func TestClosingHeadsOutOfSeasonAreNotPassedOn(t *testing.T) {
	a := inCommittees(t)
	a.run(10 * time.Second)
	passed := 0
	a.Watch(scene.Heads, scene.From(a.honest...)).Do(func(_, _ roster.ID, m wire.Message) {
		if !m.Routed {
			passed += len(m.Body)
		}
	})
	turn := 0
	a.keepDenying(15*time.Second, func() {
		turn++
		for i, liar := range a.liars {
			if (i+turn)%int(params.HeadRation/step) != 0 {
				continue
			}
			head := a.Head(rules.ClosingHead, a.wall())
			head.Proposer, head.Names = liar, slices.Repeat([]rules.Name{{Period: head.Period}}, rules.MaxNames)
			m := a.proposed(head)
			for _, victim := range a.honest {
				_, path := a.place(victim)
				a.sendAlong(path, liar, victim, m)
			}
		}
	})
	if each := passed / len(a.honest) / 15; each > 100_000 {
		t.Errorf("each honest peer sends its mates %d kB of heads a second", each/1000)
	}
}

// The proposer's lying mates send it a false sum in the name of every witness. Only one of each committee is at the end of their path.
func TestFalseSumsInEveryNameCostOneCheckForEachPath(t *testing.T) {
	a := inCommittees(t)
	a.overhearHeads(func(head rules.Proposal, first bool) {
		liars, _ := a.split(a.committee(head.Proposer))
		for c := 0; first && c < a.Layout.Committees(); c++ {
			other, members := head, a.Layout.Members(c)
			other.Proposer++
			sum := witness.Voted(head.Name(), a.HeadVotes(other, members, nil))
			for _, liar := range liars {
				_, path := a.place(liar)
				for _, origin := range members {
					a.say(liar, sum.Along(path, origin, head.Proposer), head.Proposer)
				}
			}
		}
	})
	a.keepDenying(12*time.Second, func() {})
	for _, p := range a.peers {
		liars, _ := a.split(a.committee(p.id))
		if ways := len(liars) * a.Layout.Committees(); p.signatures.failed > 2*ways {
			t.Errorf("peer %d checked %d false sums, which came by %d ways", p.id, p.signatures.failed, ways)
		}
	}
}

// The liars do their part until proposers ask on few paths, and then drop every head and vote.
func TestLiarsWhoTurnOnANarrowBallotMakeNobodyDoubt(t *testing.T) {
	a := inCommittees(t)
	a.run(10 * time.Second)
	gatherers := map[string]map[roster.ID]bool{}
	a.Watch(scene.Heads).Do(func(from, _ roster.ID, m wire.Message) {
		if gatherers[string(m.Body)] == nil {
			gatherers[string(m.Body)] = map[roster.ID]bool{}
		}
		if !m.Routed {
			gatherers[string(m.Body)][from] = true
		}
	})
	a.run(2 * params.Idle)
	for _, those := range gatherers {
		if len(those) > params.FewHeadPaths*a.Layout.Committees() {
			t.Fatalf("while all is well, %d members gather votes for one head", len(those))
		}
	}
	a.Drop(scene.Heads|scene.HeadVotes, scene.From(a.liars...))
	a.keepDenying(15*time.Second, func() {})
}
