package cluster

// This file keeps the lab off the nodes' cores on a crowded machine.
//
// Linux shares threads out by their weights, and one of the lab's has the weight of 87 nodes. So it empties the lab's
// cores, and piles their nodes on others. Some then wait for over a second while cores are idle: see journal/a-full-machine.md.

import (
	"os"

	"github.com/samber/lo"
	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/lab/cores"
)

const (
	// A machine is crowded from so many nodes to a core.
	crowdedNodes = 16
	// The lab gets one core in so many, which is twice what it uses.
	coresPerLabCore = 10
)

// divide gives the lab no cores of its own unless the machine is crowded, and has enough.
func divide(all unix.CPUSet, nodes int) (lab, rest unix.CPUSet) {
	rest = all
	for cpu := 0; nodes >= crowdedNodes*all.Count() && lab.Count() < all.Count()/coresPerLabCore; cpu++ {
		if all.IsSet(cpu) {
			lab.Set(cpu)
			rest.Clear(cpu)
		}
	}
	return lab, rest
}

// SetApart confines this process to a few cores, and the nodes to the others, until undo is called. Hosts of liars keep every core.
func (c *Cluster) SetApart() (undo func()) {
	var all unix.CPUSet
	_ = unix.SchedGetaffinity(0, &all) // With none, nothing is set apart.
	running := lo.Compact(lo.Map(lo.Compact(c.nodes), func(n *node, _ int) int { return n.pid() }))
	hosted := lo.CountBy(c.nodes, func(n *node) bool { return n != nil && n.host != nil })
	lab, rest := divide(all, len(running)+hosted)
	if lab.Count() == 0 {
		return func() {}
	}
	cores.Pin(rest, running...)
	cores.Pin(lab, os.Getpid())
	parentThread() <- func() { _ = unix.SchedSetaffinity(0, &rest) } // Nodes that start later inherit that.
	return func() { cores.Pin(all, os.Getpid()) }
}
