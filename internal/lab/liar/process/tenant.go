package process

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/link"
	"tallyfold.org/tallyfold/internal/node/wal"
)

// writeEvery is how often a tenant moves its log from memory to files, which are never synced. A long epoch's would not fit.
const writeEvery = time.Second

// A tenant is a liar in a host. It has a node's folder and links, and all that neighbours wait for on those. It has no API, guests or memory of past listings.
type tenant struct {
	host *Host
	dir  string
	plug plug
	// inRound keeps a round that overtakes another from waiting behind it.
	inRound atomic.Bool

	mu   sync.Mutex
	life *life // nil while it is down
}

// A life lasts from a start to a kill.
type life struct {
	peer.Machine
	rogue *rogue
	home  *home.Home
	log   *wal.Log
	mesh  *link.Mesh
	began time.Time

	neighbours      []peer.Neighbour
	paused          bool
	rewire          bool // Some links must move between the board and the mesh.
	tickAt, writeAt time.Duration
}

func (l *life) now() clock.Time {
	now := time.Now()
	return clock.Time{Wall: now.Round(0), Mono: now.Sub(l.began)}
}

// open returns nil for a liar that has long left the roster.
func (t *tenant) open() (_ *life, err error) {
	l := &life{began: time.Now()}
	if l.home, err = home.Open(t.dir); err != nil {
		return nil, err
	}
	defer func() {
		if l.mesh == nil {
			err = errors.Join(err, l.close())
		}
	}()
	h := l.home
	if !slices.ContainsFunc(h.Rosters, func(r *roster.Roster) bool { _, has := r.Member(t.plug.id); return has }) {
		return nil, nil
	}
	if l.log, err = wal.Open(newCarelessDisk(h.DataDir()), h.Genesis.ID()); err != nil {
		return nil, err
	}
	cfg := peer.Config{
		Genesis: h.Genesis, Network: sig.NewNetworkWith(h.Genesis.ID(), t.host.signatures), Layout: t.host.layout,
		Changes: h.Changes, Begun: home.ReadBegun(h.Dir), Keys: h.Keys, Log: l.log, FirstStart: h.Unused(),
	}
	for _, r := range h.Rosters {
		cfg.Rosters = append(cfg.Rosters, t.host.layout(h.Genesis.ID(), r).Roster)
	}
	h.Rosters = nil // Or they could never be freed.
	rand.Read(cfg.Seed[:])
	core, err := peer.New(cfg, l.now())
	if err := errors.Join(err, h.MarkUsed()); err != nil {
		return nil, err
	}
	l.rogue = t.host.lair.newRogue(core, cfg)
	l.Machine = node.RelayingPleas(l.rogue, cfg, l.now())
	if l.mesh, err = link.Listen(link.Config{Address: h.Config.Listen, DialPorts: h.Config.DialPorts, Network: h.Genesis.ID()}); err != nil {
		return nil, err
	}
	return l, nil
}

func (l *life) close() (err error) {
	if l.mesh != nil {
		err = errors.Join(l.mesh.Close(), l.log.Sync())
	}
	if l.log != nil {
		err = errors.Join(err, l.log.Close())
	}
	return errors.Join(err, l.home.Close())
}

// with does nothing to a tenant that is down.
func (t *tenant) with(use func(*life)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.life != nil {
		use(t.life)
	}
}

// tick is a node's tick, if one is due before the next round.
func (t *tenant) tick(l *life) {
	now, board := l.now(), &t.host.board
	if l.paused || now.Mono+peer.TickEvery*9/10 < l.tickAt {
		return
	}
	deliver := func(e link.Event) {
		switch e.Kind {
		case link.Up:
			l.LinkUp(now, e.Peer)
		case link.Down:
			l.LinkDown(now, e.Peer)
		case link.Frame:
			_ = l.Receive(now, e.Peer, e.Frame) // A liar has nobody to complain to.
		}
	}
	for _, e := range board.poll(&t.plug) {
		deliver(e)
	}
	l.mesh.Poll(deliver)
	fx := l.Tick(now)
	l.tickAt = now.Mono + peer.TickEvery + max(fx.Rest, l.rogue.nap())
	if fx.Links != nil {
		l.mesh.SetIdentity(fx.Links.Self, fx.Links.Key)
		l.neighbours, l.rewire = slices.Clone(fx.Links.Neighbours), true
	}
	if l.rewire {
		l.rewire = false
		l.mesh.SetNeighbours(board.setNeighbours(&t.plug, l.neighbours))
	}
	board.send(&t.plug, fx.Frames)
	for _, f := range fx.Frames {
		l.mesh.Send(f.To, f.Bytes)
	}
	if err := l.keep(now, fx); err != nil {
		panic(fmt.Sprintf("liar %d cannot write; free some space: %v", t.plug.id, err)) // The run must not go on with a weaker attack.
	}
}

func (l *life) keep(now clock.Time, fx peer.Effects) (err error) {
	if fx.Sync {
		l.Synced(nil)
	}
	if len(fx.Rosters) > 0 {
		err = home.ExtendChain(l.home.Dir, l.Chain(), fx.Rosters[0].Version-1)
	}
	if fx.Begun != nil {
		err = errors.Join(err, home.WriteBegun(l.home.Dir, fx.Begun))
	}
	if now.Mono >= l.writeAt {
		l.writeAt, err = now.Mono+writeEvery, errors.Join(err, l.log.Sync())
	}
	return err
}
