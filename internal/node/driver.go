package node

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/follower"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/link"
)

// mesh is what the driver needs of a [link.Mesh].
type mesh interface {
	SetIdentity(roster.ID, *sig.PrivateKey)
	SetNeighbours([]link.Neighbour)
	Poll(func(link.Event))
	Send(to roster.ID, frame []byte)
	RequireProtocol(least int)
	Protocols() map[roster.ID]int
	Stats() link.Stats
}

// surroundings is all that a driver touches besides its machine.
type surroundings struct {
	genesis     *genesis.Genesis
	now         func() clock.Time
	mesh        mesh
	syncLog     func() error
	awaitsRead  func() bool          // the machine waits for a disk that gives errors
	keepRoster  func(*roster.Roster) // for each new version
	saveRosters func() error         // the part of that which a client must wait for
	keepBegun   func(*atomic.Pointer[[]byte])
	allowed     *allow.File
	busy        *atomic.Bool // is told whether the disk should be spared
	log         *slog.Logger
	absence     *absence // nil for a follower
}

// driver runs a machine on one goroutine that ticks and others that wait
// for the disk, and lends it to the API in between.
type driver struct {
	surroundings
	list       *list.List
	syncWanted chan struct{}
	// writing has all that waits for the disk. A tick must not: a long one counts as a pause, which makes the node stale.
	writing sync.WaitGroup
	// portCounters is nil unless a port for mail filters is open.
	portCounters func() map[string]uint64

	// standing is stored only under mu, so no reader can see its epoch go back.
	standing atomic.Pointer[peer.Standing]
	policy   atomic.Pointer[genesis.Policy]
	// syncBegan is nil between syncs.
	syncBegan atomic.Pointer[clock.Time]
	// begun is the last peer.Effects.Begun.
	begun   atomic.Pointer[[]byte]
	changed broadcast
	synced  broadcast

	mu        sync.Mutex
	machine   peer.Machine
	announced news
	syncedAt  time.Duration
	questions map[uint64]chan peer.Tally
	counts    counts
	load      loadRecord

	sharesSyncs bool // as in peer.Effects
}

// news is what a client that follows the list is woken for.
type news struct {
	epoch, cursor uint64
	whyStale      string
}

type counts struct{ ticks, lateTicks, syncs, failedSyncs, malformedFrames uint64 }

func newDriver(m peer.Machine, s surroundings) *driver {
	d := &driver{
		surroundings: s, machine: m, list: m.List(),
		syncWanted: make(chan struct{}, 1), questions: map[uint64]chan peer.Tally{},
	}
	d.standing.Store(&peer.Standing{})
	d.keepPolicy(d.now())
	return d
}

// run returns once ctx is done and no write is in progress.
func (d *driver) run(ctx context.Context, sleep func(time.Duration)) {
	d.writing.Go(func() {
		for {
			select {
			case <-d.syncWanted:
				d.sync()
			case <-ctx.Done():
				return
			}
		}
	})
	for ctx.Err() == nil {
		sleep(d.tick() - d.now().Mono)
	}
	d.writing.Wait() // If that were deferred, a panic would wait for ever.
}

// tick keeps the lock until its frames have left. They may hold the last copies of reports that the next sync calls saved.
func (d *driver) tick() (next time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	// One reading dates the whole tick. If the process is paused halfway, what
	// it was polling then seems older than it is, and never fresher.
	now := d.now()
	d.keepPolicy(now)
	d.mesh.Poll(func(e link.Event) { d.deliver(now, e) })
	fx := d.machine.Tick(now)
	d.perform(fx)
	d.counts.ticks++
	end := d.now()
	if end.Mono-now.Mono > peer.TickEvery+fx.Rest {
		d.counts.lateTicks++
	}
	d.publish(end)
	d.sampleLoad(end)
	if d.sharesSyncs = fx.SharesSyncs; d.busy != nil {
		d.busy.Store(fx.SharesSyncs)
	}
	return now.Mono + peer.TickEvery + fx.Rest
}

func (d *driver) perform(fx peer.Effects) {
	if rosters := fx.Rosters; len(rosters) > 0 { // No sync succeeds for a record whose version is not on disk.
		d.writing.Go(func() {
			for _, r := range rosters {
				d.keepRoster(r)
			}
		})
	}
	if proof := fx.Begun; proof != nil {
		d.begun.Store(&proof)
		d.writing.Go(func() { d.keepBegun(&d.begun) })
	}
	if fx.Links != nil {
		d.relink(fx.Links)
	}
	for _, f := range fx.Frames {
		d.mesh.Send(f.To, f.Bytes)
	}
	for _, t := range fx.Tallies {
		if asker, ok := d.questions[t.Question]; ok {
			asker <- t
			delete(d.questions, t.Question)
		}
	}
	if fx.Sync {
		d.syncWanted <- struct{}{}
	}
}

func (d *driver) deliver(now clock.Time, e link.Event) {
	switch e.Kind {
	case link.Up:
		d.machine.LinkUp(now, e.Peer)
	case link.Down:
		d.machine.LinkDown(now, e.Peer)
	case link.Frame:
		if e.Peer >= link.FirstGuest && !clearing.Carries(e.Frame) { // Of pleas too, a guest can only ask.
			e.Frame = follower.Requests(e.Frame)
		}
		if err := d.machine.Receive(now, e.Peer, e.Frame); err != nil {
			d.counts.malformedFrames++
			d.log.Debug("dropped a frame", "from", e.Peer, "error", err) // Not louder: a liar could fill the disk.
		}
	}
}

func (d *driver) relink(links *peer.Links) {
	neighbours := make([]link.Neighbour, len(links.Neighbours))
	for i, n := range links.Neighbours {
		neighbours[i] = link.Neighbour(n)
	}
	if links.Key != nil { // A follower has none.
		d.mesh.SetIdentity(links.Self, links.Key)
	}
	d.mesh.SetNeighbours(neighbours)
	d.log.Debug("linking", "self", links.Self, "peers", len(neighbours))
}

func (d *driver) sync() {
	d.syncBegan.Store(new(d.now()))
	err := d.syncLog()
	d.syncBegan.Store(nil)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.counts.syncs++
	if err != nil {
		if d.counts.failedSyncs++; d.counts.failedSyncs == 1 {
			d.log.Error("the disk failed, so this node takes no more observations and gives no more receipts; free some space and restart it", "error", err)
		}
	}
	d.machine.Synced(err)
	now := d.now()
	d.syncedAt = now.Mono
	d.publish(now)
	d.synced.wake()
}

// publish shows the machine's standing to the API. The caller holds mu.
func (d *driver) publish(now clock.Time) {
	standing := d.machine.Standing()
	if d.absence != nil && d.absence.doubts(d.machine, *d.standing.Load(), now, d.genesis.EpochAt(now.Wall)) {
		standing.Withheld = cmp.Or(standing.Withheld, "a newer roster may have been missed")
	}
	d.standing.Store(&standing)
	was, is := d.announced, news{standing.Epoch, d.list.Cursor() + d.list.AwaitedCursor(), cmp.Or(standing.Stale(now), d.list.Doubt().Why)}
	if is == was {
		return
	}
	d.announced = is
	d.changed.wake()
	switch {
	case is.whyStale != was.whyStale && is.whyStale != "":
		d.log.Warn("stale", "why", is.whyStale, "epoch", is.epoch)
	case is.whyStale == "" && (was.whyStale != "" || is.epoch != was.epoch):
		d.log.Info("current", "epoch", is.epoch, "listed", d.list.Len())
	}
}
