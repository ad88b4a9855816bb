//go:build streams

package node

import (
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/importer"
)

// windowInMemory is false, since the heap has only an index of the shelves, which costs a collection nothing.
const windowInMemory = false

// importing returns the log, with an earlier release's reports moved to shelves as it is replayed.
// Those syncs leave the mark alone, so that a start which is killed finds the same again.
func (n *node) importing(cfg peer.Config, chain *roster.Chain) peer.Log {
	return &importer.Log{
		Log: cfg.Log, Sync: n.peerLog.Log.Sync, Genesis: cfg.Genesis, Network: cfg.Network, Rosters: chain, Keys: cfg.Keys,
		Done: func(reports, receipts int) {
			n.log.Info("the log of an earlier release is now on shelves", "reports", reports, "receipts", receipts)
		},
	}
}
