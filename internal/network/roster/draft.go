package roster

import (
	"cmp"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// Draft is a version in the making.
type Draft struct {
	Header
	members []Member // ascending by id
}

// Next returns a draft of the version after r, to govern from that epoch. It has
// r's members, seed and keepers until they are changed.
func (r *Roster) Next(fromEpoch uint64) *Draft {
	d := r.Amend()
	d.Version, d.FromEpoch, d.Previous = r.Version+1, fromEpoch, r.digest
	return d
}

// Amend returns a draft to take r's place, for use before anyone has signed r.
func (r *Roster) Amend() *Draft {
	d := &Draft{Header: r.Header, members: r.Members()}
	d.Seed, d.Keepers = slices.Clone(r.Seed), slices.Clone(r.Keepers)
	return d
}

// Join adds a peer, and returns its id.
func (d *Draft) Join(key sig.PublicKey, address string) ID {
	d.members = append(d.members, Member{d.NextID, key, address})
	d.NextID++
	return d.NextID - 1
}

// Leave removes a peer. A keeper stays among Keepers, as one that never signs.
func (d *Draft) Leave(id ID) error {
	return d.edit(id, func(i int) { d.members = slices.Delete(d.members, i, i+1) })
}

// Move gives a peer a new address.
func (d *Draft) Move(id ID, address string) error {
	return d.edit(id, func(i int) { d.members[i].Address = address })
}

// Rekey gives a peer a new key.
func (d *Draft) Rekey(id ID, key sig.PublicKey) error {
	return d.edit(id, func(i int) { d.members[i].Key = key })
}

// DrawKeepers replaces the keepers with those that Seed draws from the members as
// they now are. The draft has no beacon key until their ceremony makes one.
func (d *Draft) DrawKeepers(g *genesis.Genesis) {
	ids := make([]ID, len(d.members))
	for i, m := range d.members {
		ids[i] = m.ID
	}
	d.Keepers, d.Beacon = DrawKeepers(d.Seed, ids, g.Keepers(len(ids))), beacon.Group{}
}

func (d *Draft) edit(id ID, change func(position int)) error {
	i, ok := slices.BinarySearchFunc(d.members, id, func(m Member, id ID) int { return cmp.Compare(m.ID, id) })
	if !ok {
		return fmt.Errorf("there is no peer %d in the roster", id)
	}
	change(i)
	return nil
}

// Roster returns the draft as an unsigned roster.
func (d *Draft) Roster() (*Roster, error) { return New(d.Header, d.members) }
