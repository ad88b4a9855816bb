package outside

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// byHand is a network that its operators run with tallyfold's commands, and so with its defaults.
type byHand struct {
	*network
	block, port int // of its addresses
	nodes       []*exec.Cmd
}

// found starts a network of claims, and returns once it is current.
func found(t *testing.T, founders int, epoch time.Duration) *byHand {
	t.Helper()
	// The lab's clusters leave 127.1.0.0/16 alone, and outgoing connections these ports.
	n := &byHand{network: newNetwork(t, t.TempDir(), epoch), block: rand.IntN(250), port: 10000 + rand.IntN(6000)}
	n.authorities = []string{filepath.Join(n.dir, "authority")}
	cards := n.enrol(founders)
	n.run(n.charter(cards), span(0, founders))
	n.must(within(patience, n.all(), n.reached(1)))
	return n
}

// grow has more peers join, and returns once all are current under the new roster.
func (n *byHand) grow(size int) {
	n.t.Helper()
	from := n.change(nil, size-len(n.apis))
	n.awaitEpoch(from+1, n.all())
}

// change gives peer 0 a roster that some peers leave and so many join, and starts those. It returns the roster's first epoch.
func (n *byHand) change(leavers []int, joining int) uint64 {
	n.t.Helper()
	joiners := span(len(n.apis), len(n.apis)+joining)
	var changes []string
	for _, peer := range leavers {
		changes = append(changes, "--leave", fmt.Sprint(peer))
	}
	for _, card := range n.enrol(joining) {
		changes = append(changes, "--join", card)
	}
	file, err := n.signRoster(0, changes...)
	n.must(err)
	from, err := n.submit(0, file)
	n.must(err)
	n.must(n.tallyfold("roster", "fetch", "--dir", n.authorities[0], "--api", n.apis[0]))
	n.run(n.authorities[0], joiners)
	return from
}

func (n *byHand) nodeDir(peer int) string { return filepath.Join(n.dir, fmt.Sprint("node-", peer)) }

// enrol makes folders for some more peers, and returns their cards.
func (n *byHand) enrol(count int) (cards []string) {
	n.t.Helper()
	for _, peer := range span(len(n.apis), len(n.apis)+count) {
		host := fmt.Sprintf("127.1.%d.%d", n.block, peer+1)
		address, api := fmt.Sprintf("%s:%d", host, n.port), fmt.Sprintf("%s:%d", host, n.port+1)
		n.must(n.tallyfold("keygen", "--dir", n.nodeDir(peer), "--address", address, "--listen", address, "--api", api))
		n.apis, cards = append(n.apis, api), append(cards, filepath.Join(n.nodeDir(peer), "card.json"))
	}
	return cards
}

// run installs a network's public folder at some peers, and starts them.
func (n *byHand) run(public string, peers []int) {
	n.t.Helper()
	for _, peer := range peers {
		n.must(n.tallyfold("install", "--dir", n.nodeDir(peer), public))
		n.nodes = append(n.nodes, n.launch(peer))
	}
}

func (n *byHand) launch(peer int) *exec.Cmd {
	n.t.Helper()
	cmd := exec.CommandContext(n.t.Context(), n.program, "run", "--dir", n.nodeDir(peer))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	n.must(cmd.Start())
	n.t.Cleanup(func() { _ = cmd.Wait() }) // The context has killed it.
	return cmd
}

func (n *byHand) stop(peer int) error { return n.nodes[peer].Process.Kill() }

func (n *byHand) restart(peer int) {
	n.t.Helper()
	n.must(n.stop(peer))
	_ = n.nodes[peer].Wait() // It was killed.
	n.nodes[peer] = n.launch(peer)
}

// submit gives a signed roster to a peer, and returns the epoch in which it should take effect.
func (n *network) submit(peer int, file string) (uint64, error) {
	encoded, readErr := os.ReadFile(file)
	accepted, err := n.client(peer).AddRoster(n.t.Context(), encoded)
	return accepted.FromEpoch, errors.Join(readErr, err)
}
