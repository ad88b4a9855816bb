//go:build growth

package growth

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// absenceEpochs stands in for days.
const absenceEpochs = 8

// network is the operators' machines.
type network struct {
	t            *testing.T
	period       time.Duration // of an epoch
	gap          time.Duration // the authorities' setting
	trusting     bool          // each authority may invite any share of the roster
	dir, program string
	block        int // of 127.0.0.0/8
	hosts        int
	via          *http.Client
	genesis      *genesis.Genesis
	link         string
	authorities  []*machine

	mu       sync.Mutex
	peers    []*machine
	versions []*roster.Roster // as the first authority has them, which is never stopped
}

// machine is a peer's or an authority's.
type machine struct {
	name, dir, host string
	api             *client.Client
	process         *exec.Cmd
	ended           chan struct{}
	up              atomic.Bool
	keys            []sig.PublicKey // under network.mu
}

func (m *machine) address() string    { return m.host + ":17400" }
func (m *machine) apiAddress() string { return m.host + ":17401" }
func (m *machine) card() string       { return filepath.Join(m.dir, "card.json") }

func newNetwork(t *testing.T, period time.Duration) *network {
	n := &network{t: t, period: period, program: filepath.Join(clustertest.Bin(t), "tallyfold"), via: &http.Client{Timeout: 2 * period, Transport: &http.Transport{}}}
	var err error
	n.dir, err = os.MkdirTemp("", "growth-")
	n.check(err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the folders and logs are in %s", n.dir)
		} else {
			n.check(os.RemoveAll(n.dir))
		}
	})
	clustertest.ShowLogsOnFailure(t, n.dir)
	for _, block := range rand.Perm(250) {
		if lease, err := net.Listen("tcp", fmt.Sprintf("127.%d.255.254:17400", 2+block)); err == nil {
			t.Cleanup(func() { lease.Close() })
			n.block = 2 + block
			return n
		}
	}
	t.Fatal("no block of 127.0.0.0/8 is free")
	return nil
}

func (n *network) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *network) newMachine(role string) *machine {
	m := &machine{name: fmt.Sprint(role, "-", n.hosts), host: fmt.Sprintf("127.%d.%d.%d", n.block, 200+n.hosts/250, 1+n.hosts%250)}
	n.hosts++
	m.dir, m.api = filepath.Join(n.dir, m.name), client.New(m.apiAddress(), n.via)
	return m
}

func (n *network) newAuthority() *machine {
	m := n.newMachine("authority")
	n.tallyfold("keygen", "--dir", m.dir, "--role", "authority", "--address", m.address(), "--listen", m.address())
	config, err := service.ReadConfig(m.dir)
	n.check(err)
	config.Gap.Duration, config.Absence.Duration = n.gap, absenceEpochs*n.period
	config.UnderAThird = !n.trusting
	n.check(service.WriteConfig(m.dir, config))
	n.authorities = append(n.authorities, m)
	return m
}

// start runs a command that must not end by itself.
func (n *network) start(m *machine, args ...string) {
	log, err := os.OpenFile(m.dir+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	n.check(err)
	defer log.Close()
	cmd, ended := exec.Command(n.program, append(args, "--dir", m.dir)...), make(chan struct{})
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), "GOMAXPROCS=1", "TALLYFOLD_MEMO_DIR="+n.dir)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	n.check(cmd.Start())
	m.process, m.ended = cmd, ended
	m.up.Store(true)
	go func() {
		defer close(ended)
		if err := cmd.Wait(); m.up.Swap(false) {
			n.t.Errorf("%s ended by itself: %v", m.name, err)
		}
	}()
	n.t.Cleanup(m.kill)
}

func (m *machine) kill() {
	m.up.Store(false)
	_ = m.process.Process.Kill() // It may be dead already.
	<-m.ended
}

func (n *network) run(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(n.t.Context(), 20*n.period)
	defer cancel()
	output, err := exec.CommandContext(ctx, n.program, args...).CombinedOutput()
	return string(output), err
}

func (n *network) tallyfold(args ...string) string {
	n.t.Helper()
	output, err := n.run(args...)
	if err != nil {
		n.t.Fatalf("tallyfold %v: %v\n%s", args, err, output)
	}
	return output
}

func (n *network) refused(why string, args ...string) {
	n.t.Helper()
	if output, err := n.run(args...); err == nil || !strings.Contains(output, why) {
		n.t.Errorf("tallyfold %v should be refused with %q; got %v: %s", args, why, err, output)
	}
}

