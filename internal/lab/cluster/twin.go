package cluster

import (
	"errors"
	"net/netip"
	"os"

	liars "tallyfold.org/tallyfold/internal/lab/liar/process"
	"tallyfold.org/tallyfold/internal/node/home"
)

// twinDir returns the folder of the second program that runs liar i's key.
func (c *Cluster) twinDir(i int) string { return home.NodeDir(c.dir, i) + "-twin" }

// twin gives a twin its node's address and ports to dial from, so that partitions cut both,
// and others to listen on. Nobody dials it: it has to take its links from the first program.
func (p place) twin() home.Config {
	return home.Config{
		Listen:    netip.AddrPortFrom(p.listen.Addr(), 0).String(),
		DialPorts: p.dialPorts(),
		API:       netip.AddrPortFrom(p.api.Addr(), p.api.Port()+twinAPIOffset).String(),
	}
}

// twinAPIOffset is past the ports that a node has beside its API.
const twinAPIOffset = 2

// startTwin runs a liar's key in a second process with an empty disk, unless one does already.
func (c *Cluster) startTwin(n *node) error {
	if n.twinned.Swap(true) {
		return nil
	}
	err := errors.Join(
		os.RemoveAll(n.twin.dir), // A resumed run has left one.
		home.FoundNode(n.twin.dir, c.founded, n.number, c.layout.places[n.number].twin()),
	)
	if err == nil && n.host != nil {
		err = n.host.Do(n.number, liars.Wire)
	}
	if err != nil {
		return err
	}
	return n.twin.restart(keepDisk)
}

// programs visits every node and host of liars of this machine, and every twin whether or not it has been started.
func (c *Cluster) programs(yield func(*node) bool) {
	for _, h := range c.liarHosts {
		if !yield(h.program) {
			return
		}
	}
	for n := range c.localNodes {
		if !yield(n) || n.twin != nil && !yield(n.twin) {
			return
		}
	}
}
