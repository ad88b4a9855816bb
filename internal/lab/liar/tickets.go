package liar

import (
	"cmp"
	"slices"

	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// ByTicket returns the peers in the order of their tickets for an item, lowest
// first. It takes only what is public, so any spammer can do the same.
func ByTicket(g *genesis.Genesis, r *roster.Roster, epoch uint64, beacon []byte, item evidence.Item, peers []int) []int {
	v := role.NewView(&role.Kit{Genesis: g}, epoch, beacon, overlay.New(g, g.ID(), r), nil)
	committee := v.Committee(item, 0)
	return slices.SortedStableFunc(slices.Values(peers), func(a, b int) int {
		return cmp.Compare(v.Ticket(committee, roster.ID(a)), v.Ticket(committee, roster.ID(b)))
	})
}
