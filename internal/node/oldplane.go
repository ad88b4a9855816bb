//go:build !streams

package node

import (
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// windowInMemory says that a counting window's reports are on the heap.
const windowInMemory = true

// importing has nothing to do where the counting plane reads the log itself.
func (n *node) importing(cfg peer.Config, _ *roster.Chain) peer.Log { return cfg.Log }
