// Package process runs liars on real machines, with a den that is a folder: each as a whole node, or many in one host.
package process

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/liar"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node"
)

const (
	// stallEachTick makes a slow reader's sockets really fill: a node reads them only between ticks.
	stallEachTick = 700 * time.Millisecond
	// A neighbour keeps the connection that it has, unless that is silent for 3 s after another has come. So each
	// of two programs with one key naps for longer than that, at random times, and loses links to the other.
	twinNap, leastAwake, mostAwake = 5 * time.Second, 3 * time.Second, 10 * time.Second
)

// Run runs the node in dir as a liar, until the context ends.
func Run(ctx context.Context, dir, den string, log *slog.Logger) error {
	l, err := openLair(den)
	if err != nil {
		return err
	}
	defer l.close()
	return node.Run(ctx, dir, node.Options{Log: log, Signatures: trusting{sig.NewEd25519()}, Disk: newCarelessDisk, Wrap: func(core peer.Machine, cfg peer.Config) (peer.Machine, error) {
		return loner{l.newRogue(core.(*peer.Peer), cfg)}, nil
	}})
}

// A loner is a liar that has a process to itself.
type loner struct{ *rogue }

func (l loner) Tick(now clock.Time) peer.Effects {
	l.lair.follow()
	time.Sleep(l.nap())
	return l.rogue.Tick(now)
}

// A rogue is a liar on a real machine.
type rogue struct {
	*liar.Liar
	lair  *lair
	diary diary
	napAt time.Time
}

func (l *lair) newRogue(core *peer.Peer, cfg peer.Config) *rogue {
	return &rogue{Liar: liar.New(core, cfg, l.Den), lair: l, diary: diary{to: l.deeds}}
}

// nap returns for how long its attacks have it neglect its links now.
func (r *rogue) nap() (length time.Duration) {
	if r.Does(trace.Slow) {
		length += stallEachTick
	}
	if r.Does(trace.Twins) && time.Now().After(r.napAt) {
		if !r.napAt.IsZero() {
			length += twinNap
		}
		r.napAt = time.Now().Add(length + leastAwake + rand.N(mostAwake-leastAwake))
	}
	return length
}

func (r *rogue) Tick(now clock.Time) peer.Effects {
	r.diary.noteTick(now.Mono)
	fx := r.Liar.Tick(now)
	r.diary.noteFrames(r.lair.Den, fx.Frames)
	r.diary.tickAt = now.Mono + peer.TickEvery + fx.Rest
	if r.Does(trace.Slow) || r.Does(trace.Twins) {
		r.diary.tickAt = 0 // It is late on purpose.
	}
	return fx
}
