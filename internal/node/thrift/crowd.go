package thrift

import "time"

// A machine counts as crowded once a node wakes crowdedAt late on average, and until that is under half as much.
// Its nodes then tick half as often, which takes a ninth off their work before their waits for a core can grow: see journal/crowded-machine.md.
const crowdedAt = 12 * time.Millisecond

type crowding struct {
	late    time.Duration
	crowded bool
}

func (c *crowding) note(late time.Duration) {
	const ticksAveraged = 16
	c.late += (min(late, 4*crowdedAt) - c.late) / ticksAveraged // One pause shows nothing.
	c.crowded = c.late > crowdedAt || c.crowded && c.late > crowdedAt/2
}

// Crowded says whether ticks have lately had to wait for a core.
func (c *crowding) Crowded() bool { return c.crowded }
