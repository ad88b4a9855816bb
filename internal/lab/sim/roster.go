package sim

import (
	"errors"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
)

func (w *world) Address(peer int) string { return fmt.Sprintf("peer-%d.invalid:7400", peer) }

// Join starts a newcomer on a machine of its own. It has the header's limits, and a site like some founder's.
func (w *world) Join(peer int, key *sig.PrivateKey, rosters []*roster.Roster) error {
	n := &node{
		world: w, id: roster.ID(peer), disk: memfs.New(), later: rosters[1:],
		site: w.sites[w.random.IntN(len(w.sites))],
	}
	w.nodes, w.founded.Keys = append(w.nodes, n), append(w.founded.Keys, key)
	n.install(w.newHardware())
	n.limit(w.limits)
	n.keepTicking()
	return n.start()
}

// rosters returns the versions that a node starts with, and how it finds older ones. Like its keys, they outlast a wipe.
func (n *node) rosters() ([]*roster.Roster, func(uint64) *roster.Roster) {
	all := append([]*roster.Roster{n.world.founded.Roster}, n.later...)
	return all[max(0, len(all)-roster.Kept):], func(version uint64) *roster.Roster { return all[version-1] }
}

func (n *node) keep(versions ...*roster.Roster) {
	for _, r := range versions {
		if r.Version == uint64(2+len(n.later)) {
			n.later = append(slices.Clip(n.later), r)
		}
	}
}

func (n *node) AddRoster(next *roster.Roster) error {
	c, err := n.accept()
	if err != nil {
		return err
	}
	if err := c.machine.AddRoster(next); err != nil && !errors.Is(err, roster.ErrKnown) {
		return c.refuse(err)
	}
	n.keep(next)
	return nil
}
