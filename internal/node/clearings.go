package node

// This file runs clearing beside the machine, on the same links and ticks.

import (
	"bytes"
	"math/rand/v2"

	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/pleas"
)

// withClearings is a member or a follower that also exchanges pleas, and is stale while it may lack some.
type withClearings struct {
	peer.Machine
	genesis  *genesis.Genesis
	book     *clearing.Book
	exchange *clearing.Exchange
	// save is called when the book or the keys have changed.
	save func()
	// versions are the one in force and the latest, as the book was last told. changes is the book's count, at the last save.
	versions [2]uint64
	changes  uint64
	epoch    uint64 // at the last tick
}

func newWithClearings(m peer.Machine, g *genesis.Genesis, network *sig.Network, now clock.Time) *withClearings {
	book := clearing.NewBook(clearing.NewVoices(g, m.Chain(), peer.RosterAt(m, g.EpochAt(now.Wall))), now.Wall)
	return &withClearings{Machine: m, genesis: g, book: book, exchange: clearing.NewExchange(network, book), epoch: g.EpochAt(now.Wall)}
}

func (n *node) addClearings(m peer.Machine, now clock.Time) peer.Machine {
	network := sig.NewNetwork(n.home.Genesis.ID())
	c := newWithClearings(m, n.home.Genesis, network, now)
	store := pleas.Open(n.home.Dir, network, c.book, pleader{n, c.exchange}, n.log)
	n.local.Clearings, n.local.Pleas, c.save = c.book, store, store.Changed
	c.exchange.Intact, c.exchange.Follows, c.exchange.Self = store.Intact(n.lostData), !n.role.member, n.role.id
	c.exchange.Rebooted, c.exchange.Lot = store.Rebooted(n.rebooted), rand.Uint()
	return c
}

// RelayingPleas is for a member that is driven outside a node. Its neighbours wait for its pleas, so it exchanges them, but saves none.
func RelayingPleas(m peer.Machine, cfg peer.Config, now clock.Time) peer.Machine {
	c := newWithClearings(m, cfg.Genesis, cfg.Network, now)
	c.save, c.exchange.Intact = func() {}, cfg.FirstStart
	return c
}

func (c *withClearings) LinkUp(now clock.Time, id roster.ID) {
	c.Machine.LinkUp(now, id)
	c.exchange.LinkUp(id)
}

func (c *withClearings) LinkDown(now clock.Time, id roster.ID) {
	c.Machine.LinkDown(now, id)
	c.exchange.LinkDown(id)
}

func (c *withClearings) Receive(now clock.Time, from roster.ID, frame []byte) error {
	if clearing.Carries(frame) {
		return c.exchange.Receive(now.Mono, from, bytes.Clone(frame))
	}
	return c.Machine.Receive(now, from, frame)
}

// AddRoster gives the version's signers their voices before it is acknowledged.
func (c *withClearings) AddRoster(r *roster.Roster) error {
	defer c.followRosters()
	return c.Machine.AddRoster(r)
}

func (c *withClearings) followRosters() {
	inForce := peer.RosterAt(c, c.epoch)
	if versions := [2]uint64{inForce.Version, c.Roster(0).Version}; versions != c.versions {
		c.versions = versions
		c.book.SetVoices(clearing.NewVoices(c.genesis, c.Chain(), inForce))
	}
}

func (c *withClearings) Tick(now clock.Time) peer.Effects {
	wasOutOfTouch := c.Machine.Standing().OutOfTouch(now)
	fx := c.Machine.Tick(now)
	c.epoch = c.genesis.EpochAt(now.Wall)
	c.followRosters()
	if fx.Links != nil {
		c.exchange.SetNeighbours(now.Mono, c.Status(now).Neighbours)
	}
	c.book.Advance(now.Wall)
	stale := c.Machine.Standing().Stale(now) != ""
	c.exchange.Sound = !stale && c.List().Doubt().Why == ""
	c.exchange.Tick(now.Mono, wasOutOfTouch || c.Machine.Standing().OutOfTouch(now), func(to roster.ID, frame []byte) {
		fx.Frames = append(fx.Frames, peer.Frame{To: to, Bytes: frame})
	})
	if changes := c.book.Changes(); changes != c.changes || c.book.Waits(now.Mono) {
		c.changes = changes
		c.save()
	}
	return fx
}

func (c *withClearings) Standing() peer.Standing {
	standing := c.Machine.Standing()
	if c.exchange.Behind() {
		standing.Withheld = "clearings may be missing"
	}
	return standing
}

func (c *withClearings) SetKeys(keys []*sig.PrivateKey) {
	c.Machine.SetKeys(keys)
	c.save()
}
