package council_test

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/council"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Three honest authorities all vote to remove the fourth. Their clocks are right, nothing between them is
// lost, and they hear each other 16 times in each round, as the services do.
//
// The liar never shows a prepare vote. It adds its own to two honest ones, which makes a lock that only it has.
// In the next round, once the leader has proposed, it shows that lock to one honest authority, which then refuses
// the proposal. The other two prepare, which gives the liar its next lock. It needs only its own key and what it is shown.
func TestOneLiarOfFourCannotStopEveryVersion(t *testing.T) {
	for _, name := range []string{"members", "seed"} {
		t.Run(name, func(t *testing.T) { hideLocks(t, name, false) })
		t.Run(name+", however long the leader waits", func(t *testing.T) { hideLocks(t, name, true) })
	}
}

// hideLocks attacks one of the two agreements. A patient liar shows its lock when it sees the proposal, and any other in the round's second poll.
func hideLocks(t *testing.T, name string, patient bool) {
	const (
		liar   = 3
		polls  = 16
		rounds = 288 // six hours
	)
	w := authoritytest.New(t, 4, 10)
	previous := w.Roster.Digest()
	question := sha256.Sum256(append([]byte(name), previous[:]...))
	leader := func(round uint64) int { return int((uint64(binary.BigEndian.Uint32(question[:])) + round) % 4) }
	removal := change.Ballot{Changes: []change.Change{{Kind: change.RemoveAuthority, Key: w.Authorities[liar].Public()}}}
	var honest []*council.Council
	for _, key := range w.Authorities[:liar] {
		c := council.New(council.Config{Genesis: w.Genesis, Network: w.Network, Key: key, Base: w.Base}, council.Votes{})
		c.Cast(removal)
		honest = append(honest, c)
	}
	attacked := func(v *council.Votes) *agree.State {
		if name == "seed" {
			return &v.Seed
		}
		return &v.Members
	}
	tell := func(to int, s agree.State) {
		var state council.State
		*attacked(&state.Votes) = s
		honest[to].Hear(w.Authorities[liar].Public(), overWire(t, state))
	}
	// lockOf adds the liar's vote to the honest prepare votes of a round, if there are two.
	lockOf := func(round uint64) *agree.Certificate {
		lock, votes := &agree.Certificate{Round: round, Votes: make([][]byte, 4)}, 0
		for i, c := range honest {
			if s := attacked(new(c.State().Votes)); s.Round == round && s.Prepare != nil {
				lock.Value, lock.Votes[i], votes = s.Value, s.Prepare, votes+1
			}
		}
		if votes < 2 {
			return nil
		}
		digest := sha256.Sum256(lock.Value)
		lock.Votes[liar] = w.Network.Sign(w.Authorities[liar], "agree-prepare", slices.Concat(question[:], binary.BigEndian.AppendUint64(nil, round), digest[:]))
		return lock
	}

	length := council.Round(w.Genesis)
	first := uint64(w.Genesis.Start.UnixNano()/int64(length)) + 1
	for ; name == "seed" && slices.ContainsFunc(honest, func(c *council.Council) bool { return c.Outcome() == nil }); first++ {
		for range polls { // They agree on the members, and hear no votes on the seed yet.
			for _, c := range honest {
				for from, other := range honest {
					s := other.State()
					s.Votes.Seed = agree.State{}
					c.Hear(w.Authorities[from].Public(), s)
				}
				authoritytest.Check(t, c.Step(time.Unix(0, int64(first+1)*int64(length)-1)))
			}
		}
	}
	for leader(first) != liar { // It begins in a round that the liar leads.
		first++
	}
	var hidden *agree.Certificate
	for round := first; round < first+rounds; round++ {
		for poll := range polls {
			var shown []council.State // A service shows its state as of its last step.
			for _, c := range honest {
				shown = append(shown, overWire(t, c.State()))
			}
			proposed := func() bool {
				s := attacked(&shown[leader(round)].Votes)
				return s.Round == round && s.Prepare != nil
			}
			switch {
			case poll == 1 && round == first: // A true bundle, but not the one that an honest leader would make.
				var ballots []change.Ballot
				for _, c := range honest {
					ballots = append(ballots, *c.State().Ballot)
				}
				value, _, err := w.Propose(change.Bundle(append(ballots, w.Sign(w.Authorities[liar], change.Ballot{Epoch: ballots[0].Epoch}))))
				authoritytest.Check(t, err)
				proposal := agree.State{Round: round, Value: value}
				if name == "seed" { // A later first epoch than an honest leader's.
					var draws []roster.Draw
					for i, s := range shown {
						draws = append(draws, roster.Draw{Authority: i, Proof: *s.Draw})
					}
					epoch := w.Genesis.EpochAt(time.Unix(0, int64(round)*int64(length)+int64(length)/polls))
					proposal.Value, _ = json.Marshal(map[string]any{"from_epoch": epoch + roster.Notice + 2, "draws": draws})
				}
				tell(0, proposal)
				tell(1, proposal)
			case leader(round) != liar && hidden != nil && (patient && proposed() || !patient && poll == 1):
				tell((leader(round)+1)%liar, agree.State{Lock: hidden})
			}
			for _, c := range honest {
				for from, s := range shown {
					c.Hear(w.Authorities[from].Public(), s)
				}
				authoritytest.Check(t, c.Step(time.Unix(0, int64(round)*int64(length)).Add(time.Duration(poll)*length/polls)))
				if r := c.Signed(); r != nil {
					_, err := roster.NewChain(w.Genesis, w.Network, w.Roster, r)
					authoritytest.Check(t, err)
					return
				}
			}
		}
		if lock := lockOf(round); lock != nil {
			hidden = lock
		}
	}
	t.Errorf("no version after %d rounds (%v), of which %d had an honest leader and a quorum that heard each other %d times", rounds, rounds*length, rounds*3/4, polls)
}
