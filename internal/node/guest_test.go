package node

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/follower"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/exposition"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/link"
)

// Versions have come while peer 0 was down, and none of the peers that it would dial has it as a neighbour.
// In a large network new seeds see to that. Among five, it is that they have changed their keys.
func TestAMemberThatIsNobodysNeighbourFetchesTheRosters(t *testing.T) {
	t.Parallel()
	tr := newTrial(t, time.Minute, time.Hour)
	tr.moveOn(1)
	tr.start(1, 2, 3, 4)
	for i := 1; i < trialPeers; i++ { // Their disks are empty, so they are not ready while peer 0 may have more.
		tr.until("the four to go on by themselves", func() bool {
			status, err := tr.client(i).Status(t.Context())
			return err == nil && status.Epoch != 0
		})
	}
	tr.start(0)
	tr.awaitReady(0, 1, 2, 3, 4)
}

// It has only the old keys of its hosts, so none of them can give it the next version on a link.
func TestAFollowerFetchesTheRostersThatChangedAllKeys(t *testing.T) {
	t.Parallel()
	tr := newTrial(t, time.Minute, time.Hour)
	follower := &trial{T: t, dir: t.TempDir(), Network: tr.Network}
	follower.apis[0] = freeAddress(t)
	tr.must(os.CopyFS(home.NodeDir(follower.dir, 0), os.DirFS(home.NodeDir(tr.dir, 0))))
	follower.makeFollower(0)
	tr.moveOnBy(1, 0, 0)
	tr.start(0, 1, 2, 3, 4)
	follower.start(0)
	defer follower.stop(0)
	tr.until("version 2", func() bool { _, err := follower.client(0).Roster(t.Context(), 2); return err == nil })
}

func TestAFollowerRefusesARosterThatItCannotSpread(t *testing.T) {
	t.Parallel()
	tr := newTrial(t, time.Minute, 0)
	tr.makeFollower(0)
	tr.start(0, 1)
	for i := range 2 {
		tr.until("the API", func() bool { _, err := tr.client(i).Roster(t.Context(), 1); return err == nil })
	}
	next, err := tr.Next(tr.Roster, 10)
	tr.must(err)
	if _, err := tr.client(0).AddRoster(t.Context(), next.Encode()); err == nil || !strings.Contains(err.Error(), "ask a member") {
		t.Errorf("the follower answers: %v", err)
	}
	_, err = tr.client(1).AddRoster(t.Context(), next.Encode())
	tr.must(err)
}

func (tr *trial) makeFollower(i int) {
	dir := home.NodeDir(tr.dir, i)
	tr.must(os.RemoveAll(filepath.Dir(home.KeyPath(dir, tr.Keys[i].Public()))))
	tr.must(home.WriteConfig(dir, home.Config{API: tr.apis[i], Follower: true}))
}

// Three peers of five hear half of their neighbours, and are most of a jury.
func TestPeersThatMissedAVersionDoNotGoOnAsANetworkOfTheirOwn(t *testing.T) {
	t.Parallel()
	tr := newTrial(t, time.Minute, time.Hour)
	tr.moveOn(3)
	await := func(what string, holds func(client.Status) bool) {
		for i := range 3 {
			tr.until(what, func() bool {
				status, err := tr.client(i).Status(t.Context())
				return err == nil && holds(status)
			})
		}
	}
	tr.start(0, 1, 2)
	await("the three to go on by themselves", func(s client.Status) bool { return s.Epoch != 0 })
	tr.start(3, 4)
	await("the latest roster", func(s client.Status) bool { return s.RosterVersion == 5 })
}

// The three have no other way to learn, and the two have no place for a guest.
func TestStrangersKeepNoPeerFromTheRosters(t *testing.T) {
	t.Parallel()
	tr := newTrial(t, time.Minute, time.Hour)
	tr.moveOn(3)
	tr.returnAmongStrangers(t.Context())
	tr.awaitVersion(5, 0, 1, 2)
}

