package service

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/council"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/node/home"
)

// The folder is as 32c8f12 leaves it once it has drawn for a longer window, whose draft names no outgrown one.
func TestAnAuthorityThatIsUpgradedInMidVoteFinishesTheVersion(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 1)
	s := m.open(0)
	m.sit(2, s)
	bundle := change.Bundle([]change.Ballot{s.base.Sign(s.key, change.Ballot{Changes: []change.Change{size("window", 604800)}})})
	outcome, err := s.base.Count(bundle)
	check(t, err)
	draft := outcome.Draft.Amend()
	draft.Outgrown = nil
	drawn, err := draft.Roster()
	check(t, err)
	check(t, home.PledgeDraw(s.Dir, s.Network.ID, drawn))
	check(t, s.saveVotes(savedVotes{Version: 2, Votes: council.Votes{Members: agree.State{Decision: &agree.Certificate{Value: bundle}}}}))
	if s = m.open(0); !m.sit(3, s) || s.Roster(2).ListDigest() != drawn.ListDigest() {
		t.Error("it does not sign the version that it had drawn for")
	}
}

func TestAuthoritiesOfTwoReleasesMakeNoQuorumTogether(t *testing.T) {
	t.Parallel()
	for upgraded, want := range map[int]int{1: 3, 2: 2, 3: 3, 4: 4} {
		m := newMeeting(t, 4)
		s := m.open(0)
		check(t, Resume(s.Dir))
		m.poll(s)
		for i := 1; i < 4; i++ {
			var ballot change.Ballot
			if i < upgraded {
				ballot.Epoch = 1
			}
			ballot = s.base.Sign(m.keys[i], ballot)
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(encode(council.State{Ballot: &ballot})) }))
			server.Listener = tls.NewListener(server.Listener, remote.TLS(m.keys[i]))
			server.Start()
			t.Cleanup(server.Close)
			other := remote.Contact{Key: m.keys[i].Public(), Address: server.Listener.Addr().String()}
			v := visitor{service: s, other: other, client: remote.Dial(s.key, other)}
			check(t, v.hear(t.Context()))
			v.client.Close()
			s.heardAt[other.Key] = m.now
		}
		if status := s.status(m.now); status.Voters != want || status.NotUpgraded != 4-upgraded {
			t.Errorf("with %d of four upgraded, it shows %d voters, and %d not upgraded", upgraded, status.Voters, status.NotUpgraded)
		}
	}
}
