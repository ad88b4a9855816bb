// Package scale simulates networks that are too large to hold whole.
//
// Roster, layout, beacons and tickets are those of the whole network, but items
// are drawn among only a slice of the committees, and only that slice's share
// of the mail is delivered. A peer is played in as much detail as its part needs:
//
//   - a node is a whole peer.Peer. The slice's members and the jurors are nodes;
//   - a reporter is the node's holder and router alone, made when it first gets mail;
//   - an extra is anyone else. It carries parcels the way that the layout says,
//     answers pulses, and has each edition after a delay that spread.go measures;
//   - a liar answers pulses, so that its lanes look healthy, and drops all else.
//
// docs/scale.md says what this leaves out, and how loads are scaled back up.
// Computing takes no simulated time.
package scale

import (
	"context"
	"fmt"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scale/lockstep"
	"tallyfold.org/tallyfold/internal/lab/scale/props"
)

// Options is what every simulation needs.
type Options struct {
	// Slice is how many committees are played; all of one panel's, if there are fewer.
	Slice int
	// Reach is the longest delay from a peer to the middle of the network.
	Reach time.Duration
	Seed  uint64
	// Progress, if set, is told of each stage of the run.
	Progress func(stage string)
}

// WideArea is a Reach that gives delays of up to 150 ms, one way.
const WideArea = 75 * time.Millisecond

// run plays the world's plan to its end.
func (w *world) run(ctx context.Context) (*Result, error) {
	w.prices = props.MeasurePrices()
	w.tell("gossiping a few editions among all %d honest peers", w.honest)
	if w.spread = measureSpread(ctx, w); ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	w.planCast()
	for w.clock.Now() <= w.end {
		w.direct()
		w.clock.Advance(func(s int, due []event) { w.shards[s].step(due) })
		for _, s := range w.shards {
			if s.err != nil {
				return nil, fmt.Errorf("at t=%v: %w", w.clock.Now()-warmUp, s.err)
			}
			w.publish(s)
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
	return w.result(), nil
}

// direct does what is due between steps, when it has the whole world to itself.
func (w *world) direct() {
	now := w.clock.Now()
	for _, do := range w.cues[now] {
		do()
	}
	delete(w.cues, now)
	if t := now - warmUp; t > 0 && t%(w.genesis.Epoch/5) == 0 {
		w.tell("t=%v: %d editions", t, len(w.editions))
	}
}

// cue has something done between steps, at a time that is not yet past.
func (w *world) cue(at time.Duration, do func()) {
	at = max(at.Round(lockstep.Step), w.clock.Now())
	w.cues[at] = append(w.cues[at], do)
}

func (w *world) tell(format string, args ...any) {
	if w.Progress != nil {
		w.Progress(fmt.Sprintf(format, args...))
	}
}
