package compare

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/node/home"
)

// network is Tallyfold: a node for each relay. The server is the last relay's.
type network struct {
	*cluster.Cluster
	scheme string
}

const lastRelay = relays - 1

func networkStarter(scheme string) starter {
	return func(ctx context.Context, s setting) (system, error) {
		h := trace.Header{Nodes: relays, Epoch: s.epoch.Seconds(), Epochs: 1, Liars: s.liars, Schemes: []string{scheme}}
		h.Popular, h.Rare = workload.Thresholds(relays, 0, 0)
		o := cluster.Options{Header: h, Bin: s.bin, Partitions: cluster.None, Env: []string{fmt.Sprint("GOMAXPROCS=", s.cores)}}
		if scheme == "claim" {
			o.Configure = func(c *home.Config) { c.Pyzor.Listen = c.API } // UDP's ports are not TCP's.
		}
		c, err := cluster.Start(ctx, o)
		return network{c, scheme}, err
	}
}

func (n network) client(relay int) *client.Client { return client.New(n.API(relay), nil) }

func (n network) port() (protocol, string) {
	return pyzor{}, strings.TrimPrefix(n.API(lastRelay), "http://")
}

func (n network) processes() (server, rest []int) {
	for i := range lastRelay {
		rest = append(rest, n.PID(i))
	}
	return []int{n.PID(lastRelay)}, rest
}

func (n network) sightings(ctx context.Context) (int, error) {
	status, err := n.client(lastRelay).Status(ctx)
	return int(status.Counters["port_sightings"]), err
}

func (n network) receive(ctx context.Context, relay int, digests ...digest) error {
	observations := make([]client.Observation, len(digests))
	for i, d := range digests {
		if observations[i].Fingerprint = d.String(); n.scheme == "stamp" {
			observations[i].Evidence = n.Stamp(relay, d[:], time.Now())
		}
	}
	_, err := n.client(relay).Observe(ctx, observations, client.WaitDisk)
	return err
}

// lookup goes by the API, since a check would be a sighting.
func (n network) lookup(ctx context.Context, relay int, d digest) outcome {
	switch item, err := n.client(relay).Lookup(ctx, d.String(), ""); {
	case err != nil || item.Stale:
		return failed
	case item.Status == client.Popular:
		return flagged
	}
	return clean
}

// lie has the liars' nodes attack in every role that they hold.
func (n network) lie(liars []int, framed, buried digest) error {
	return errors.Join(
		n.Attack(trace.Line{Attack: trace.Frame, Item: framed.String(), By: liars}),
		n.Attack(trace.Line{Attack: trace.Bury, Item: buried.String(), By: liars}),
	)
}

func (n network) kill() error { return n.Kill(lastRelay) }

func (n network) Close() error { return errors.Join(n.Deaths(), n.Cluster.Close()) }
