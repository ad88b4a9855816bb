package roster

import (
	"cmp"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/sig"
)

// Draft is a version in the making. While its Sizes are zero, they follow from its
// number of members, its thresholds and its Window.
type Draft struct {
	Header
	Popular, Rare float64 // as for DefaultSizes
	Window        Window
	members       []Member // ascending by id
	previous      *Roster  // nil if it amends a draft
	sourcesBefore int      // what its policy needed, if that has been changed
}

// Next returns a draft of the version after r, to govern from that epoch. It has
// r's members until they are changed, and the thresholds and the window that were chosen.
func (r *Roster) Next(fromEpoch uint64) *Draft {
	d := r.Amend()
	d.Version, d.FromEpoch, d.Previous, d.Sizes = r.Version+1, fromEpoch, r.digest, Sizes{}
	d.Popular, d.Rare = r.Thresholds()
	d.Window, d.WritesOff, d.previous = r.Sizes.Window, false, r
	return d
}

// Thresholds returns those that the authorities chose for r, as for DefaultSizes: zero where they left the default.
func (r *Roster) Thresholds() (popular, rare float64) {
	t := r.Sizes.Thresholds(r.Len())
	return share(t.PopularPPM), share(t.RarePPM)
}

// Amend returns a draft to take r's place, for use before anyone has drawn for r.
func (r *Roster) Amend() *Draft {
	d := &Draft{Header: r.Header, members: r.Members()}
	d.Seed = nil
	return d
}

// From returns r, which nobody has signed, with another first epoch. Its draws still hold.
func (r *Roster) From(epoch uint64) *Roster {
	moved := *r
	moved.FromEpoch = epoch
	moved.digest = moved.hashWhole()
	return &moved
}

// Len returns the number of members.
func (d *Draft) Len() int { return len(d.members) }

// Join adds a peer, and returns its id.
func (d *Draft) Join(key sig.PublicKey, voteKey sig.VoteKey, address string) ID {
	d.members = append(d.members, Member{d.NextID, key, voteKey, address})
	d.NextID++
	return d.NextID - 1
}

// Leave removes a peer.
func (d *Draft) Leave(id ID) error {
	return d.edit(id, func(i int) { d.members = slices.Delete(d.members, i, i+1) })
}

// LeaveAll removes many peers in one pass.
func (d *Draft) LeaveAll(gone map[ID]bool) {
	d.members = slices.DeleteFunc(d.members, func(m Member) bool { return gone[m.ID] })
}

// Move gives a peer a new address.
func (d *Draft) Move(id ID, address string) error {
	return d.edit(id, func(i int) { d.members[i].Address = address })
}

// Rekey gives a peer new keys.
func (d *Draft) Rekey(id ID, key sig.PublicKey, voteKey sig.VoteKey) error {
	return d.edit(id, func(i int) { d.members[i].Key, d.members[i].VoteKey = key, voteKey })
}

func (d *Draft) edit(id ID, change func(position int)) error {
	i, ok := slices.BinarySearchFunc(d.members, id, func(m Member, id ID) int { return cmp.Compare(m.ID, id) })
	if !ok {
		return fmt.Errorf("there is no peer %d in the roster", id)
	}
	change(i)
	return nil
}

// Roster returns the draft as a roster, which the authorities have yet to seed and sign.
func (d *Draft) Roster() (*Roster, error) {
	h := d.Header
	if h.Sizes == (Sizes{}) {
		h.Sizes = DefaultSizes(d.Len(), d.Popular, d.Rare).Keeping(d.Len(), d.Popular, d.Rare)
		h.Sizes.Window = d.Window
	}
	if d.previous != nil {
		h.Former, h.Outgrown = d.previous.formerAfter(h.Sizes, d.key), d.previous.outgrownAfter(h.Sizes, d.outgrownSources())
	}
	return New(h, d.members)
}

func (d *Draft) key(id ID) (key sig.PublicKey, enrolled bool) {
	err := d.edit(id, func(i int) { key = d.members[i].Key })
	return key, err == nil
}
