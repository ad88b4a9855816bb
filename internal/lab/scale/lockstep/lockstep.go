// Package lockstep is a simulated clock for more peers than one core can drive.
//
// Peers are split among shards, which all take each step at once. What one
// posts to another arrives in a later step, so shards need no locks, and the
// order of events does not depend on the number of cores.
package lockstep

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Step is half a peer's tick, so that neighbours do not all tick together.
	Step = 50 * time.Millisecond
	// Shards is how many there are.
	Shards = 32
)

// Clock carries events of type E between shards.
type Clock[E any] struct {
	step int
	due  [Shards][][]E // by step
	// posted is by the parity of the step, then sender, then receiver.
	posted [2][Shards][Shards][]dated[E]
}

type dated[E any] struct {
	step  int
	event E
}

// New returns a clock that drops whatever is due after the end.
func New[E any](end time.Duration) *Clock[E] {
	c := new(Clock[E])
	for s := range c.due {
		c.due[s] = make([][]E, end/Step+1)
	}
	return c
}

// Now returns the time of the step that is being taken, or is next.
func (c *Clock[E]) Now() time.Duration { return time.Duration(c.step) * Step }

// Post sends an event, for the first later step that is not before a time. Between steps any shard can be the sender.
func (c *Clock[E]) Post(from, to int, at time.Duration, event E) {
	box := &c.posted[c.step%2][from][to]
	*box = append(*box, dated[E]{max(c.step+1, int((at+Step-1)/Step)), event})
}

// Advance takes a step. Each shard's work stays on one thread, so that it can read that thread's CPU time.
func (c *Clock[E]) Advance(work func(shard int, due []E)) {
	var taken atomic.Int32
	var workers sync.WaitGroup
	for range min(Shards, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for s := int(taken.Add(1)) - 1; s < Shards; s = int(taken.Add(1)) - 1 {
				work(s, c.collect(s))
			}
		})
	}
	workers.Wait()
	c.step++
}

func (c *Clock[E]) collect(shard int) (now []E) {
	due := c.due[shard]
	for from := range Shards {
		box := &c.posted[(c.step+1)%2][from][shard]
		for _, d := range *box {
			if d.step < len(due) {
				due[d.step] = append(due[d.step], d.event)
			}
		}
		clear(*box)
		*box = (*box)[:0]
	}
	now, due[c.step] = due[c.step], nil
	return now
}
