package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/liar"
	"tallyfold.org/tallyfold/internal/lab/play"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
)

// world is a simulated network. It is a play.Network.
type world struct {
	scheduler
	random  *rand.Rand
	weather weather
	zero    time.Duration // the trace's t=0
	record  *history.Recorder
	err     error

	founded *founding.Network
	signer  *sig.Network
	beacons *beacons
	nodes   []*node
	den     *liar.Den
}

// dawn is the wall time at which every simulation begins.
var dawn = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

func (w *world) wall() time.Time { return dawn.Add(w.now) }

// fail ends the run with its first error.
func (w *world) fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

// malformed takes a frame that its receiver refused. Between honest peers that is a bug.
func (w *world) malformed(from, to *node, err error) {
	if !from.liar && !to.liar {
		w.fail(fmt.Errorf("at t=%.1f honest peer %d refused a frame of honest peer %d: %w", w.Now().Seconds(), to.id, from.id, err))
	}
}

// reaches says whether packets get from one node to another.
func (w *world) reaches(from, to *node) bool {
	parted := from.side != to.side && from.side != 0 && to.side != 0
	return !parted && !from.mute && !to.deaf && !from.dark && !to.dark
}

func (w *world) Now() history.Time { return w.now - w.zero }

func (w *world) Node(peer int) play.Node { return w.nodes[peer] }

// Usage knows only the bytes of the frames received.
func (w *world) Usage(peer int) (history.Usage, bool) {
	return history.Usage{RxBytes: w.nodes[peer].received}, true
}

func (w *world) Fault(line trace.Line) error {
	if line.Fault == trace.Partition || line.Fault == trace.Heal {
		w.partition(line.Sides)
	}
	for _, peer := range line.Peers {
		if err := w.nodes[peer].suffer(line.Fault); err != nil {
			return err
		}
	}
	return nil
}

func (w *world) partition(sides [][]int) {
	for _, n := range w.nodes {
		n.side = 0
	}
	for i, side := range sides {
		for _, peer := range side {
			w.nodes[peer].side = i + 1
		}
	}
}

func (n *node) suffer(fault string) error {
	switch fault {
	case trace.Kill:
		n.kill()
	case trace.Pause:
		n.paused = n.process != nil
	case trace.Resume:
		n.paused = false
		n.world.after(0, n.changed.wake) // Waiting clients get their answers before its first tick.
	case trace.Restart, trace.Wipe:
		n.kill()
		n.healDisk()
		if fault == trace.Wipe {
			n.disk.Restore(memfs.New())
		}
		return n.start()
	}
	return nil
}
