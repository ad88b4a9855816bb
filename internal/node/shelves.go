package node

// This file readies the disk for the shelves on which a member keeps reports.

import (
	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/importer"
)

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

// shelfBudget returns how much disk the shelves may take.
func (n *node) shelfBudget() (int64, error) {
	free, err := disk.FreeBytes(home.DataDir(n.home.Dir))
	lengths, _, _, _ := n.peerLog.OpenFiles() // Its error says only that the log has yet to be replayed.
	return budgetOf(int64(free) + lo.Sum(lo.Values(lengths))), err
}

// budgetOf leaves half of the room to the mail server's own queue. A disk that is full only for a while must not leave a node with no budget.
func budgetOf(roomBytes int64) int64 {
	const leastBytes = 1 << 30
	return min(max(leastBytes, roomBytes/2), plane.DefaultBudget)
}
