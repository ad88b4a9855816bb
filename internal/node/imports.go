//go:build !streams

package node

import (
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// importing has nothing to do where the counting plane reads the log itself.
func (n *node) importing(cfg peer.Config, _ *roster.Chain) peer.Log { return cfg.Log }
