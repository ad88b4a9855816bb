package outside

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/node/home"
)

const (
	// patience is only ever used up by a test that fails.
	patience = 40 * time.Second
	// popularAt is the number of holders from which a network with default thresholds must list an item.
	popularAt = 5
)

// network is running nodes, as their clients and operators see them.
type network struct {
	t           *testing.T
	program     string
	dir         string
	epoch       time.Duration
	apis        []string // by peer
	authorities []string // their folders
	via         *http.Client
	// evidence returns what shows that a message has just reached a peer. It is nil where claims will do.
	evidence func(peer int, fingerprint []byte) []byte
}

func newNetwork(t *testing.T, dir string, epoch time.Duration) *network {
	via := &http.Client{Timeout: patience, Transport: &http.Transport{}}
	t.Cleanup(via.CloseIdleConnections)
	clustertest.ShowLogsOnFailure(t, dir)
	return &network{t: t, program: filepath.Join(clustertest.Bin(t), "tallyfold"), dir: dir, epoch: epoch, via: via}
}

// start runs a network in the lab, which can inject faults.
func start(t *testing.T, peers int, epoch time.Duration) (*network, *cluster.Cluster) {
	t.Helper()
	h := trace.Header{Nodes: peers, Epoch: epoch.Seconds(), Epochs: 1, Popular: popularAt / float64(peers), Rare: 2 / float64(peers)}
	c, err := cluster.Start(t.Context(), cluster.Options{Header: h, Bin: clustertest.Bin(t)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(c.Deaths(), c.Close()); err != nil {
			t.Error(err)
		}
	})
	n := newNetwork(t, c.Dir(), epoch)
	n.evidence = func(peer int, fingerprint []byte) []byte { return c.Stamp(peer, fingerprint, time.Now()) }
	for i := range peers {
		n.apis = append(n.apis, c.API(i))
	}
	for i := range c.Genesis().Quorum {
		n.authorities = append(n.authorities, home.AuthorityDir(c.Dir(), i))
	}
	return n, c
}

func (n *network) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *network) client(peer int) *client.Client { return client.New(n.apis[peer], n.via) }

// span returns the peers from first up to, but without, end.
func span(first, end int) (peers []int) {
	for i := first; i < end; i++ {
		peers = append(peers, i)
	}
	return peers
}

func (n *network) all() []int { return span(0, len(n.apis)) }

func (n *network) allBut(peers ...int) []int {
	return slices.DeleteFunc(n.all(), func(i int) bool { return slices.Contains(peers, i) })
}

// each does something to some peers at once, and returns the first error.
func each(peers []int, do func(peer int) error) error {
	var all errgroup.Group
	for _, peer := range peers {
		all.Go(func() error {
			if err := do(peer); err != nil {
				return fmt.Errorf("peer %d: %w", peer, err)
			}
			return nil
		})
	}
	return all.Wait()
}

const pollEvery = 50 * time.Millisecond

// within waits until check has passed once for each peer.
func within(limit time.Duration, peers []int, check func(peer int) error) error {
	deadline := time.Now().Add(limit)
	return each(peers, func(peer int) error {
		err := check(peer)
		for ; err != nil && time.Now().Before(deadline); err = check(peer) {
			time.Sleep(pollEvery)
		}
		return err
	})
}

// throughout has check pass again and again for each peer.
func throughout(length time.Duration, peers []int, check func(peer int) error) error {
	deadline := time.Now().Add(length)
	return each(peers, func(peer int) error {
		err := check(peer)
		for ; err == nil && time.Now().Before(deadline); err = check(peer) {
			time.Sleep(pollEvery)
		}
		return err
	})
}

// reached checks that a peer is not stale, and is in an epoch or a later one.
func (n *network) reached(epoch uint64) func(peer int) error {
	return func(peer int) error {
		s, err := n.client(peer).Status(n.t.Context())
		if err == nil && (s.Stale || s.Epoch < epoch) {
			err = fmt.Errorf("it should be current in epoch %d, and has epoch %d, stale %v %s", epoch, s.Epoch, s.Stale, s.Why)
		}
		return err
	}
}

func (n *network) status(peer int) client.Status {
	n.t.Helper()
	s, err := n.client(peer).Status(n.t.Context())
	n.must(err)
	return s
}

// awaitEpoch returns once some peers are current in an epoch.
func (n *network) awaitEpoch(epoch uint64, peers []int) {
	n.t.Helper()
	ahead := epoch - min(epoch, n.status(peers[0]).Epoch)
	n.must(within(time.Duration(ahead)*n.epoch+patience, peers, n.reached(epoch)))
}

// awaitNextEpoch returns an epoch that every peer has just begun.
func (n *network) awaitNextEpoch() uint64 {
	n.t.Helper()
	next := n.status(0).Epoch + 1
	n.awaitEpoch(next, n.all())
	return next
}

func fingerprintOf(message string) string {
	sum := sha256.Sum256([]byte(message))
	return hex.EncodeToString(sum[:])
}

// observation says that a message has just reached a peer.
func (n *network) observation(peer int, fingerprint string) client.Observation {
	observation := client.Observation{Fingerprint: fingerprint}
	if raw, _ := hex.DecodeString(fingerprint); n.evidence != nil {
		observation.Evidence = n.evidence(peer, raw)
	}
	return observation
}

// deliver gives a message to a peer, and returns the epoch of its report.
func (n *network) deliver(peer int, fingerprint string, wait client.Wait) (uint64, error) {
	got, err := n.client(peer).Observe(n.t.Context(), []client.Observation{n.observation(peer, fingerprint)}, wait)
	if err != nil {
		return 0, err
	}
	result := got.Results[0]
	if result.Error != "" || wait == client.WaitSaved && result.State != client.Saved {
		return 0, fmt.Errorf("waiting for %s: %+v", wait, result)
	}
	return result.ReportEpoch, nil
}

func (n *network) deliverAll(holders []int, fingerprint string, wait client.Wait) error {
	return each(holders, func(peer int) error {
		_, err := n.deliver(peer, fingerprint, wait)
		return err
	})
}

// lists checks that a peer says popular, and is not stale.
func (n *network) lists(fingerprint string) func(peer int) error {
	return func(peer int) error {
		got, err := n.client(peer).Lookup(n.t.Context(), fingerprint, "")
		if err == nil && (got.Stale || got.Status != client.Popular) {
			err = fmt.Errorf("it should list the item, and says %s in epoch %d", got.Status, got.Epoch)
		}
		return err
	}
}

// neverDenies lets a peer be stale or silent. It may say not_popular only after the last epoch.
func (n *network) neverDenies(fingerprint string, last uint64) func(peer int) error {
	return func(peer int) error {
		got, err := n.client(peer).Lookup(n.t.Context(), fingerprint, "")
		if err == nil && got.Status == client.NotPopular && got.Epoch <= last {
			return fmt.Errorf("it denies a listed item in epoch %d", got.Epoch)
		}
		return nil
	}
}

// flags delivers a new message, and checks that some peers list it in time.
func (n *network) flags(message string, holders, peers []int, limit time.Duration) error {
	if err := n.deliverAll(holders, fingerprintOf(message), client.WaitDisk); err != nil {
		return err
	}
	return within(limit, peers, n.lists(fingerprintOf(message)))
}

func (n *network) tallyfold(args ...string) error {
	ctx, cancel := context.WithTimeout(n.t.Context(), patience)
	defer cancel()
	if output, err := exec.CommandContext(ctx, n.program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("tallyfold %v: %w\n%s", args, err, output)
	}
	return nil
}
