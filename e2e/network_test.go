package e2e

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

const (
	// So few peers make one committee: each is a member for every item.
	peers     = 7
	threshold = 4
	// Members keep reports for three more epochs, which leaves a test time to look for them.
	usualEpoch = 8 * time.Second
	// patience is only ever used up by a test that fails.
	patience = 40 * time.Second
)

// network is a running cluster whose methods fail the test.
type network struct {
	*cluster.Cluster
	t testing.TB
}

func start(t testing.TB, epoch time.Duration) network {
	t.Helper()
	return startWithWindow(t, epoch, epoch)
}

func startWithWindow(t testing.TB, epoch, window time.Duration) network {
	t.Helper()
	c, err := cluster.Start(t.Context(), cluster.Options{
		Header: trace.Header{
			Nodes: peers, Epoch: epoch.Seconds(), Window: window.Seconds(), Epochs: 1,
			Popular: 5.0 / peers, Rare: 2.0 / peers, Schemes: []string{"stamp", "claim"},
		},
		Bin: clustertest.Bin(t), Partitions: cluster.None,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(c.Deaths(), c.Close()); err != nil {
			t.Error(err)
		}
	})
	clustertest.ShowLogsOnFailure(t, c.Dir())
	return network{c, t}
}

func (n network) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// each does something to those nodes, such as Kill.
func (n network) each(do func(int) error, nodes ...int) {
	n.t.Helper()
	for _, i := range nodes {
		n.must(do(i))
	}
}

// eventually waits until check finds nothing wrong.
func (n network) eventually(check func() error) {
	n.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			n.t.Fatalf("after %v: %v", patience, err)
		}
	}
}

func (n network) client(i int) *client.Client { return client.New(n.API(i), nil) }

// node describes node i as tools outside see it.
func (n network) node(i int) cluster.ManifestNode {
	n.t.Helper()
	n.must(n.WriteManifest())
	text, err := os.ReadFile(filepath.Join(n.Dir(), cluster.ManifestFile))
	n.must(err)
	var m cluster.Manifest
	n.must(json.Unmarshal(text, &m))
	return m.Nodes[i]
}

// current waits until node i is not stale.
func (n network) current(i int) (status client.Status) {
	n.t.Helper()
	n.eventually(func() (err error) {
		if status, err = n.client(i).Status(n.t.Context()); err == nil && status.Stale {
			err = fmt.Errorf("node %d is stale: %s", i, status.Why)
		}
		return err
	})
	return status
}

// message is a fingerprint with the time of its delivery.
type message struct {
	fingerprint string
	at          time.Time
}

func newMessage(text string) message {
	sum := sha256.Sum256([]byte(text))
	return message{hex.EncodeToString(sum[:]), time.Now()}
}

func (n network) stamped(i int, messages ...message) []client.Observation {
	var observations []client.Observation
	for _, m := range messages {
		raw, _ := hex.DecodeString(m.fingerprint)
		observations = append(observations, client.Observation{Fingerprint: m.fingerprint, Evidence: n.Stamp(i, raw, m.at)})
	}
	return observations
}

// deliver gives a message to its holders, and returns the epoch of their reports.
func (n network) deliver(m message, wait client.Wait, holders ...int) uint64 {
	n.t.Helper()
	var all errgroup.Group
	for _, i := range holders {
		all.Go(func() error {
			got, err := n.client(i).Observe(n.t.Context(), n.stamped(i, m), wait)
			if err == nil && (got.Results[0].Error != "" || wait == client.WaitSaved && got.Results[0].State != client.Saved) {
				err = fmt.Errorf("node %d, waiting for %s: %+v", i, wait, got.Results[0])
			}
			return err
		})
	}
	n.must(all.Wait())
	return n.Genesis().EpochAt(m.at)
}

// awaitListed waits until node i lists the message with that count.
func (n network) awaitListed(i int, m message, count int) {
	n.t.Helper()
	n.eventually(func() error {
		got, err := n.client(i).Lookup(n.t.Context(), m.fingerprint, "")
		if err == nil && (got.Status != client.Popular || got.Count != count) {
			err = fmt.Errorf("node %d says %+v, want a count of %d", i, got, count)
		}
		return err
	})
}

// tallyfold runs a command to its end, and returns all that it printed.
func (n network) tallyfold(stdin string, args ...string) (string, error) {
	cmd := exec.CommandContext(n.t.Context(), filepath.Join(clustertest.Bin(n.t), "tallyfold"), args...)
	cmd.Stdin = strings.NewReader(stdin)
	output, err := cmd.CombinedOutput()
	return string(output), err
}
