package e2e

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/e2e/signers"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/meter"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

const (
	largePeers = 400_000
	// nowhere is on loopback, and refuses connections.
	nowhere = "127.100.100.100:1"
)

func TestANodeOfTheLargestNetworkMeetsItsMemoryTarget(t *testing.T) {
	if testing.Short() {
		return // The race detector's memory is not the node's.
	}
	changeLargeRoster(t, 96<<20)
}

// Two neighbours of a network of 400,000 run; the rest are down.
func changeLargeRoster(t *testing.T, budget int) {
	configs := [2]home.Config{{Listen: freeAddress(t), API: freeAddress(t)}, {Listen: freeAddress(t), API: freeAddress(t)}}
	w := foundLarge(time.Now(), configs[0].Listen)
	ids := [2]roster.ID{0, w.Layout.Neighbours(0)[0]}
	var nodes [2]largeNode
	for i, id := range ids {
		dir := t.TempDir()
		must(t, home.FoundNode(dir, w.Founded, int(id), configs[i]))
		nodes[i] = runLarge(t, dir, configs[i].API, budget)
	}
	for _, n := range nodes {
		s := n.await("a link", func(s client.Status) bool { return s.Heard == 1 })
		if s.Peers != largePeers || s.Threshold != 1030 || len(s.Neighbours) < 90 || len(s.Neighbours) > 115 {
			t.Errorf("%d peers, a threshold of %d, and %d neighbours", s.Peers, s.Threshold, len(s.Neighbours))
		}
	}

	draft := w.Roster.Next(2)
	for i := range 4000 {
		draft.Join(madeUpKey(i), w.Key(0).VoteKey(), nowhere)
		if id := roster.ID(1 + 97*i); id != ids[1] {
			must(t, draft.Leave(id))
		}
	}
	second := signedBy(w.Founded, rulestest.Must(draft.Roster()))
	t.Logf("version 2 is %d bytes, and its difference %d", len(second.Encode()), len(second.Difference(w.Roster)))
	rulestest.Must(nodes[0].AddRoster(t.Context(), second.Encode()))
	var got []byte
	nodes[1].await("the next version", func(client.Status) bool {
		got, _ = nodes[1].Roster(t.Context(), 2)
		return got != nil
	})
	if !slices.Equal(got, second.Encode()) {
		t.Error("version 2 came out otherwise")
	}

	// The neighbour has had version 2 from a later tick than the one that lays it out.
	nodes[0].stop("taking version 2 whole")
	nodes[1].stop("rebuilding and serving it")
	runLarge(t, nodes[0].dir, configs[0].API, budget).stop("starting with both")
}

// foundLarge gives only peer 0 an address. All share its vote key, since those are slow to make.
func foundLarge(start time.Time, address string) *rulestest.Network {
	random, params := rand.NewChaCha8([32]byte{}), genesis.Defaults()
	params.TrustOnly(genesis.Anyone)
	params.Start, params.Schemes = start.Truncate(time.Second), []string{"stamp"}
	w := rulestest.Must(founding.New(random, params, roster.DefaultSizes(12, 0, 0), 12, nil))
	w.Keys = make([]*sig.PrivateKey, largePeers)
	members := make([]roster.Member, largePeers)
	for i := range members {
		w.Keys[i] = rulestest.Must(sig.Generate(random))
		members[i] = roster.Member{ID: roster.ID(i), Key: w.Keys[i].Public(), VoteKey: w.Keys[0].VoteKey(), Address: nowhere}
	}
	members[0].Address = address
	w.Charter = *rulestest.Must(founding.Draft(*w.Genesis, roster.DefaultSizes(largePeers, 0, 0), members))
	w.Roster = signedBy(w, w.Roster)
	return &rulestest.Network{Version: rules.New(w.Genesis, sig.NewNetwork(w.Genesis.ID()), w.Roster), Founded: w}
}

// signedBy is for a network whose genesis has been replaced, where its own Sign would not do.
func signedBy(w *founding.Network, r *roster.Roster) *roster.Roster {
	return rulestest.Must(signers.SignWith(w.Genesis, w.Authorities, r))
}

func madeUpKey(i int) (key sig.PublicKey) {
	binary.BigEndian.PutUint32(key[:], uint32(i))
	return key
}

// freeAddress is in 127.252/16, which no cluster leases.
func freeAddress(t testing.TB) string {
	syscall.ForkLock.RLock() // A child that was forked meanwhile would keep the listener open until its exec.
	defer syscall.ForkLock.RUnlock()
	l := rulestest.Must(net.Listen("tcp", fmt.Sprintf("127.252.%d.%d:0", rand.IntN(256), 1+rand.IntN(254))))
	must(t, l.Close())
	return l.Addr().String()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type largeNode struct {
	*client.Client
	t   testing.TB
	cmd *exec.Cmd
	dir string
	// budget bounds its resident bytes.
	budget int
}

func runLarge(t testing.TB, dir, api string, budget int) largeNode {
	cmd := exec.CommandContext(t.Context(), filepath.Join(clustertest.Bin(t), "tallyfold"), "run", "--dir", dir)
	started := time.Now()
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // It is killed with the context.
	n := largeNode{client.New(api, nil), t, cmd, dir, budget}
	n.await("a status", func(s client.Status) bool { return len(s.Neighbours) > 0 })
	t.Logf("it answered %v after it was started", time.Since(started))
	return n
}

// stop ends a node, and fails if it was ever over its memory budget, even between polls.
func (n largeNode) stop(after string) {
	status := rulestest.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", n.cmd.Process.Pid)))
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	rulestest.Must(fmt.Sscan(line, &peakKiB))
	n.t.Logf("%s: %d MiB resident at the peak", after, peakKiB>>10)
	if peakKiB<<10 > n.budget {
		n.t.Error("that is over the budget")
	}
	must(n.t, n.cmd.Process.Signal(os.Interrupt))
	must(n.t, n.cmd.Wait())
}

// await polls a node's status, and fails if the node is ever seen over its memory budget.
func (n largeNode) await(what string, done func(client.Status) bool) (s client.Status) {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		s, _ = n.Status(n.t.Context()) // It has no epoch, or is not up yet.
		_, resident, err := meter.Process(n.cmd.Process.Pid)
		if must(n.t, err); int(resident) > n.budget {
			n.t.Fatalf("%d MiB resident while waiting for %s", resident>>20, what)
		}
		if done(s) {
			return s
		}
	}
	n.t.Fatalf("gave up waiting for %s: %+v", what, s)
	return s
}