// The three have keys that no kept roster has, so they are strangers themselves, and get the rosters only once there is a place.
func TestPeersThatStrangersKeepFromTheRostersAreStale(t *testing.T) {
	t.Parallel()
	tr := newTrial(t, time.Minute, time.Hour)
	tr.moveOnBy(roster.Kept, 0, 3)
	crowded, disperse := context.WithCancel(t.Context())
	defer disperse()
	tr.returnAmongStrangers(crowded)
	for i := range 3 {
		tr.until("the three to go on by themselves", func() bool {
			status, err := tr.client(i).Status(t.Context())
			return err == nil && status.Epoch != 0
		})
	}
	currentAt := time.Now()
	tr.until("the three to stay stale", func() bool {
		for i := range 3 {
			if status, err := tr.client(i).Status(t.Context()); err == nil && !status.Stale && status.RosterVersion == 1 {
				currentAt = time.Now()
			}
		}
		return time.Since(currentAt) > 4*waitOnReturn
	})
	disperse()
	tr.awaitVersion(1+roster.Kept, 0, 1, 2)
}

// To the three, this is the same as a network in which the other two are down.
func TestPeersThatMissedAVersionAndReachNobodyWhoHasItAreStale(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "D37", `current under version 1`) {
		return
	}
	tr := newTrial(t, time.Minute, time.Hour)
	tr.moveOn(3)
	tr.start(0, 1, 2)
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if status, err := tr.client(0).Status(t.Context()); err == nil && !status.Stale {
			t.Fatalf("it is current under version %d", status.RosterVersion)
		}
	}
}

func (tr *trial) returnAmongStrangers(ctx context.Context) {
	tr.start(3, 4)
	for _, id := range tr.Roster.IDs()[3:] {
		member, _ := tr.Roster.Member(id)
		tr.crowd(ctx, member.Address)
	}
	tr.start(0, 1, 2)
}

func (tr *trial) awaitVersion(latest uint64, nodes ...int) {
	for _, i := range nodes {
		tr.until("the latest roster", func() bool {
			status, err := tr.client(i).Status(tr.Context())
			return err == nil && status.RosterVersion == latest
		})
	}
}

// crowd holds the guests' places that 127.0.0.1 may have at an address, until ctx is done.
func (tr *trial) crowd(ctx context.Context, address string) {
	// A stranger sends its query a byte at a time, which outlasts a test's patience. One that is turned out tries again.
	stay := func(c net.Conn) {
		defer c.Close()
		for _, err := io.WriteString(c, "tlyP"); err == nil && ctx.Err() == nil; _, err = c.Write([]byte{0}) {
			c.SetReadDeadline(time.Now().Add(1500 * time.Millisecond))
			if _, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
				return
			}
		}
	}
	for range 12 {
		go func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				if c, err := net.Dial("tcp", address); err == nil {
					stay(c)
				}
			}
		}()
	}
	tr.until("the places to be taken", func() bool {
		return errors.Is(link.FetchFiles(tr.Context(), address, func(from io.Reader) error {
			_, err := from.Read(make([]byte, 1))
			return err
		}), io.EOF)
	})
}

// moveOn gives the peers from first on four more versions, and new keys.
func (tr *trial) moveOn(first int) { tr.moveOnBy(4, first, first) }

// moveOnBy makes versions that change the keys of the peers from rekeyed on, and gives them to those from first on.
func (tr *trial) moveOnBy(versions, rekeyed, first int) {
	net := sig.NewNetwork(tr.Genesis.ID())
	chain, err := roster.NewChain(tr.Genesis, net, tr.Roster)
	tr.must(err)
	for range versions {
		d := chain.Latest().Next(chain.Latest().FromEpoch + 5)
		for i := rekeyed; i < trialPeers && d.Version == 2; i++ {
			key := sig.FromSeed([32]byte{byte(i)})
			tr.must(d.Rekey(roster.ID(i), key.Public(), sig.NewEd25519().VoteKey(key)))
			if i < first {
				continue
			}
			tr.must(home.WriteKey(home.NodeDir(tr.dir, i), key))
			tr.must(os.Remove(home.KeyPath(home.NodeDir(tr.dir, i), tr.Keys[i].Public())))
		}
		d.WritesOff = d.Version == 2 // Nobody keeps an old key.
		r, err := d.Roster()
		tr.must(err)
		r, err = tr.Sign(r)
		tr.must(err)
		tr.must(chain.Add(r))
	}
	for i := first; i < trialPeers; i++ {
		tr.must(home.WriteChain(home.NodeDir(tr.dir, i), chain))
	}
}

