package sim

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// A coreClock has the real CPU time that a peer's own code takes in the simulator. Among hundreds of peers its caches are
// as cold as on a crowded machine. Nothing in a run depends on it.
type coreClock struct {
	draws *stockDraws
	// priced is what the price list charges in its place.
	took, priced time.Duration
	frames       int // that it has sent
}

// unpriced returns by how much the price list flatters.
func (c *coreClock) unpriced() time.Duration { return c.took - c.priced }

// time leaves out draws, which are real here and have a price too.
func (c *coreClock) time(price time.Duration, do func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began, drawing := threadTime(), c.draws.took
	do()
	c.took += threadTime() - began - (c.draws.took - drawing)
	c.priced += price
}

func threadTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // It fails only on a bad argument.
	return time.Duration(used.Nano())
}

type clocked struct {
	peer.Machine
	*coreClock
}

func (c clocked) Receive(now clock.Time, from roster.ID, frame []byte) (err error) {
	c.time(times(len(frame), priceByteReceived-priceByteSent), func() { err = c.Machine.Receive(now, from, frame) })
	return err
}

func (c clocked) Tick(now clock.Time) (fx peer.Effects) {
	c.time(priceTick, func() { fx = c.Machine.Tick(now) })
	c.frames += len(fx.Frames)
	return fx
}
