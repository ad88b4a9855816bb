//go:build !linux

package hugepage

// A Gatherer does nothing on this system.
type Gatherer struct{}

// New returns a Gatherer.
func New() *Gatherer { return nil }

// Gather does nothing.
func (*Gatherer) Gather() {}