// Peer 0 has no links. The first member that it asks for the rosters answers with a byte a second.
func TestASlowMemberKeepsNobodyFromTheRosters(t *testing.T) {
	t.Parallel()
	tr := newTrial(t, time.Minute, 0)
	chain, err := roster.NewChain(tr.Genesis, sig.NewNetwork(tr.Genesis.ID()), tr.Roster)
	tr.must(err)
	next, err := tr.Next(tr.Roster, 10)
	tr.must(err)
	tr.must(chain.Add(next))
	var asked atomic.Int32
	answer := func(guest net.Conn) {
		defer guest.Close()
		greeting := make([]byte, 4)
		if _, err := io.ReadFull(guest, greeting); err != nil || string(greeting) != "tlyG" {
			return
		}
		if asked.Add(1) > 1 {
			_ = follower.WriteFiles(guest, tr.Genesis, chain)
			return
		}
		for err := binary.Write(guest, binary.BigEndian, uint32(genesis.MaxSize)); err == nil; time.Sleep(time.Second) {
			_, err = guest.Write([]byte(" "))
		}
	}
	for _, id := range tr.Roster.IDs()[1:] {
		member, _ := tr.Roster.Member(id)
		listener, err := net.Listen("tcp", member.Address)
		tr.must(err)
		defer listener.Close()
		go func() {
			for guest, err := listener.Accept(); err == nil; guest, err = listener.Accept() {
				go answer(guest)
			}
		}()
	}
	tr.start(0)
	tr.until("peer 0 to ask", func() bool { return asked.Load() > 0 })
	tr.until("peer 0 to have version 2", func() bool { _, err := tr.client(0).Roster(t.Context(), 2); return err == nil })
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

// The peers know only where the authority was. One is away until it has stopped again, and so must hear from the others.
func TestPeersFindTheOnlyAuthorityAfterItHasMoved(t *testing.T) {
	t.Parallel()
	tr, dir, address := newTrial(t, 2*time.Second, 0), t.TempDir(), freeAddress(t)
	former := []remote.Contact{remote.NewContact(sig.NewNetwork(tr.Genesis.ID()), tr.Authorities[0], freeAddress(t), time.Now().Add(-time.Hour))}
	for i := range trialPeers {
		tr.must(remote.WriteDirectory(home.NodeDir(tr.dir, i), former))
	}
	tr.must(errors.Join(home.WriteGenesis(dir, tr.Genesis), home.WriteRoster(dir, tr.Roster), home.WriteKey(dir, tr.Authorities[0])))
	// With no votes it makes none, and leaves no memo.
	tr.must(os.WriteFile(filepath.Join(dir, "authority.toml"), []byte("address = '"+address+"'\nlisten = '"+address+"'\n"), 0o644))
	awaitFound := func(nodes ...int) {
		for _, i := range nodes {
			tr.until("a peer to have the new address", func() bool {
				known, err := remote.OpenDirectory(home.NodeDir(tr.dir, i), tr.Genesis)
				return err == nil && slices.Equal(known.Addresses(), []string{address})
			})
		}
	}
	tr.start(0, 1, 2, 3)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- service.Run(ctx, dir, exposition.Port{}, slog.New(slog.DiscardHandler)) }()
	awaitFound(0, 1, 2, 3)
	cancel()
	tr.must(<-ended)
	tr.start(4)
	awaitFound(4)
}
