package upgrade

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const (
	// unmarked is the release that reads no formats.json.
	unmarked = "958722a"
	// threshold is how many holders a listing takes.
	threshold = 4
	// patience is only ever used up by a test that fails.
	patience = time.Minute
)

// releases are the commits whose folders must open, each with what its init needs for one gateway to be trusted.
var releases = map[string][]string{unmarked: nil, "32c8f12": {"--trust", "one-source"}, "546f15f5": {"--trust", "one-source"}, forgetful: {"--trust", "one-source"}}

func eachRelease(t *testing.T, test func(t *testing.T, release string)) {
	for _, release := range slices.Sorted(maps.Keys(releases)) {
		t.Run(release, func(t *testing.T) { test(t, release) })
	}
}

// A machine has a fixed address, since the golden rosters name it. The lab keeps out of 127.253.0.0/16.
type machine struct {
	name string
	host int
}

var (
	peers       = machines("peer", 1, 6) // in order of id
	founders    = peers[:5]
	authorities = machines("authority", 11, 4)
	follower    = machine{"follower", 21}
	source      = machine{name: "source"}
)

func machines(role string, firstHost, count int) (all []machine) {
	for i := range count {
		all = append(all, machine{fmt.Sprint(role, "-", i), firstHost + i})
	}
	return all
}

func (m machine) address() string    { return fmt.Sprintf("127.253.0.%d:7400", m.host) }
func (m machine) apiAddress() string { return fmt.Sprintf("127.253.0.%d:7401", m.host) }

func (m machine) api() *client.Client {
	return client.New(m.apiAddress(), &http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true}})
}

// network is the machines' folders. Its methods fail the test.
type network struct {
	*testing.T
	root    string
	program string // what new commands run
	link    string
	stops   map[machine]func()
	running map[machine]*os.Process
	offset  time.Duration // of the nodes' clocks
	gateway evidence.Source
	signing *sig.Network
}

// newNetwork waits until no other process on this machine is using the addresses.
func newNetwork(t *testing.T) *network {
	n := &network{T: t, root: t.TempDir(), stops: map[machine]func(){}, running: map[machine]*os.Process{}}
	clustertest.ShowLogsOnFailure(t, n.root)
	n.within(10*patience, func() error {
		lease, err := net.Listen("tcp", machine{host: 254}.address())
		if err == nil {
			t.Cleanup(func() { lease.Close() })
		}
		return err
	})
	return n
}

func (n *network) dir(m machine) string  { return filepath.Join(n.root, m.name) }
func (n *network) card(m machine) string { return filepath.Join(n.dir(m), "card.json") }

func (n *network) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

// within waits until check finds nothing wrong.
func (n *network) within(limit time.Duration, check func() error) {
	n.Helper()
	deadline := time.Now().Add(limit)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			n.Fatalf("after %v: %v", limit, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (n *network) awaitReady(nodes ...machine) {
	n.Helper()
	for _, m := range nodes {
		n.within(patience, func() error { return m.api().Ready(n.Context()) })
	}
}

// build compiles the tallyfold of a commit, and has new commands run that.
func (n *network) build(commit string) {
	if err := exec.Command("git", "cat-file", "-e", commit).Run(); err != nil {
		n.Skipf("this takes a clone that has commit %s: %v", commit, err)
	}
	dir := n.TempDir()
	const script = `git -C ../.. archive "$1" | tar -xC "$2" && go build -C "$2" -trimpath ./cmd/tallyfold`
	if output, err := exec.Command("sh", "-c", script, "sh", commit, dir).CombinedOutput(); err != nil {
		n.Fatalf("building %s: %v\n%s", commit, err, output)
	}
	n.program = filepath.Join(dir, "tallyfold")
}

func (n *network) useTodaysProgram() { n.program = filepath.Join(clustertest.Bin(n), "tallyfold") }

func (n *network) tallyfold(args ...string) string {
	n.Helper()
	output, err := exec.CommandContext(n.Context(), n.program, args...).Output()
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		n.Fatalf("tallyfold %v: %v\n%s%s", args, err, output, exit.Stderr)
	}
	n.must(err)
	return string(output)
}

func (n *network) on(m machine, args ...string) string {
	n.Helper()
	return n.tallyfold(append(args, "--dir", n.dir(m))...)
}

func (n *network) logOf(m machine) *os.File {
	log, err := os.OpenFile(n.dir(m)+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	n.must(err)
	n.Cleanup(func() { log.Close() })
	return log
}

// start runs a command until the machine is stopped, which kills it.
func (n *network) start(m machine, args ...string) {
	cmd, log := exec.Command(n.program, append(args, "--dir", n.dir(m))...), n.logOf(m)
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), "TALLYFOLD_MEMO_DIR="+n.root)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	n.must(cmd.Start())
	n.running[m] = cmd.Process
	n.onStop(m, func() {
		_ = cmd.Process.Kill() // If it has ended, that shows below.
		if err := cmd.Wait(); cmd.ProcessState.Exited() {
			n.Errorf("%s ended by itself: %v", m.name, err)
		}
	})
}

