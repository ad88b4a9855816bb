// Package cut partitions a local network from outside its nodes.
//
// Each node has a loopback address of its own, and dials from it. While two
// addresses are on different sides, nothing passes between them and neither
// learns why: no reset, no end of file, no error from a write. An address on
// no side, such as a client's, reaches all.
package cut

import "net/netip"

// Cutter imposes partitions. It is not safe for concurrent use.
type Cutter interface {
	// Cut replaces the current partition. With no sides, it heals.
	Cut(sides [][]netip.Addr) error
	// Close removes whatever the Cutter has set up.
	Close() error
}
