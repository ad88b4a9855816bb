package peer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/holder"
	"tallyfold.org/tallyfold/internal/count/inquiry"
	"tallyfold.org/tallyfold/internal/count/keeper"
	"tallyfold.org/tallyfold/internal/count/list"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/wire"
)

// Peer is the honest Machine.
type Peer struct {
	kit    *role.Kit
	layOut func(*genesis.Genesis, [32]byte, *roster.Roster) *overlay.Layout
	holder *holder.Holder
	keeper *keeper.Keeper
	terms  []*term // ascending by epoch
	seats  []*seat // ascending by roster version

	standing standing
	unsynced unsynced
	// dissent has, by epoch and neighbour, the beacons that name another roster version than this peer expects.
	dissent map[uint64]map[roster.ID]*wire.Beacon
	links   links
	// chores bounds the costly things that one neighbour can make this peer do.
	chores   post.Meter[roster.ID]
	effects  Effects
	damaged  bool
	received wire.Traffic
	decoder  wire.Decoder
}

var _ Machine = (*Peer)(nil)

// New starts a peer from what its log holds.
func New(cfg Config, now clock.Time) (*Peer, error) {
	chain, err := roster.NewChain(cfg.Genesis, cfg.Network, cfg.Rosters...)
	if err != nil {
		return nil, err
	}
	self, err := identify(cfg)
	if err != nil {
		return nil, err
	}
	kit := &role.Kit{
		Now: now, Self: self, Keys: cfg.Keys, Genesis: cfg.Genesis, Network: cfg.Network, Rosters: chain,
		Random: rand.New(rand.NewChaCha8(cfg.Seed)), Office: post.NewOffice(), Disk: role.NewDisk(cfg.Log),
		List: list.New(), Counters: map[string]uint64{},
	}
	p := &Peer{
		kit: kit, dissent: map[uint64]map[roster.ID]*wire.Beacon{},
		keeper: keeper.New(kit, cfg.Beacon, cfg.Shares),
		links:  links{missed: map[roster.ID]bool{}, misled: map[roster.ID]uint64{}},
		chores: post.Meter[roster.ID]{PerSecond: choresPerSecond},
	}
	if p.layOut = cfg.Layout; p.layOut == nil {
		p.layOut = overlay.New
	}
	p.holder = holder.New(kit, p.tipOff)
	if p.damaged, err = cfg.Log.Replay(p.replay); err != nil {
		return nil, fmt.Errorf("reading the log: %w", err)
	}
	if p.damaged {
		kit.LoggedSince = 0
	}
	return p, nil
}

func identify(cfg Config) (roster.ID, error) {
	for _, r := range slices.Backward(cfg.Rosters) {
		for _, key := range cfg.Keys {
			if id, ok := r.Find(key.Public()); ok {
				return id, nil
			}
		}
	}
	return 0, errors.New("none of this node's keys is on a roster that it has; ask the authorities for the version that enrols it")
}

func (p *Peer) advance(now clock.Time) {
	p.kit.Now = now
	p.kit.Office.Advance(now.Mono)
}

// Tick does all that is due, and returns what is left for the driver.
func (p *Peer) Tick(now clock.Time) Effects {
	p.advance(now)
	p.followNeighbours()
	p.relink()
	p.listen()
	if v := p.View(p.current()); v != nil {
		v.ReviewFlood()
	}
	p.holder.Tick(p.current())
	p.drain()
	if s := p.seatAt(p.keeper.Due()); s.router != nil {
		p.keeper.Share(s.router)
	}
	if b := p.keeper.Combine(); b != nil {
		p.learn(b)
	}
	for _, t := range p.terms {
		t.tick(p)
	}
	p.spot()
	p.drain()
	p.judge()

	pulse := &wire.Pulse{BeaconEpoch: p.newest(), RosterVersion: p.kit.Rosters.Latest().Version}
	p.kit.Office.Flush(pulse, func(to roster.ID, frame []byte) { p.effects.Frames = append(p.effects.Frames, Frame{to, frame}) })
	effects := p.effects
	effects.Sync, p.effects = p.kit.Disk.StartSync(now.Mono, p.kit.Crowding), Effects{}
	return effects
}

// Synced ends the sync that Effects.Sync asked for.
func (p *Peer) Synced(err error) {
	p.kit.Disk.EndSync(err)
	p.unsynced.release(p.kit)
}

// Appended returns the mark that covers all that has been observed.
func (p *Peer) Appended() Mark { return p.kit.Disk.Appended() }

// Durable returns the mark up to which the log is safe.
func (p *Peer) Durable() (Mark, error) { return p.kit.Disk.Durable() }

// List returns the popular list.
func (p *Peer) List() *list.List { return p.kit.List }

// SetSecrets replaces the peer's keys and beacon shares.
func (p *Peer) SetSecrets(keys []*sig.PrivateKey, shares []beacon.KeyShare) {
	p.kit.Keys, p.keeper.Shares, p.links.stale = keys, shares, true
}

// View returns an epoch as this peer sees it, or nil if it has no beacon for it.
func (p *Peer) View(epoch uint64) *role.View {
	if t := p.term(epoch); t != nil {
		return t.View
	}
	return nil
}

func (p *Peer) finish(r inquiry.Result) {
	t := Tally{Question: r.Nonce, Epoch: r.Epoch, Item: r.Item, Committee: r.Committee}
	t.Count, t.Majority = r.Median()
	for _, signed := range r.Tallies {
		t.Tallies = append(t.Tallies, SignedTally(signed))
	}
	for _, report := range r.Reports {
		t.Reports = append(t.Reports, HeldReport{report.Holder, report.Evidence})
	}
	p.effects.Tallies = append(p.effects.Tallies, t)
}
