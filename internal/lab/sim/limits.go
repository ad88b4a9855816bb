package sim

import (
	"cmp"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

// hardware is the cores and the disk of one machine, which its nodes share.
type hardware struct {
	cores  resource // in nanoseconds at the speed of the price list
	disk   resource // in nanoseconds
	limits trace.Limits
}

// packetOverhead is the bytes that framing, TLS, TCP and IP add to a frame.
const packetOverhead = 78

// buildMachines puts each run of perMachine nodes on one machine, without limits.
func (w *world) buildMachines(perMachine int) {
	var shared *hardware
	for i, n := range w.nodes {
		if i%max(perMachine, 1) == 0 {
			shared = w.newHardware()
		}
		n.install(shared)
	}
}

func (w *world) newHardware() *hardware {
	return &hardware{cores: resource{clock: &w.scheduler}, disk: resource{clock: &w.scheduler}}
}

func (n *node) install(on *hardware) {
	n.hardware = on
	n.upload.clock, n.download.clock = &n.world.scheduler, &n.world.scheduler
}

// limitAll replaces the limits of every node.
func (w *world) limitAll(l trace.Limits) {
	for _, n := range w.nodes {
		n.limit(l)
	}
}

// limit replaces the limits of the node's connection, and of its whole machine.
func (n *node) limit(l trace.Limits) {
	const bytesPerMbit = 1e6 / 8
	n.world.narrow = n.world.narrow || l.MbitPerS > 0
	n.upload.limit(1, l.MbitPerS*bytesPerMbit)
	n.download.limit(1, l.MbitPerS*bytesPerMbit)

	h := n.hardware
	h.limits = l
	var coreRate, diskRate float64
	if l.Cores > 0 || l.Speed > 0 {
		coreRate = cmp.Or(l.Speed, 1) * float64(time.Second)
	}
	if l.SyncsPerS > 0 || l.DiskMiBPerS > 0 {
		diskRate = float64(time.Second)
	}
	h.cores.limit(cmp.Or(l.Cores, len(n.world.nodes)), coreRate)
	h.disk.limit(1, diskRate)
}

// starve gives each honest node, for a time, a third of the CPU that it needed until then.
// So it overloads any protocol, whatever that costs. The nodes must have no other limits.
func (w *world) starve(from, to time.Duration) {
	w.Sleep(-w.Now())
	atZero := make([]time.Duration, len(w.nodes))
	for i, n := range w.nodes {
		atZero[i] = n.cpuTime()
	}
	w.Sleep(from)
	for i, n := range w.nodes[:len(atZero)] {
		if needed := float64(n.cpuTime()-atZero[i]) / float64(from); !n.liar {
			n.limit(trace.Limits{Speed: needed / 3})
		}
	}
	w.Sleep(to - from)
	w.limitAll(trace.Limits{})
}

// syncTime returns for how long a sync of so many bytes occupies the disk.
func (h *hardware) syncTime(bytes int) time.Duration {
	var seconds float64
	if h.limits.SyncsPerS > 0 {
		seconds += 1 / h.limits.SyncsPerS
	}
	if h.limits.DiskMiBPerS > 0 {
		seconds += float64(bytes) / (h.limits.DiskMiBPerS * (1 << 20))
	}
	return time.Duration(seconds * float64(time.Second))
}

// bill adds a cost to what the process has been charged, and returns the sum as work for a core.
func (p *process) bill(cost time.Duration) (work int64) {
	cost, p.meter.charged = cost+p.meter.charged, 0
	if !p.node.hardware.cores.limited() {
		p.thread.served += cost // The time that it would have taken.
	}
	return int64(cost)
}

// cpuTime returns what all of the node's processes have used.
func (n *node) cpuTime() time.Duration {
	if n.process == nil {
		return n.earlierCPU
	}
	return n.earlierCPU + n.process.thread.served
}
