package interfaces

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	api "tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/cores"
	"tallyfold.org/tallyfold/internal/lab/meter"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

// Of so many nodes the last is timed. An item is popular once so many others hold it.
const nodes, timed, holders = 7, 6, 5

// network is one of claims.
type network struct {
	*cluster.Cluster
	apis []*api.Client
	// dir is the timed node's folder. It serves HTTP and Pyzor at address.
	dir     string
	address netip.AddrPort
}

// beside returns the address of one of a node's other ports.
func beside(at netip.AddrPort, nth uint16) string {
	return netip.AddrPortFrom(at.Addr(), at.Port()+nth*5000).String()
}

const dnsPort, milterPort, scanPort = 1, 2, 3

// on runs a network for the length of use. Each node has one thread.
func (b bench) on(ctx context.Context, h trace.Header, use func(network) error) error {
	h.Nodes, h.Epochs, h.Schemes = nodes, 1, []string{"claim"}
	h.Popular, h.Rare = workload.Thresholds(nodes, 0, 0)
	o := cluster.Options{Header: h, Bin: b.Bin, Partitions: cluster.None, CaughtUp: true, Env: []string{"GOMAXPROCS=1"}}
	if b.Profiles != "" {
		o.Env = append(o.Env, "TALLYFOLD_PPROF=1")
	}
	o.Configure = func(c *home.Config) {
		c.Pyzor.Listen, c.DNS.Listen = c.API, beside(netip.MustParseAddrPort(c.API), dnsPort)
	}
	c, err := cluster.Start(ctx, o)
	if err != nil {
		return err
	}
	n := network{Cluster: c, address: netip.MustParseAddrPort(strings.TrimPrefix(c.API(timed), "http://"))}
	for i := range nodes {
		n.apis = append(n.apis, api.New(c.API(i), &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: mostOpen}}))
	}
	if n.dir, err = timedFolder(c); err == nil {
		err = use(n)
	}
	return errors.Join(err, c.Deaths(), c.Close())
}

func timedFolder(c *cluster.Cluster) (string, error) {
	if err := c.WriteManifest(); err != nil {
		return "", err
	}
	return disk.Load(filepath.Join(c.Dir(), cluster.ManifestFile), 1<<20, func(text []byte) (string, error) {
		var m cluster.Manifest
		if err := json.Unmarshal(text, &m); err != nil {
			return "", err
		}
		return m.Nodes[timed].Dir, nil
	})
}

// setApart gives the timed node its core.
func (b bench) setApart(n network) {
	for i := range timed {
		cores.Pin(b.cores.Rest, n.PID(i))
	}
	cores.Pin(b.cores.Server, n.PID(timed))
	cores.Pin(b.cores.Load, os.Getpid())
}

func (n network) observe(ctx context.Context, relay int, digests []digest) error {
	_, err := n.apis[relay].Observe(ctx, observationsOf(digests), api.WaitDisk)
	return err
}

// restart kills the timed node, and tells how long it takes to start again.
func (b bench) restart(ctx context.Context, n network, name string, meanwhile func() error) error {
	if err := errors.Join(n.Kill(timed), meanwhile()); err != nil {
		return err
	}
	began := time.Now()
	if err := n.Restart(timed); err != nil {
		return err
	}
	b.setApart(n)
	var answers time.Duration
	err := await(ctx, "a denial", func() bool {
		item, err := n.apis[timed].Lookup(ctx, newDigest().String(), "")
		if _, refused := errors.AsType[*api.Error](err); answers == 0 && (err == nil || refused) {
			answers = time.Since(began)
		}
		return err == nil && item.Status == api.NotPopular && !item.MemoryUnread
	})
	if err != nil {
		return err
	}
	denies := time.Since(began)
	b.setApart(n) // It has more threads now.
	cpu, resident, err := meter.Process(n.PID(timed))
	b.tell(Row{Name: "start, " + name, CPU: cpu, Waits: []time.Duration{answers}, Note: fmt.Sprintf("denies after %.2f s; %d MiB", denies.Seconds(), resident>>20)})
	return err
}

var notInNames = regexp.MustCompile(`\W+`)

// profile saves the timed node's CPU profile of the next full load, if profiles are wanted.
func (b bench) profile(ctx context.Context, n network, name string) error {
	if b.Profiles == "" {
		return nil
	}
	url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", n.API(timed), max(1, int(b.Length.Seconds())))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	got, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer got.Body.Close()
	profile, err := io.ReadAll(got.Body)
	if err != nil {
		return err
	}
	return disk.Write(filepath.Join(b.Profiles, notInNames.ReplaceAllString(name, "-")+".pprof"), profile, disk.Public)
}
