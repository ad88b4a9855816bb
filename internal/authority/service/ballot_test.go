package service

import (
	"log/slog"
	"testing"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/node/home"
)

// openAlone opens the service of a world's first authority, with the default settings.
func openAlone(t *testing.T, w *authoritytest.World) *service {
	dir, config := t.TempDir(), DefaultConfig()
	config.Address, config.Listen = "a.example.org:7500", ":7500"
	check(t, WriteConfig(dir, config))
	check(t, home.WriteKey(dir, w.Authorities[0]))
	check(t, home.WriteGenesis(dir, w.Genesis))
	check(t, home.WriteRoster(dir, w.Roster))
	s, err := open(dir, slog.New(slog.DiscardHandler))
	check(t, err)
	return s
}

// amongLiars has a third of 60,000 peers ask to move, as they can again in every version.
// It returns how many of a hundred honest requests are on the ballot.
func amongLiars(t *testing.T, honest func(w *authoritytest.World, i int) change.Change) (heard int) {
	const peers = 60_000
	w := authoritytest.New(t, 4, peers)
	s, now, asked := openAlone(t, w), w.Genesis.Start, map[change.Change]bool{}
	hold := func(c change.Change) {
		check(t, s.registry.Screen(c, now))
		s.registry.Hold(c, now)
	}
	for i := range peers / 3 {
		hold(move(i))
	}
	for i := range 100 {
		c := honest(w, i)
		hold(c)
		asked[c] = true
	}
	ballot, err := s.ballot(now)
	check(t, err)
	for _, c := range ballot.Changes {
		if asked[c] {
			heard++
		}
	}
	return heard
}

func move(peer int) change.Change {
	return change.Change{Kind: change.Move, Key: authoritytest.Card(peer).Key, Address: "elsewhere.example.org:7400"}
}

func TestLyingMembersCannotCrowdOutApplicants(t *testing.T) {
	joins := amongLiars(t, func(w *authoritytest.World, i int) change.Change {
		return w.Invite(0, "invitation", i).Apply(w.Network, authoritytest.Card("applicant", i))
	})
	if joins < 100 {
		t.Errorf("the ballot has %d of the 100 applicants", joins)
	}
}

func TestLyingMembersCannotCrowdOutOtherMembers(t *testing.T) {
	if knownbug.Open(t, "R17", `honest peers that ask to move`) {
		return
	}
	if moves := amongLiars(t, func(_ *authoritytest.World, i int) change.Change { return move(30_000 + i) }); moves < 100 {
		t.Errorf("the ballot has %d of the 100 honest peers that ask to move", moves)
	}
}

// The authorities who may lie invite all that they can, under the default settings.
func TestLyingAuthoritiesInviteUnderAThirdOfTheRoster(t *testing.T) {
	for _, tc := range []struct{ authorities, liars, peers, want int }{{4, 1, 5, 2}, {4, 1, 100, 49}, {7, 2, 100, 38}, {4, 1, 3000, 1000}} {
		w := authoritytest.New(t, tc.authorities, tc.peers)
		s, now := openAlone(t, w), w.Genesis.Start
		for i := range 1100 * tc.liars {
			if c := w.Invite(1+i%tc.liars, "invitation", i).Apply(w.Network, authoritytest.Card("sybil", i)); s.registry.Screen(c, now) == nil {
				s.registry.Hold(c, now)
			}
		}
		ballot, err := s.ballot(now)
		check(t, err)
		if sybils := len(ballot.Changes); sybils != tc.want {
			t.Errorf("%d of %d authorities can add %d liars to %d peers, and should manage %d", tc.liars, tc.authorities, sybils, tc.peers, tc.want)
		}
	}
}
