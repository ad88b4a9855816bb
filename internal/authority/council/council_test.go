package council_test

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/council"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// seat is a running authority. A liar has several, with one key and different ballots, and forgets its votes.
type seat struct {
	*council.Council
	config council.Config
	ballot change.Ballot
	lies   bool
}

func (s *seat) restart() {
	var saved council.Votes
	if s.Council != nil && !s.lies {
		saved = s.State().Votes
	}
	s.Council = council.New(s.config, saved)
	s.Cast(s.ballot)
}

// overWire returns a copy of a state, as it would arrive.
func overWire(t testing.TB, s council.State) (arrived council.State) {
	data, err := json.Marshal(s)
	authoritytest.Check(t, err)
	authoritytest.Check(t, json.Unmarshal(data, &arrived))
	return arrived
}

// TestALyingAuthorityNeitherForksNorStops runs four authorities, of which one has two faces, first over a
// network that loses most of what is said and with crashes, and then over one that works.
func TestALyingAuthorityNeitherForksNorStops(t *testing.T) {
	w := authoritytest.New(t, 4, 10)
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		seats := newSeats(w, int(seed%4))
		now := w.Genesis.Start
		drawn, signed := map[[32]byte]bool{}, map[[32]byte]bool{}
		var made *roster.Roster
		for poll := 0; made == nil; poll++ {
			if poll == 16*40 {
				t.Fatalf("seed %d: no roster was signed", seed)
			}
			now = now.Add(council.Round(w.Genesis) / 16)
			stormy := poll < 16*10
			for _, to := range seats {
				if stormy && random.IntN(40) == 0 {
					to.restart()
				}
				for _, from := range seats {
					lost := stormy && random.IntN(10) > 0
					silent := !stormy && from.lies && seed%2 == 0
					if !lost && !silent {
						to.Hear(from.config.Key.Public(), shown(t, from, random))
					}
				}
				authoritytest.Check(t, to.Step(now))
				if outcome := to.Outcome(); outcome != nil && !to.lies {
					drawn[outcome.Draft.ListDigest()] = true
				}
				if r := to.Seeded(); r != nil && !to.lies {
					signed[r.Digest()], made = true, cmp.Or(made, to.Signed())
				}
			}
		}
		if len(drawn) != 1 || len(signed) != 1 {
			t.Fatalf("seed %d: honest authorities drew for %d lists, and signed %d rosters", seed, len(drawn), len(signed))
		}
		chain, err := roster.NewChain(w.Genesis, w.Network, w.Roster, made)
		authoritytest.Check(t, err)
		if ids := chain.Latest().IDs(); len(ids) != 9 || ids[8] != 8 {
			t.Fatalf("seed %d: only peer 9 should be gone; the members are %v", seed, ids)
		}
	}
}

func newSeats(w *authoritytest.World, liar int) (seats []*seat) {
	for i, key := range w.Authorities {
		config := council.Config{Genesis: w.Genesis, Network: w.Network, Key: key, Base: w.Base, NotBefore: w.Genesis.Start.Add(time.Second)}
		if i != liar {
			// Each has missed another peer as well, so that no two ballots are the same.
			seats = append(seats, &seat{config: config, ballot: change.Ballot{Absent: []roster.ID{roster.ID(i), 9}}})
			continue
		}
		sybil := w.Invite(i, "invitation").Apply(w.Network, authoritytest.Card("sybil"))
		seats = append(seats,
			&seat{config: config, lies: true, ballot: change.Ballot{Absent: []roster.ID{0, 0, 0, 1, 2, 3, 9}, Reseed: true}},
			&seat{config: config, lies: true, ballot: change.Ballot{Changes: []change.Change{sybil, sybil, sybil}}})
	}
	for _, s := range seats {
		s.restart()
	}
	return seats
}

// shown returns a seat's state. A liar's may have a false draw and signature.
func shown(t *testing.T, s *seat, random *rand.Rand) council.State {
	state := overWire(t, s.State())
	if s.lies && random.IntN(2) == 0 {
		state.Draw, state.Signature = &sig.Draw{1}, &sig.Signature{1}
	}
	return state
}

// Among 450, the two earlier releases make different drafts. The second authority was stopped just before its draw.
func TestAuthoritiesFinishTheDraftThatTheOldestReleaseDrewFor(t *testing.T) {
	w := authoritytest.New(t, 4, 450)
	draft := w.Roster.Next(2)
	draft.Sizes = roster.Choices{Lean: true}.Usual(450)
	drawn, err := draft.Roster()
	authoritytest.Check(t, err)
	var ballots []change.Ballot
	for _, key := range w.Authorities {
		ballots = append(ballots, w.Sign(key, change.Ballot{Reseed: true}))
	}
	saved := council.Votes{Members: agree.State{Decision: &agree.Certificate{Value: change.Bundle(ballots)}}}
	var last council.State
	for i, pledge := range [][32]byte{drawn.ListDigest(), {}} {
		c := council.New(council.Config{Genesis: w.Genesis, Network: w.Network, Key: w.Authorities[i], Base: w.Base, Drawn: pledge}, saved)
		c.Hear(w.Authorities[0].Public(), last)
		authoritytest.Check(t, c.Step(w.Genesis.Start))
		if last = c.State(); c.Outcome().Draft.ListDigest() != drawn.ListDigest() {
			t.Errorf("authority %d draws for the sizes %+v", i, c.Outcome().Draft.Sizes)
		}
	}
}
