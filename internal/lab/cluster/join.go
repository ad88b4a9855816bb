package cluster

import (
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// Address returns where a roster says that node i is, or nothing if the lab has no place for it.
func (c *Cluster) Address(i int) string {
	if i >= len(c.layout.places) {
		return ""
	}
	return c.layout.places[i].advertised.String()
}

// Join starts node i, a newcomer, with every roster version so far. One that an earlier cluster left keeps its folder.
func (c *Cluster) Join(i int, key *sig.PrivateKey, rosters []*roster.Roster) error {
	n := c.nodes[i]
	if _, err := home.ReadKeys(n.dir); err != nil {
		alone := founding.Network{Charter: c.founded.Charter, Keys: []*sig.PrivateKey{key}}
		if err := c.foundNode(i, &alone, 0); err != nil {
			return err
		}
	} else if err := home.WriteConfig(n.dir, c.config(c.options, i)); err != nil {
		return err
	}
	for _, r := range rosters[1:] {
		if err := home.WriteRoster(n.dir, r); err != nil {
			return err
		}
	}
	n.vacant.Store(false)
	return n.restart(keepDisk)
}
