package api

import (
	"testing"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// savedIn is a peer whose one report is saved, and dated in an epoch.
type savedIn struct {
	peer.Machine
	dated uint64
}

func (m savedIn) Report(_ evidence.Item, epoch uint64) (peer.Report, bool) {
	return peer.Report{State: peer.Saved, Epoch: m.dated}, m.dated <= epoch && epoch < m.dated+rules.Hold
}

func TestASightingIsSavedOnlyByAReportThatCountsInAllItsEpochs(t *testing.T) {
	for dated, want := range map[uint64]string{6: peer.Pending, 7: peer.Saved, 8: peer.Pending} {
		if got := new(server).stateOf(savedIn{dated: dated}, &sighting{epoch: 7}); got != want {
			t.Errorf("with a saved report of epoch %d, a sighting of epoch 7 is %s", dated, got)
		}
	}
}
