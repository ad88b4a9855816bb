package sim

import (
	"encoding/binary"
	"fmt"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
	"tallyfold.org/tallyfold/internal/peer"
)

// node is one peer's computer. It outlives its processes.
type node struct {
	world *world
	id    roster.ID
	liar  bool
	disk  *memfs.FS

	patient    bool          // its links outlast a short cut
	distance   time.Duration // to the middle of the network
	clockError time.Duration
	side       int  // of the partition; 0 reaches all
	deaf, mute bool // a one-way cut
	dark       bool // without power, so that not even a reset leaves it

	process  *process // nil while it is down
	starts   int
	paused   bool
	received int64

	// changed wakes its clients after each tick, and whenever else it may have an answer.
	changed signal
}

// process is one run of a node's program: what the daemon's driver is to a real node.
type process struct {
	world   *world
	node    *node
	machine peer.Machine
	log     *wal.Log
	started time.Duration
	number  int // tells its cursors from an earlier process's
	links

	syncing bool
	syncAt  time.Duration
	tallies map[uint64]*peer.Tally // by question; nil until answered
}

func (p *process) now() clock.Time {
	return clock.Time{Wall: p.world.wall().Add(p.node.clockError), Mono: p.world.now - p.started}
}

func (n *node) start() error {
	w := n.world
	log, err := wal.Open(n.disk)
	if err != nil {
		return fmt.Errorf("starting peer %d: %w", n.id, err)
	}
	config := peer.Config{
		Genesis: w.founded.Genesis, Network: w.signer, Beacon: w.beacons, Rosters: []*roster.Roster{w.founded.Roster},
		Keys: []*sig.PrivateKey{w.founded.Keys[n.id]}, Shares: w.founded.Shares(n.id), Log: log,
	}
	for i := 0; i < len(config.Seed); i += 8 {
		binary.BigEndian.PutUint64(config.Seed[i:], w.random.Uint64())
	}
	machine, err := w.newMachine(n, config, clock.Time{Wall: w.wall().Add(n.clockError)})
	if err != nil {
		return fmt.Errorf("starting peer %d: %w", n.id, err)
	}
	n.starts++
	n.dark = false
	n.process = &process{
		world: w, node: n, machine: machine, log: log, started: w.now, number: n.starts,
		links:   links{toward: make([]linkState, len(w.nodes))},
		tallies: map[uint64]*peer.Tally{},
	}
	return nil
}

// kill ends the process. Half the time that is by a power cut, which loses or
// tears what was not synced, and tells the neighbours nothing.
func (n *node) kill() {
	p, w := n.process, n.world
	if p == nil {
		return
	}
	n.process, n.paused, n.dark = nil, false, w.chance(0.5)
	if p.syncing && w.chance(0.5) {
		n.disk.FailSyncs(memfs.Lost)
		_ = p.log.Sync() // It has written, and will never learn how the sync ended.
	}
	n.disk.FailSyncs(memfs.None)
	if n.dark {
		n.disk.Crash(w.random)
	}
	for _, l := range p.toward {
		if l.newest != nil {
			l.newest.close()
		}
	}
	p.links = links{}
}

// run ticks for good, a little unevenly, whether or not the node has a process.
func (n *node) run() {
	w := n.world
	if !w.stopped {
		w.after(peer.TickEvery+w.between(-time.Millisecond, time.Millisecond), n.run)
		if n.process != nil && !n.paused {
			n.process.tick()
		}
	}
	n.changed.wake()
}

func (p *process) tick() {
	p.finishSync()
	now := p.now()
	p.poll(now)
	fx := p.machine.Tick(now)
	if fx.Links != nil {
		p.setNeighbours(fx.Links.Neighbours)
	}
	for _, f := range fx.Frames {
		p.send(f)
	}
	for _, t := range fx.Tallies {
		if _, asked := p.tallies[t.Question]; asked {
			p.tallies[t.Question] = &t
		}
	}
	if fx.Sync {
		p.beginSync()
	}
}

// beginSync syncs at the end of the disk's delay, so that a kill meanwhile loses the data.
func (p *process) beginSync() {
	w := p.world
	delay := w.syncDelay()
	p.syncing, p.syncAt = true, w.now+delay
	w.after(delay, func() {
		if p.node.process == p && !p.node.paused && !w.stopped {
			p.finishSync()
			p.node.changed.wake()
		}
	})
}

func (p *process) finishSync() {
	if p.syncing && p.world.now >= p.syncAt {
		p.syncing = false
		p.machine.Synced(p.log.Sync())
	}
}
