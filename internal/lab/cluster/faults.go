package cluster

import (
	"errors"
	"fmt"
	"syscall"

	liars "tallyfold.org/tallyfold/internal/lab/liar/process"
)

// Kill ends node i with SIGKILL, and returns once it is gone.
func (c *Cluster) Kill(i int) error {
	return c.onNode(i, (*node).kill)
}

// Restart starts node i again, after killing it if it runs. It does not wait
// for the node to be ready.
func (c *Cluster) Restart(i int) error {
	return c.onNode(i, func(n *node) error { return n.restart(keepDisk) })
}

// Wipe is Restart with an empty disk. Keys, genesis and rosters stay.
func (c *Cluster) Wipe(i int) error {
	return c.onNode(i, func(n *node) error { return n.restart(wipeDisk) })
}

// Pause freezes node i with SIGSTOP, if it runs.
func (c *Cluster) Pause(i int) error {
	return c.onNode(i, func(n *node) error { return n.signal(syscall.SIGSTOP, liars.Pause) })
}

// Resume undoes Pause.
func (c *Cluster) Resume(i int) error {
	return c.onNode(i, func(n *node) error { return n.signal(syscall.SIGCONT, liars.Resume) })
}

// onNode does the same to a node and to its twin.
func (c *Cluster) onNode(i int, do func(*node) error) error {
	if !c.Local(i) {
		return fmt.Errorf("there is no node %d on this machine", i)
	}
	n := c.nodes[i]
	if n.twinned.Load() {
		return errors.Join(do(n), do(n.twin))
	}
	return do(n)
}
