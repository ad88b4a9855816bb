package cluster

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/node/home"
)

var small = trace.Header{Nodes: 8, Epoch: 10, Epochs: 1, Popular: 5.0 / 8, Rare: 2.0 / 8}

func start(t *testing.T, o Options) *Cluster {
	t.Helper()
	o.Header, o.Bin = small, clustertest.Bin(t)
	c, err := Start(t.Context(), o)
	check(t, err)
	t.Cleanup(func() { check(t, c.Close()) })
	return c
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(pollEvery) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// state is "down" for a node that does not answer, else "stale" or "fresh".
func state(t *testing.T, c *Cluster, i int) string {
	status, err := client.New(c.API(i), &http.Client{Timeout: time.Second}).Status(t.Context())
	if _, answered := errors.AsType[*client.Error](err); err != nil && !answered {
		return "down"
	} else if status.Stale {
		return "stale"
	}
	return "fresh"
}

func TestProcessFaults(t *testing.T) {
	t.Parallel()
	c := start(t, Options{})
	marker := filepath.Join(home.DataDir(home.NodeDir(c.Dir(), 3)), "marker")
	check(t, os.WriteFile(marker, nil, 0o600))
	before := c.Usage(3)
	if before.RSS == 0 {
		t.Errorf("usage = %+v, want some memory", before)
	}
	for _, step := range []struct {
		name          string
		do            func(int) error
		want          string
		running, disk bool
	}{
		{"pause", c.Pause, "down", true, true},
		{"resume", c.Resume, "fresh", true, true},
		{"pause again", c.Pause, "down", true, true},
		{"kill while paused", c.Kill, "down", false, true},
		{"resume while dead", c.Resume, "down", false, true},
		{"restart", c.Restart, "fresh", true, true},
		{"wipe while running", c.Wipe, "fresh", true, false},
	} {
		check(t, step.do(3))
		eventually(t, "the node is "+step.want+" after "+step.name, func() bool { return state(t, c, 3) == step.want })
		_, lost := os.Stat(marker)
		after := c.Usage(3)
		if after.Running != step.running || (lost == nil) != step.disk || after.CPU < before.CPU || after.Received < before.Received {
			t.Fatalf("after %s: usage %+v, earlier %+v; its disk: %v", step.name, after, before, lost)
		}
		before = after
	}
	check(t, c.Deaths())

	check(t, syscall.Kill(c.nodes[5].pid(), syscall.SIGKILL))
	eventually(t, "a death is noticed", func() bool { return c.Deaths() != nil })

	pid := c.nodes[0].pid()
	check(t, c.Close())
	if _, err := os.Stat(c.Dir()); err == nil || syscall.Kill(pid, 0) == nil || c.Restart(0) == nil {
		t.Error("Close left a folder or a process behind, or a way to start one")
	}
}

// Auto is the packet filter on a machine that allows it.
func TestPartitions(t *testing.T) {
	t.Parallel()
	for name, way := range map[string]Partitions{"auto": Auto, "relay": Relay} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, Options{Partitions: way})
			check(t, c.Partition([][]int{{0}, {1, 2, 3, 4, 5, 6, 7}}))
			eventually(t, "node 0 is stale, and node 1 is not", func() bool { return state(t, c, 0) == "stale" && state(t, c, 1) == "fresh" })
			check(t, c.Heal())
			check(t, c.awaitReady(t.Context(), Options{}))
		})
	}
}

func TestMachinesShareOneNetwork(t *testing.T) {
	t.Parallel()
	pretend, err := takeLease(rand.New(rand.NewPCG(rand.Uint64(), 0)))
	check(t, err)
	defer pretend.Close()
	o := Options{
		Header: small, Bin: clustertest.Bin(t), Start: time.Now(),
		Hosts: []string{pretend.address(0).String(), pretend.address(1).String()},
	}
	// Neither share is ready until it has links to the other.
	shares, errs := make([]*Cluster, 2), make(chan error)
	for o.HostIndex = range shares {
		go func(o Options) {
			var err error
			if shares[o.HostIndex], err = Start(t.Context(), o); err == nil {
				t.Cleanup(func() { shares[o.HostIndex].Close() })
			}
			errs <- err
		}(o)
	}
	check(t, errors.Join(<-errs, <-errs))
	if !shares[0].Local(2) || shares[0].Local(3) || !shares[1].Local(3) || shares[0].Kill(3) == nil {
		t.Error("each machine must have every other node, and only those")
	}
	if shares[0].cutter == nil {
		return // TestFilter says whether this machine should have had one.
	}
	for _, share := range shares {
		check(t, share.Partition([][]int{{0}, {1, 2, 3, 4, 5, 6, 7}}))
	}
	eventually(t, "node 0 has no link left, on either machine", func() bool {
		status, _ := client.New(shares[0].API(0), http.DefaultClient).Status(t.Context())
		return status.Stale && status.AllLinks == 0 && state(t, shares[0], 2) == "fresh"
	})
	check(t, errors.Join(shares[0].Heal(), shares[1].Heal()))
	check(t, shares[0].awaitReady(t.Context(), Options{}))
}

func TestRefusals(t *testing.T) {
	bin, used := clustertest.Bin(t), t.TempDir()
	check(t, os.CopyFS(filepath.Join(used, "node-0000"), fstest.MapFS{"genesis.json": {}}))
	unseparated := small
	unseparated.Popular, unseparated.Rare = 0.01, 0.001
	for _, tc := range []struct {
		o    Options
		want string
	}{
		{Options{Header: small, Bin: t.TempDir()}, "make build"},
		{Options{Header: small, Bin: bin, Dir: used}, "already holds a network"},
		{Options{Header: unseparated, Bin: bin}, "cannot separate"},
		{Options{Header: small, Bin: bin, Hosts: []string{"127.0.0.1", "127.0.0.2"}}, "start time"},
		{Options{Header: small, Bin: bin, Hosts: []string{"mail"}}, "IPv4"},
	} {
		if _, err := Start(t.Context(), tc.o); err == nil || !strings.Contains(err.Error(), tc.want) {
			t.Errorf("got %v, want an error with %q", err, tc.want)
		}
	}
}
