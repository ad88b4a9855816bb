package rosterchange

import (
	"context"
	"math"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/e2e/signers"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

const epochLength = 6 * time.Second

// network is a cluster, the peers that joined it, and its operators' commands.
type network struct {
	*cluster.Cluster
	t       *testing.T
	program string
	via     *http.Client
	spares  uint16

	mu      sync.Mutex
	peers   []peer   // by id
	changes []uint64 // the first epochs of the rosters that were enacted
}

type peer struct {
	id          int
	dir         string
	api         *client.Client
	from, until uint64 // it is a member in these epochs, the last excluded
	down        bool   // stopped by the test, or not ready since
	stops       int
}

func (p peer) member(epoch uint64) bool { return p.from <= epoch && epoch < p.until }

func startNetwork(t *testing.T, size int) *network {
	bin := clustertest.Bin(t)
	h := trace.Header{Nodes: size, Epoch: epochLength.Seconds(), Epochs: 1, Popular: 5 / float64(size), Rare: 2 / float64(size)}
	c, err := cluster.Start(t.Context(), cluster.Options{Header: h, Bin: bin, Partitions: cluster.None})
	if err != nil {
		t.Fatal(err)
	}
	n := &network{Cluster: c, t: t, program: filepath.Join(bin, "tallyfold"), via: &http.Client{Timeout: 2 * epochLength, Transport: &http.Transport{}}}
	t.Cleanup(func() {
		if err := c.Deaths(); err != nil {
			t.Error(err)
		}
		n.check(c.Close())
	})
	clustertest.ShowLogsOnFailure(t, c.Dir())
	for id := range size {
		n.peers = append(n.peers, peer{id: id, dir: home.NodeDir(c.Dir(), id), api: client.New(c.API(id), n.via), until: math.MaxUint64})
	}
	return n
}

func (n *network) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *network) file(name string) string { return filepath.Join(n.Dir(), name) }
func (n *network) authority(i int) string  { return home.AuthorityDir(n.Dir(), i) }
func (n *network) epoch() uint64           { return n.Genesis().EpochAt(time.Now()) }

// at returns the time at which that part of an epoch has passed.
func (n *network) at(epoch uint64, part float64) time.Time {
	return n.Genesis().StartOf(epoch).Add(time.Duration(part * float64(epochLength)))
}

func (n *network) sleepUntil(epoch uint64, part float64) { time.Sleep(time.Until(n.at(epoch, part))) }

func (n *network) peer(id int) peer {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.peers[id]
}

func (n *network) update(id int, change func(*peer)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change(&n.peers[id])
}

// serving returns the members of an epoch that are up.
func (n *network) serving(epoch uint64) (peers []peer) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range n.peers {
		if p.member(epoch) && !p.down {
			peers = append(peers, p)
		}
	}
	return peers
}

// disturbed reports whether the test has stopped p since it was found serving.
func (n *network) disturbed(p peer) bool { return n.peer(p.id).stops != p.stops }

func (n *network) stopNode(id int) {
	n.update(id, func(p *peer) { p.down, p.stops = true, p.stops+1 })
	n.check(n.Kill(id))
}

func (n *network) restartNode(id int) {
	n.check(n.Restart(id))
	for deadline := time.Now().Add(2 * epochLength); ; time.Sleep(50 * time.Millisecond) {
		status, err := n.peer(id).api.Status(n.t.Context())
		if err == nil && !status.Stale {
			break
		}
		if time.Now().After(deadline) {
			n.t.Fatalf("peer %d did not come back: %s (%v)", id, status.Why, err)
		}
	}
	n.update(id, func(p *peer) { p.down = false })
}

// join starts a new peer, which must serve from the moment that its epoch begins.
func (n *network) join(dir string, from uint64) {
	config, err := home.ReadConfig(dir)
	n.check(err)
	cmd := exec.CommandContext(n.t.Context(), n.program, "run", "--dir", dir)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	n.check(cmd.Start())
	n.t.Cleanup(func() { _ = cmd.Wait() }) // The context has killed it.
	n.mu.Lock()
	defer n.mu.Unlock()
	n.peers = append(n.peers, peer{id: len(n.peers), dir: dir, api: client.New(config.API, n.via), from: from, until: math.MaxUint64})
}

// spareAddress returns an unused address within the cluster's own block of loopback.
func (n *network) spareAddress() string {
	first, _ := n.Roster().Member(0)
	ip := netip.MustParseAddrPort(first.Address).Addr().As4()
	n.spares++
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{ip[0], ip[1], 254, byte(n.spares)}), 19000+n.spares).String()
}

func (n *network) run(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, n.program, args...)
	cmd.Env = append(os.Environ(), "TALLYFOLD_API="+n.API(steady))
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func (n *network) tallyfold(args ...string) {
	n.t.Helper()
	output, err := n.run(args...)
	if err != nil {
		n.t.Fatalf("in epoch %d, tallyfold %v: %v\n%s", n.epoch(), args, err, output)
	}
}

func (n *network) refused(why string, args ...string) {
	n.t.Helper()
	if output, err := n.run(args...); err == nil || !strings.Contains(output, why) {
		n.t.Errorf("tallyfold %v should be refused with %q; got %v: %s", args, why, err, output)
	}
}

func (n *network) draft(name string, changes ...string) (file string) {
	n.tallyfold(append([]string{"roster", "draft", "--dir", n.authority(0), "--out", n.file(name), "--within", epochLength.String()}, changes...)...)
	return n.file(name)
}

// enact has two authorities seed and sign a draft, and submits it.
func (n *network) enact(file string) *roster.Roster {
	for _, i := range []int{0, 1, 0} {
		n.tallyfold("roster", "fetch", "--dir", n.authority(i))
		n.tallyfold("roster", "sign", "--dir", n.authority(i), file)
	}
	n.tallyfold("roster", "submit", file)
	n.tallyfold("roster", "fetch", "--dir", n.authority(0))
	r, err := disk.Load(file, roster.MaxSize, roster.Decode)
	n.check(err)
	n.t.Logf("version %d was submitted in epoch %d, for epoch %d", r.Version, n.epoch(), r.FromEpoch)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.changes = append(n.changes, r.FromEpoch)
	return r
}

func (n *network) changesIn(epoch uint64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Contains(n.changes, epoch)
}

// versionIn returns the roster version that governs an epoch.
func (n *network) versionIn(epoch uint64) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	begun, _ := slices.BinarySearch(n.changes, epoch+1)
	return uint64(1 + begun)
}

// forge signs what `roster sign` would not, as authorities who broke the rules could.
func (n *network) forge(name string, d *roster.Draft) (file string) {
	r, err := d.Roster()
	n.check(err)
	r, err = signers.Sign(n.Genesis(), n.Dir(), r)
	n.check(err)
	n.check(disk.Write(n.file(name), r.Encode(), disk.Public))
	return n.file(name)
}
