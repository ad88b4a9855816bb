package node

import (
	"crypto/tls"
	"net"
	"os"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// Versions have come while peer 0 was down, and none of the peers that it would dial has it as a neighbour.
// In a large network new seeds see to that. Among five, it is that they have changed their keys.
func TestAMemberThatIsNobodysNeighbourFetchesTheRosters(t *testing.T) {
	t.Parallel()
	tr := newTrial(t, time.Minute, time.Hour)
	net := sig.NewNetwork(tr.Genesis.ID())
	chain, err := roster.NewChain(tr.Genesis, net, tr.Roster)
	tr.must(err)
	for range 4 {
		d := chain.Latest().Next(chain.Latest().FromEpoch + 5)
		for i := 1; i < trialPeers && d.Version == 2; i++ {
			key := sig.FromSeed([32]byte{byte(i)})
			tr.must(d.Rekey(roster.ID(i), key.Public(), sig.NewEd25519().VoteKey(key)))
			tr.must(home.WriteKey(home.NodeDir(tr.dir, i), key))
			tr.must(os.Remove(home.KeyPath(home.NodeDir(tr.dir, i), tr.Keys[i].Public())))
		}
		r, err := d.Roster()
		tr.must(err)
		r, err = tr.Sign(r)
		tr.must(err)
		tr.must(chain.Add(r))
	}
	for i := 1; i < trialPeers; i++ {
		tr.must(home.WriteChain(home.NodeDir(tr.dir, i), chain))
	}
	tr.start(1, 2, 3, 4)
	tr.awaitReady(1, 2, 3, 4)
	tr.start(0)
	tr.awaitReady(0)
}

// Peer 0 was installed from genesis.json and rosters/ alone.
func TestAPeerLearnsFromMembersWhereToCheckIn(t *testing.T) {
	t.Parallel()
	tr := newTrial(t, 2*time.Second, 0)
	service, err := net.Listen("tcp", "127.0.0.1:0")
	tr.must(err)
	defer service.Close()
	contact := remote.NewContact(sig.NewNetwork(tr.Genesis.ID()), tr.Authorities[0], service.Addr().String(), time.Now())
	for i := 1; i < trialPeers; i++ {
		tr.must(remote.WriteDirectory(home.NodeDir(tr.dir, i), []remote.Contact{contact}))
	}
	tr.start(0, 1, 2, 3, 4)
	service.(*net.TCPListener).SetDeadline(time.Now().Add(30 * time.Second))
	for caller := (sig.PublicKey{}); caller != tr.Keys[0].Public(); {
		c, err := service.Accept()
		if err != nil {
			t.Fatalf("peer 0 has not come to check in: %v", err)
		}
		secure := tls.Server(c, remote.TLS(tr.Authorities[0]))
		_ = secure.Handshake() // If it fails, the caller is nobody.
		state := secure.ConnectionState()
		caller = remote.KeyOf(&state)
		c.Close()
	}
}
