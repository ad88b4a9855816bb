package node

// This file has what the daemon takes from the roster: the policy in force.

import (
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/genesis"
)

// keepPolicy puts in force the policy of the roster version that governs the clock's epoch. The caller holds mu.
func (d *driver) keepPolicy(now clock.Time) {
	policy := peer.RosterAt(d.machine, d.genesis.EpochAt(now.Wall)).PolicyUnder(d.genesis)
	if d.policy.Swap(policy) != policy {
		d.mesh.RequireProtocol(policy.Protocol)
	}
}

func (d *driver) Policy() *genesis.Policy { return d.policy.Load() }
