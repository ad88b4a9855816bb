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
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/meter"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

const (
	largePeers   = 400_000
	memoryBudget = 96 << 20
	// nowhere is on loopback, and refuses connections.
	nowhere = "127.100.100.100:1"
)

// Two neighbours of a network of 400,000 run; the rest are down.
func TestANodeOfTheLargestNetwork(t *testing.T) {
	if testing.Short() {
		return // The race detector's memory is not the node's.
	}
	w, ids, configs := foundLarge(t)
	var nodes [2]largeNode
	for i, id := range ids {
		dir := t.TempDir()
		must(t, home.FoundNode(dir, w, int(id), configs[i]))
		nodes[i] = runLarge(t, dir, configs[i].API)
	}
	for _, n := range nodes {
		s := n.await("a link", func(s client.Status) bool { return s.Heard == 1 })
		if s.Peers != largePeers || s.Threshold != 1201 || len(s.Neighbours) < 90 || len(s.Neighbours) > 115 {
			t.Errorf("%d peers, a threshold of %d, and %d neighbours", s.Peers, s.Threshold, len(s.Neighbours))
		}
	}

	draft := w.Roster.Next(2)
	for i := range 4000 {
		draft.Join(madeUpKey(largePeers+i), nowhere)
		if id := roster.ID(1 + 97*i); id != ids[1] {
			must(t, draft.Leave(id))
		}
	}
	second := counttest.Must(w.Sign(counttest.Must(draft.Roster())))
	t.Logf("version 2 is %d bytes, and its difference %d", len(second.Encode()), len(second.Difference(w.Roster)))
	counttest.Must(nodes[0].AddRoster(t.Context(), second.Encode()))
	nodes[1].await("the next version's links", func(s client.Status) bool { return s.Counters["rosters_rebuilt"] == 1 })
	got := counttest.Must(nodes[1].Roster(t.Context(), 2))
	if !slices.Equal(got, second.Encode()) {
		t.Error("version 2 came out otherwise")
	}

	nodes[0].await("the next version's links", func(s client.Status) bool { return len(s.Neighbours) > 115 })
	nodes[0].stop("taking version 2 whole")
	nodes[1].stop("rebuilding and serving it")
	runLarge(t, nodes[0].dir, configs[0].API).stop("starting with both")
}

// foundLarge has real keys only for peer 0 and one of its mates.
func foundLarge(t *testing.T) (w *founding.Network, ids [2]roster.ID, configs [2]home.Config) {
	params := genesis.Defaults(largePeers, 0, 0)
	params.Start = time.Now()
	few := counttest.Must(founding.New(rand.NewChaCha8([32]byte{}), genesisOfAFew(), 12, nil))
	params.Sources, params.Authorities, params.Quorum = few.Genesis.Sources, few.Genesis.Authorities, few.Genesis.Quorum
	members := make([]roster.Member, largePeers)
	for i := range members {
		members[i] = roster.Member{ID: roster.ID(i), Key: madeUpKey(i), Address: nowhere}
	}
	// The same randomness gives the same seed, and so the same committees, whatever the keys.
	draft := func() *founding.Charter {
		return counttest.Must(founding.Draft(rand.NewChaCha8([32]byte{1}), *params, members))
	}
	layout := overlay.New(params, [32]byte{}, draft().Roster)
	place, _ := layout.Place(0)
	ids[1] = layout.At(place.Committee, (place.Seat+1)%layout.Size(place.Committee))

	w = &founding.Network{Authorities: few.Authorities, Keys: make([]*sig.PrivateKey, largePeers)}
	for i, id := range ids {
		configs[i], w.Keys[id] = home.Config{Listen: freeAddress(t), API: freeAddress(t)}, few.Keys[i]
		members[id].Key, members[id].Address = few.Keys[i].Public(), configs[i].Listen
	}
	w.Charter = *draft()
	w.Roster = counttest.Must(w.Sign(w.Roster))
	return w, ids, configs
}

func genesisOfAFew() *genesis.Genesis {
	g := genesis.Defaults(12, 0, 0)
	g.Start = time.Now()
	return g
}

func madeUpKey(i int) (key sig.PublicKey) {
	binary.BigEndian.PutUint32(key[:], uint32(i))
	return key
}

// freeAddress is in 127.252/16, which no cluster leases.
func freeAddress(t *testing.T) string {
	l := counttest.Must(net.Listen("tcp", fmt.Sprintf("127.252.%d.%d:0", rand.IntN(256), 1+rand.IntN(254))))
	must(t, l.Close())
	return l.Addr().String()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type largeNode struct {
	*client.Client
	t   *testing.T
	cmd *exec.Cmd
	dir string
	// budget bounds its resident bytes.
	budget int
}

func runLarge(t *testing.T, dir, api string) largeNode {
	cmd := exec.CommandContext(t.Context(), filepath.Join(clustertest.Bin(t), "tallyfold"), "run", "--dir", dir)
	started := time.Now()
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // It is killed with the context.
	n := largeNode{client.New(api, nil), t, cmd, dir, memoryBudget}
	n.await("a status", func(s client.Status) bool { return len(s.Neighbours) > 0 })
	t.Logf("it answered %v after it was started", time.Since(started))
	return n
}

// stop ends a node, and fails if it was ever over its memory budget, even between polls.
func (n largeNode) stop(after string) {
	status := counttest.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", n.cmd.Process.Pid)))
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	counttest.Must(fmt.Sscan(line, &peakKiB))
	n.t.Logf("%s: %d MiB resident at the peak", after, peakKiB>>10)
	if peakKiB<<10 > n.budget {
		n.t.Error("that is over the budget")
	}
	must(n.t, n.cmd.Process.Signal(os.Interrupt))
	must(n.t, n.cmd.Wait())
}

// await polls a node's status, and fails if the node is ever seen over its memory budget.
func (n largeNode) await(what string, done func(client.Status) bool) client.Status {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		s, _ := n.Status(n.t.Context()) // It has no epoch, or is not up yet.
		cpu, resident, err := meter.Process(n.cmd.Process.Pid)
		if must(n.t, err); int(resident) > n.budget {
			n.t.Fatalf("%d MiB resident while waiting for %s", resident>>20, what)
		}
		if done(s) {
			n.t.Logf("%s: %d neighbours, %d MiB resident, %v of CPU", what, len(s.Neighbours), resident>>20, cpu)
			return s
		}
	}
	n.t.Fatalf("gave up waiting for %s", what)
	return client.Status{}
}
