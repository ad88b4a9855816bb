// Package cut partitions a network from outside its nodes.
//
// Each node has a Source of its own, on which it listens and from which it
// dials. While two are on different sides, nothing passes between them and
// neither learns why: no reset, no end of file, no error from a write. Whatever
// is on no side, such as a client, reaches all.
package cut

import "net/netip"

// BlockPorts is how many ports a node has if it shares its address.
const BlockPorts = 16

// Source tells one node's packets from all others.
type Source struct {
	Address netip.Addr
	// FirstPort, a multiple of BlockPorts, begins its block of ports. It is 0 if the whole
	// address is the node's. The sources of one partition must be alike in that.
	FirstPort uint16
}

// Cutter imposes partitions. It is not safe for concurrent use.
type Cutter interface {
	// Cut replaces the current partition. With no sides, it heals.
	Cut(sides [][]Source) error
	// Close removes whatever the Cutter has set up.
	Close() error
}
