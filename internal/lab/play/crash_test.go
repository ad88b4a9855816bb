package play

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// savedBy is a report whose committee is the six peers from first on, and whose signers are given.
func savedBy(sender, first int, signers ...int) saved {
	s := saved{holding: holding{peer: sender}}
	for member := first; member < first+6; member++ {
		s.answer.Body.Committee = append(s.answer.Body.Committee, member)
	}
	for _, member := range signers {
		s.answer.Body.Receipts = append(s.answer.Body.Receipts, history.Receipt{Member: member})
	}
	return s
}

func TestPlanCrash(t *testing.T) {
	for _, tc := range []struct {
		name             string
		liars            []int
		wipe             bool
		reports          []saved
		senders, members []int
	}{
		{"signers go first", nil, false, []saved{savedBy(50, 0, 2, 3, 4, 5)}, []int{50}, []int{2, 3}},
		{"a sender on the committee is not of the third", nil, false, []saved{savedBy(2, 0, 2, 3, 4, 5)}, []int{2}, []int{3, 4}},
		{"liars are left running", []int{2, 3, 4}, false, []saved{savedBy(50, 0, 2, 3, 4, 5)}, []int{50}, []int{5, 0}},
		{"a wipe spares one signer", []int{2, 3, 4}, true, []saved{savedBy(50, 0, 2, 3, 4, 5)}, []int{50}, []int{0, 1}},
		{"committees apart share a crash", nil, false, []saved{savedBy(50, 0), savedBy(51, 6)}, []int{50, 51}, []int{0, 1, 6, 7}},
		{"no committee loses another's sender", nil, false, []saved{savedBy(50, 0), savedBy(5, 6)}, []int{50}, []int{0, 1}},
		{"a tenth of the network at most", nil, false, []saved{savedBy(50, 0), savedBy(51, 6), savedBy(52, 12)}, []int{50, 51}, []int{0, 1, 6, 7}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			p := &player{head: history.Header{Nodes: 60}}
			for peer := range p.head.Nodes {
				if !slices.Contains(tc.liars, peer) {
					p.team.honest = append(p.team.honest, peer)
				}
			}
			c := p.planCrash(tc.reports, tc.wipe)
			if !slices.Equal(c.senders, tc.senders) || !slices.Equal(c.members, tc.members) {
				t.Errorf("kills senders %v and members %v, want %v and %v", c.senders, c.members, tc.senders, tc.members)
			}
		})
	}
}
