package node

// This file makes a driver an api.Node.

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func (d *driver) Standing() (peer.Standing, clock.Time) { return *d.standing.Load(), d.now() }

func (d *driver) List() *list.List { return d.list }

func (d *driver) Allowed(fingerprint []byte) bool { return d.allowed.List().Fingerprint(fingerprint) }

func (d *driver) Changed() <-chan struct{} { return d.changed.next() }

func (d *driver) With(use func(clock.Time, peer.Machine)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	use(d.now(), d.machine)
}

func (d *driver) AwaitDurable(ctx context.Context, mark peer.Mark) error {
	runtime.Gosched() // Or on one thread each call would begin its sync ahead of the others that are ready, and share it with none.
	for {
		d.mu.Lock()
		durable, err := d.machine.Durable()
		if now := d.now(); durable < mark && d.syncsAtOnce(now) && d.machine.StartSync(now) {
			d.syncWanted <- struct{}{}
		}
		synced := d.synced.next()
		d.mu.Unlock()
		if err != nil {
			return fmt.Errorf("%w: %v", peer.ErrDisk, err)
		}
		if durable >= mark {
			return nil
		}
		select {
		case <-synced:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// syncsAtOnce says whether a client gets a sync of its own. On a crowded machine only one does that may be sending call after call.
func (d *driver) syncsAtOnce(now clock.Time) bool {
	return !d.sharesSyncs || now.Mono < d.syncedAt+peer.TickEvery
}

func (d *driver) Syncing() time.Duration {
	if began := d.syncBegan.Load(); began != nil {
		return d.now().Mono - began.Mono
	}
	return 0
}

func (d *driver) KeepRosters() error { return d.saveRosters() }

func (d *driver) Tally(ctx context.Context, item evidence.Item, epoch uint64) (peer.Tally, error) {
	answer, refused := make(chan peer.Tally, 1), make(chan error, 1) // The tick never waits for an asker.
	go d.With(func(now clock.Time, m peer.Machine) {
		if question, err := m.AskTally(now, item, epoch); err != nil {
			refused <- err
		} else {
			d.questions[question] = answer
		}
	})
	for {
		select {
		case tally := <-answer:
			return tally, nil
		case err := <-refused:
			return peer.Tally{}, err
		case <-time.After(time.Second):
			if d.awaitsRead() { // That can last far longer than a tally may. Nobody has answered, so it is stale.
				return peer.Tally{Epoch: epoch}, nil
			}
		case <-ctx.Done():
			return peer.Tally{}, context.Cause(ctx)
		}
	}
}

func (d *driver) Links() (protocols map[roster.ID]int, followers int) {
	return d.mesh.Protocols(), d.mesh.Stats().Followers
}

func (d *driver) Counters() map[string]uint64 {
	d.mu.Lock()
	own := d.counts
	d.mu.Unlock()
	links := d.mesh.Stats()
	counters := map[string]uint64{
		"ticks":                own.ticks,
		"late_ticks":           own.lateTicks,
		"syncs":                own.syncs,
		"failed_syncs":         own.failedSyncs,
		"malformed_frames":     own.malformedFrames,
		"link_dials":           links.Dials,
		"link_handshakes":      links.Handshakes,
		"link_received_bytes":  links.BytesReceived,
		"link_sent_bytes":      links.BytesSent,
		"link_received_frames": links.FramesReceived,
		"link_sent_frames":     links.FramesSent,
	}
	for reason, n := range links.Drops {
		counters["link_drops_"+reason] = n
	}
	if d.portCounters != nil {
		maps.Copy(counters, d.portCounters())
	}
	return counters
}

// broadcast wakes all who wait for an event. It costs nothing while nobody does.
type broadcast struct {
	mu      sync.Mutex
	waiting chan struct{}
}

// next returns a channel that the next wake closes.
func (b *broadcast) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = make(chan struct{})
	}
	return b.waiting
}

func (b *broadcast) wake() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting != nil {
		close(b.waiting)
		b.waiting = nil
	}
}