func (n *network) onStop(m machine, stop func()) {
	n.stops[m] = sync.OnceFunc(stop)
	n.Cleanup(n.stops[m])
}

func (n *network) stop(all ...machine) {
	for _, m := range all {
		n.stops[m]()
	}
}

// found starts the authorities, the founders and the follower, with the commands of a release, and further options for its init.
func (n *network) found(release string, epoch time.Duration, options ...string) {
	n.build(release)
	public := filepath.Join(n.TempDir(), "network")
	n.on(source, "keygen", "--role", "source")
	args := slices.Concat([]string{"init", "--out", public, "--epoch", epoch.String(), "--schemes", "stamp,claim", n.card(source)}, releases[release], options)
	for _, m := range authorities {
		n.on(m, "keygen", "--role", "authority", "--address", m.address(), "--listen", m.address())
		n.closeGaps(m)
		args = append(args, n.card(m))
	}
	for _, m := range founders {
		n.on(m, "keygen", "--address", m.address())
		args = append(args, n.card(m))
	}
	n.link = regexp.MustCompile(`tallyfold:\S+`).FindString(n.tallyfold(args...))
	for _, m := range authorities {
		n.start(m, "authority", "run", "--network", public)
	}
	n.awaitVersion(1, authorities...)
	for _, m := range founders {
		n.start(m, "join", n.link, "--listen", m.address(), "--api", m.apiAddress())
	}
	n.awaitReady(founders...)
	host := regexp.MustCompile(`\w+@\S+`).FindString(n.on(founders[0], "status"))
	n.start(follower, "follow", host, "--api", follower.apiAddress())
	n.awaitReady(follower)
	n.openGateway()
}

// closeGaps lets an authority vote as soon as the last version is in force. It edits the settings as an operator would.
func (n *network) closeGaps(m machine) {
	path := filepath.Join(n.dir(m), "authority.toml")
	text, err := os.ReadFile(path)
	n.must(err)
	n.must(os.WriteFile(path, regexp.MustCompile(`gap = .*`).ReplaceAll(text, []byte("gap = '0s'")), 0o644))
}

func (n *network) genesis() *genesis.Genesis {
	g, err := home.ReadGenesis(n.dir(founders[0]))
	n.must(err)
	return g
}

// awaitVersion returns a roster version, once it is the latest in the folders of some machines.
func (n *network) awaitVersion(version uint64, all ...machine) (r *roster.Roster) {
	n.Helper()
	for _, m := range all {
		n.within(2*patience, func() error {
			_, chain, err := home.ReadChain(n.dir(m))
			if err != nil {
				return err
			}
			r = chain.Latest()
			return same(m.name+"'s latest version", r.Version, version)
		})
	}
	return r
}

// A message is named by its text.
type message struct{ Text, Scheme string }

func (m message) key() []byte {
	sum := sha256.Sum256([]byte(m.Text))
	return sum[:]
}

func (m message) fingerprint() string { return hex.EncodeToString(m.key()) }

func (n *network) openGateway() {
	keys, err := home.ReadKeys(n.dir(source))
	n.must(err)
	secret, err := home.ReadTicketSecret(n.dir(source))
	n.must(err)
	n.gateway, n.signing = evidence.Source{Key: keys[0], TicketSecret: secret}, sig.NewNetwork(n.genesis().ID())
}

func (n *network) now() time.Time { return time.Now().Add(n.offset) }

// offer delivers a message to the peer with that id, and returns the epoch in which it counts.
func (n *network) offer(m message, wait client.Wait, id int) (epoch uint64, err error) {
	seen := client.Observation{Fingerprint: m.fingerprint(), Scheme: m.Scheme}
	if m.Scheme == "stamp" {
		seen.Evidence = n.gateway.Stamp(n.signing, m.key(), roster.ID(id), n.now())
	}
	answer, err := peers[id].api().Observe(n.Context(), []client.Observation{seen}, wait)
	if err != nil {
		return 0, err
	}
	return answer.Results[0].ReportEpoch, same("the refusal", answer.Results[0].Error, "")
}

func (n *network) deliver(m message, wait client.Wait, ids ...int) (epoch uint64) {
	n.Helper()
	for _, id := range ids {
		var err error
		epoch, err = n.offer(m, wait, id)
		n.must(err)
	}
	return epoch
}

// awaitListed waits until some nodes list a message that just enough peers hold.
func (n *network) awaitListed(m message, nodes ...machine) {
	n.Helper()
	for _, node := range nodes {
		n.within(patience, func() error {
			item, err := node.api().Lookup(n.Context(), m.fingerprint(), m.Scheme)
			what := fmt.Sprintf("%v at %s", m, node.name)
			return errors.Join(err, same(what, item.Status, client.Popular), same("its count", item.Count, threshold))
		})
	}
}

func same[T any](what string, got, want T) error {
	if !reflect.DeepEqual(got, want) {
		return fmt.Errorf("%s: got %+v, want %+v", what, got, want)
	}
	return nil
}