func (n *network) found(authorities, peers int) (founders []*machine) {
	folder := filepath.Join(n.dir, "network")
	args := []string{"init", "--out", folder, "--epoch", n.period.String(), "--schemes", "claim", "--trust", "any-claims,one-source"}
	for range authorities {
		args = append(args, n.newAuthority().card())
	}
	for range peers {
		m := n.newMachine("founder")
		n.tallyfold("keygen", "--dir", m.dir, "--address", m.address())
		args, founders = append(args, m.card()), append(founders, m)
	}
	n.link = regexp.MustCompile(`tallyfold:\S+`).FindString(n.tallyfold(args...))
	var err error
	n.genesis, err = home.ReadGenesis(folder)
	n.check(err)
	for _, m := range n.authorities {
		n.start(m, "authority", "run", "--network", folder)
	}
	n.await("the first roster", 5, func() bool { return n.latest() != nil })
	for _, m := range founders {
		n.start(m, "join", n.link, "--listen", m.address(), "--api", m.apiAddress())
		n.enrol(m)
	}
	return founders
}

func (n *network) invite(giver *machine, count int) []string {
	return strings.Fields(n.tallyfold("authority", "invite", "--dir", giver.dir, "--count", fmt.Sprint(count)))
}

func joinCommand(m *machine, invitation string) []string {
	return []string{"join", invitation, "--address", m.address(), "--listen", m.address(), "--api", m.apiAddress()}
}

// enrol has the test treat m as a peer whenever a roster has one of the keys that it has now.
func (n *network) enrol(m *machine) {
	var public []sig.PublicKey
	n.await(m.name+"'s key", 5, func() bool {
		keys, _ := home.ReadKeys(m.dir)
		for _, key := range keys {
			public = append(public, key.Public())
		}
		return public != nil
	})
	n.mu.Lock()
	defer n.mu.Unlock()
	if m.keys == nil {
		n.peers = append(n.peers, m)
	}
	m.keys = public
}

func (n *network) await(what string, epochs time.Duration, done func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(epochs * n.period); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			n.t.Fatalf("epoch %.1f: waited %d epochs for %s", n.now(), epochs, what)
		}
	}
}

// now returns the epoch, and the part of it that has passed.
func (n *network) now() float64 { return 1 + float64(time.Since(n.genesis.Start))/float64(n.period) }

func (n *network) epoch() uint64 { return n.genesis.EpochAt(time.Now()) }

func (n *network) sleepUntil(epoch uint64) { time.Sleep(time.Until(n.genesis.StartOf(epoch))) }

func (n *network) say(format string, args ...any) {
	n.t.Helper()
	n.t.Logf("epoch %.1f: %s", n.now(), fmt.Sprintf(format, args...))
}

func (n *network) latest() *roster.Roster { return n.at(1 << 62) }

// at returns the version that governs an epoch, as far as is known, or nil.
func (n *network) at(epoch uint64) (r *roster.Roster) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for {
		data, err := os.ReadFile(home.RosterPath(n.authorities[0].dir, uint64(len(n.versions)+1)))
		if err != nil {
			break
		}
		next, err := roster.Decode(data)
		if err != nil {
			panic(err)
		}
		n.versions = append(n.versions, next)
	}
	for _, version := range n.versions {
		if version.FromEpoch <= epoch {
			r = version
		}
	}
	return r
}

func (n *network) idIn(r *roster.Roster, m *machine) (roster.ID, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, key := range m.keys {
		if id, ok := r.Find(key); ok {
			return id, true
		}
	}
	return 0, false
}

// serving returns the peers that are up, and are members from one epoch to another.
func (n *network) serving(from, to uint64) (peers []*machine) {
	first, last := n.at(from), n.at(to)
	n.mu.Lock()
	all := n.peers
	n.mu.Unlock()
	for _, m := range all {
		id, was := n.idIn(first, m)
		if _, is := last.Member(id); was && is && m.up.Load() {
			peers = append(peers, m)
		}
	}
	return peers
}

// awaitRoster waits for a version of that many peers, and returns it.
func (n *network) awaitRoster(peers int, epochs time.Duration) *roster.Roster {
	n.t.Helper()
	n.await(fmt.Sprint("a roster of ", peers), epochs, func() bool { return n.latest().Len() == peers })
	r := n.latest()
	n.say("version %d has %d peers, from epoch %d", r.Version, r.Len(), r.FromEpoch)
	return r
}

func (n *network) allReady() bool {
	for _, m := range n.serving(n.epoch(), n.epoch()) {
		if m.api.Ready(n.t.Context()) != nil {
			return false
		}
	}
	return true
}
