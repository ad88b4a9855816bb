package prover

import (
	"testing"

	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/network/roster"
)

func TestAProofLeadsWithAFreshReport(t *testing.T) {
	old := func(id, source uint8) member.Holder {
		return member.Holder{ID: roster.ID(id), Source: source, Old: true}
	}
	// Peer 3 could give the second source, but only by giving up the one fresh report.
	fresh := member.Holder{ID: 3, Others: []member.Holder{old(3, 1)}}
	if leadWith(0, []member.Holder{old(1, 0), old(2, 1)}) || leadWith(2, []member.Holder{old(1, 0), old(2, 0), fresh}) {
		t.Error("old reports alone make a proof")
	}
	holders := []member.Holder{old(1, 0), old(2, 0), fresh, old(4, 1)}
	if !leadWith(2, holders) || holders[0].Old || holders[1].ID != 4 || holders[2].ID != 1 {
		t.Errorf("the order is %+v", holders)
	}
}

// Each of the first holders has the only stamp of some source, and that stamp is old.
func TestAHolderWhoseOldStampIsNeededLeavesTheLeadToAnother(t *testing.T) {
	for sources := 2; sources <= 4; sources++ {
		holders := make([]member.Holder, 7)
		for i := range holders {
			if holders[i].ID = roster.ID(i); i < sources-1 {
				holders[i].Others = []member.Holder{{ID: roster.ID(i), Source: uint8(1 + i), Old: true}}
			}
		}
		found, given := leadWith(sources, holders), map[uint8]bool{}
		for _, h := range holders[:sources] {
			given[h.Source] = true
		}
		if !found || holders[0].Old || len(given) != sources {
			t.Errorf("for %d sources the order is %+v", sources, holders)
		}
	}
}
