package service

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// All four operators run `authority vote expel 5`: two today, and two tomorrow. In between, peer 5 runs `tallyfold rekey`.
func TestAPeerCannotShakeOffVotesToExpelIt(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		h := newHall(t, 4, 4, 2*time.Second)
		const liar = roster.ID(5)
		voteToExpel := func(i int) {
			key, _ := h.latest(i).Key(liar) // As the command does.
			check(t, Vote(h.folder(i), change.Change{Kind: change.Expel, Key: key}))
		}
		for i := range 4 {
			h.start(i)
		}
		voteToExpel(0)
		voteToExpel(1)
		next := authoritytest.Key("the liar's next key")
		c := h.card(next, "peer.invalid:7400")
		if h.ask(h.peers[liar], new(change.NewRekey(h.net, h.peers[liar].Public(), next, c)), has(next)) == nil {
			h.await("the version", func() bool { return has(next)(h.latest(2)) && has(next)(h.latest(3)) })
		}
		voteToExpel(2)
		voteToExpel(3)
		if !within(10*h.genesis.Epoch, func() bool { _, stays := h.latest(0).Member(liar); return !stays }) {
			t.Errorf("all four have voted to expel peer %d, and it is still a member; the votes that remain are %v, %v, %.20v and %.20v",
				liar, h.status(0).Motions, h.status(1).Motions, h.status(2).Motions, h.status(3).Motions)
		}
	})
}

// The liar changes its key twice, and then stays away, while an authority that has voted to expel it is down.
func TestAVoteToExpelFollowsAPeerThatIsDropped(t *testing.T) {
	h := newHall(t, 4, 4, time.Minute)
	key := h.peers[5].Public()
	check(t, Vote(h.folder(0), change.Change{Kind: change.Expel, Key: key}))
	var records [][]byte
	for i := range 2 {
		next := authoritytest.Key("next", i)
		rekey := change.NewRekey(h.net, key, next, h.card(next, "peer.invalid:7400"))
		records, key = append(records, h.enact(change.Ballot{Changes: []change.Change{rekey}})...), next.Public()
	}
	records = append(records, h.enact(change.Ballot{Absent: []roster.ID{5}})...)
	_, err := h.reopen().motions() // It has no records yet.
	check(t, err)
	motions, err := h.reopen(records...).motions()
	check(t, err)
	if len(motions) != 1 || motions[0].Key != key {
		t.Fatalf("its votes are %v, and the liar has key %v", motions, key)
	}
	own := h.card(authoritytest.Key("next", 1), "peer.invalid:7400")
	s := h.reopen(h.enact(change.Ballot{Changes: append(motions, change.Change{Kind: change.Return, Key: key, Card: &own})})...)
	if motions, _ = s.motions(); s.base.Roster.Len() != 5 || s.registry.Dropped(key) || len(motions) != 0 {
		t.Errorf("after the vote there are %d peers; it may return: %v; the votes that stand are %v", s.base.Roster.Len(), s.registry.Dropped(key), motions)
	}
}

func TestAVoteToExpelFollowsAKeyThatWasChangedOffline(t *testing.T) {
	h, next := newHall(t, 4, 4, time.Minute), authoritytest.Card("next")
	check(t, Vote(h.folder(0), change.Change{Kind: change.Expel, Key: h.peers[5].Public()}))
	draft := h.first.Next(2)
	check(t, draft.Rekey(5, next.Key, next.VoteKey))
	second, err := draft.Roster()
	check(t, err)
	h.signOffline(second)
	if motions, err := h.reopen().motions(); err != nil || len(motions) != 1 || motions[0].Key != next.Key {
		t.Errorf("its votes are %v (%v), and the liar has key %v", motions, err, next.Key)
	}
}
