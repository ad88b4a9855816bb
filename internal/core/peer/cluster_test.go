package peer_test

import (
	"fmt"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

var (
	// seven peers are one committee, which is also the jury. A listing takes 4 reports in both networks.
	seven = rulestest.New(7, func(s *roster.Sizes) { s.CommitteeSize, s.Paths, s.JurySize, s.Need = 7, 4, 7, 4 })
	// thirty peers have 6 committees, two hops, a jury of 10, and so few links that messages need paths.
	thirty = rulestest.New(30, func(s *roster.Sizes) {
		s.CommitteeSize, s.Hops, s.Links, s.Paths, s.JurySize, s.Need = 5, 2, 1, 3, 10, 4
	})
)

// cluster is the simplest driver: a frame takes one tick, and a sync no time.
// The lab's simulator has the hardships.
type cluster struct {
	net    *rulestest.Network
	wall   time.Time
	nodes  []*node
	cut    []int     // these peers have no links to the rest
	lose   wire.Kind // no message of this kind arrives
	flying []flight
	// watch sees each frame that is sent.
	watch func(flight)
}

type node struct {
	*peer.Peer
	id      roster.ID
	key     *sig.PrivateKey
	log     *rulestest.Log
	rosters []*roster.Roster
	started time.Time
	dials   map[roster.ID]bool // has every peer that it lets in
	up      map[roster.ID]bool
	syncErr error
	epoch   uint64 // the highest that it has answered with
	tallies []peer.Tally
}

type flight struct {
	from roster.ID
	peer.Frame
}

func newCluster(net *rulestest.Network) *cluster {
	c := &cluster{net: net, wall: rulestest.Start, watch: func(flight) {}}
	for _, id := range net.Roster.IDs() {
		c.add(net.Key(id), []*roster.Roster{net.Roster})
	}
	return c
}

// add starts the peer with the next id.
func (c *cluster) add(key *sig.PrivateKey, rosters []*roster.Roster) {
	n := &node{id: roster.ID(len(c.nodes)), key: key, log: &rulestest.Log{}, rosters: rosters}
	c.nodes = append(c.nodes, n)
	c.start(n)
}

func (c *cluster) start(n *node) {
	n.log.Crash()
	n.started, n.dials, n.up = c.wall, nil, map[roster.ID]bool{}
	n.Peer = rulestest.Must(peer.New(peer.Config{
		Genesis: c.net.Genesis, Network: c.net.Network, Rosters: n.rosters,
		Keys: []*sig.PrivateKey{n.key}, Log: n.log, Seed: [32]byte{byte(n.id)},
	}, c.now(n)))
	c.relink()
}

func (c *cluster) now(n *node) clock.Time {
	return clock.Time{Wall: c.wall, Mono: c.wall.Sub(n.started)}
}

// relink gives a link to each pair that let each other in, if one of them dials.
func (c *cluster) relink() {
	for _, a := range c.nodes {
		for _, b := range c.nodes {
			aDials, aAdmits := a.dials[b.id]
			bDials, bAdmits := b.dials[a.id]
			apart := slices.Contains(c.cut, int(a.id)) != slices.Contains(c.cut, int(b.id))
			up := aAdmits && bAdmits && (aDials || bDials) && !apart
			if up && !a.up[b.id] {
				a.LinkUp(c.now(a), b.id)
			} else if !up && a.up[b.id] {
				a.LinkDown(c.now(a), b.id)
			}
			a.up[b.id] = up
		}
	}
	c.flying = slices.DeleteFunc(c.flying, func(f flight) bool { return !c.nodes[f.from].up[f.To] })
}

// tick returns an error if a peer's epoch has gone back.
func (c *cluster) tick() error {
	c.wall = c.wall.Add(peer.TickEvery)
	for _, f := range c.flying {
		to := c.nodes[f.To]
		_ = wire.Each(f.Bytes, func(m wire.Message) {
			if m.Kind != c.lose {
				_ = to.Receive(c.now(to), f.from, m.AppendTo(nil)) // A driver only counts malformed frames.
			}
		})
	}
	c.flying = nil
	relink := false
	for _, n := range c.nodes {
		effects := n.Tick(c.now(n))
		c.perform(n, effects)
		relink = relink || effects.Links != nil
		epoch := n.Standing().Epoch
		if epoch != 0 && epoch < n.epoch {
			return fmt.Errorf("peer %d has gone back from epoch %d to %d", n.id, n.epoch, epoch)
		}
		n.epoch = max(n.epoch, epoch)
	}
	if relink {
		c.relink()
	}
	return nil
}

func (c *cluster) perform(n *node, effects peer.Effects) {
	n.rosters, n.tallies = append(n.rosters, effects.Rosters...), append(n.tallies, effects.Tallies...)
	for _, frame := range effects.Frames {
		frame.Bytes = slices.Clone(frame.Bytes)
		c.flying = append(c.flying, flight{n.id, frame})
		c.watch(flight{n.id, frame})
	}
	if effects.Sync {
		if n.syncErr == nil {
			n.log.Sync()
		}
		n.Synced(n.syncErr)
	}
	if effects.Links != nil {
		n.dials = map[roster.ID]bool{}
		for _, neighbour := range effects.Links.Neighbours {
			n.dials[neighbour.ID] = len(neighbour.Addresses) > 0
		}
	}
}

// until ticks until something holds of each of some peers. It allows the two epochs that promise 1 does.
func (c *cluster) until(nodes []*node, holds func(*node) bool) error {
	for end := c.wall.Add(2 * rulestest.Epoch); ; {
		i := slices.IndexFunc(nodes, func(n *node) bool { return !holds(n) })
		if i < 0 {
			return nil
		}
		if c.wall.After(end) {
			return fmt.Errorf("after two epochs it does not hold of peer %d, whose standing is %+v", nodes[i].id, nodes[i].Standing())
		}
		if err := c.tick(); err != nil {
			return err
		}
	}
}

func (c *cluster) fresh(n *node) bool { return n.Standing().Stale(c.now(n)) == "" }

func lists(item evidence.Item, count int) func(*node) bool {
	return func(n *node) bool {
		e, _ := n.List().Certified(item)
		return e.Count >= count
	}
}

func (c *cluster) observe(n *node, item evidence.Item) error {
	var stamp []byte
	if item.Scheme() == evidence.Stamp {
		stamp = c.net.ReportAt(item, n.id, c.wall).Evidence
	}
	_, err := n.Observe(c.now(n), item, stamp)
	return err
}

// inject has a peer send a message of the test's making.
func (c *cluster) inject(from, to roster.ID, m wire.Message) {
	c.flying = append(c.flying, flight{from, peer.Frame{To: to, Bytes: m.AppendTo(nil)}})
}
