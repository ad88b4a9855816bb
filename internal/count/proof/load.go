package proof

import (
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// Load counts how often each peer has been a holder lately, to say whose proofs
// go first when there is not room for all. Liars can prove any number of claims,
// but only with their own names; a real campaign's holders are mostly quiet.
type Load map[roster.ID]int

// Add counts some holders.
func (l Load) Add(holders ...roster.ID) {
	for _, h := range holders {
		l[h]++
	}
}

// Weight returns the load of the median holder. The lightest proof goes first.
func (l Load) Weight(holders []roster.ID) int {
	if len(holders) == 0 {
		return 0
	}
	loads := make([]int, len(holders))
	for i, h := range holders {
		loads[i] = l[h]
	}
	slices.Sort(loads)
	return loads[(len(loads)-1)/2]
}
