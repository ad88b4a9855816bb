package node

// This file has what the tests of whole nodes share: a network of real nodes on loopback, in this process.

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

const trialPeers = 5

var trialPrint = strings.Repeat("ab", 20)

type trial struct {
	*testing.T
	*founding.Network
	dir   string
	apis  [trialPeers]string
	stops [trialPeers]func()
}

// portsGiven is how many ports the trials have had.
var portsGiven atomic.Int32

// freeAddress returns one that stays free until its node starts. A port that the system picks may go to another
// test or an outgoing connection meanwhile, so these lie below the system's and the lab's, and each is given once.
// A marked test runs in a process of its own, so the test also holds the port on another address, as a lease.
func freeAddress(t *testing.T) string {
	const first, ports = 2000, 5000
	for range ports {
		port := first + (997*os.Getpid()+int(portsGiven.Add(1)))%ports
		lease, err := net.Listen("tcp", fmt.Sprint("127.0.0.2:", port))
		if err != nil {
			continue
		}
		t.Cleanup(func() { lease.Close() })
		address := fmt.Sprint("127.0.0.1:", port)
		if l, err := net.Listen("tcp", address); err == nil {
			l.Close()
			return address
		}
	}
	t.Fatal("no port is free")
	return ""
}

// newTrial founds a network whose first epoch began so long ago, and starts no node.
func newTrial(t *testing.T, epoch, ago time.Duration) *trial {
	tr, links := &trial{T: t, dir: t.TempDir()}, [trialPeers]string{}
	for i := range trialPeers {
		links[i], tr.apis[i] = freeAddress(t), freeAddress(t)
	}
	params := genesis.Defaults()
	params.TrustOnly(genesis.Anyone)
	params.Start, params.Epoch = time.Now().Add(-ago).Truncate(time.Second), epoch
	var err error
	tr.Network, err = founding.New(rand.Reader, params, roster.DefaultSizes(trialPeers, 0, 0), trialPeers, func(i int) string { return links[i] })
	tr.must(err)
	tr.must(home.Found(tr.dir, tr.Network, func(i int) home.Config { return home.Config{Listen: links[i], API: tr.apis[i]} }))
	t.Cleanup(func() { tr.stop(0, 1, 2, 3, 4) })
	return tr
}

func (tr *trial) must(err error) {
	tr.Helper()
	if err != nil {
		tr.Fatal(err)
	}
}

func (tr *trial) startWith(i int, opts Options) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	opts.Log = cmp.Or(opts.Log, slog.New(slog.DiscardHandler))
	go func() {
		defer close(done)
		if err := Run(ctx, home.NodeDir(tr.dir, i), opts); err != nil {
			tr.Logf("node %d: %v", i, err)
		}
	}()
	tr.stops[i] = func() { cancel(); <-done }
}

func (tr *trial) start(nodes ...int) {
	for _, i := range nodes {
		tr.startWith(i, Options{})
	}
}

func (tr *trial) stop(nodes ...int) {
	for _, i := range nodes {
		if tr.stops[i] != nil {
			tr.stops[i]()
		}
	}
}

func (tr *trial) client(i int) *client.Client {
	return client.New(tr.apis[i], &http.Client{Transport: &http.Transport{DisableKeepAlives: true}})
}

func (tr *trial) until(what string, done func() bool) {
	tr.Helper()
	for end := time.Now().Add(30 * time.Second); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			tr.Fatalf("still waiting for %s", what)
		}
	}
}

func (tr *trial) awaitReady(nodes ...int) {
	tr.Helper()
	for _, i := range nodes {
		tr.until("a node to be ready", func() bool { return tr.client(i).Ready(tr.Context()) == nil })
	}
}

func (tr *trial) awaitEpoch(epoch uint64) {
	time.Sleep(time.Until(tr.Genesis.StartOf(epoch)) + 100*time.Millisecond)
}

// observe delivers trialPrint to node 0.
func (tr *trial) observe(wait client.Wait, patience time.Duration) (client.Result, error) {
	ctx, cancel := context.WithTimeout(tr.Context(), patience)
	defer cancel()
	all, err := tr.client(0).Observe(ctx, []client.Observation{{Fingerprint: trialPrint}}, wait)
	if err != nil {
		return client.Result{}, err
	}
	return all.Results[0], nil
}

func (tr *trial) data(i int) string { return home.DataDir(home.NodeDir(tr.dir, i)) }

// list delivers trialPrint to some nodes, until the first of them lists it.
func (tr *trial) list(nodes ...int) {
	tr.Helper()
	tr.awaitReady(nodes...)
	tr.until("a listing", func() bool {
		for _, i := range nodes {
			_, err := tr.client(i).Observe(tr.Context(), []client.Observation{{Fingerprint: trialPrint}}, client.WaitDisk)
			tr.must(err)
		}
		item, _ := tr.client(nodes[0]).Lookup(tr.Context(), trialPrint, "")
		return item.Status == client.Popular
	})
}
