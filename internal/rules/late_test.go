package rules_test

import (
	"testing"

	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestALateEntrySaysWhenItsReportsCounted(t *testing.T) {
	plain, windowed := rulestest.New(7), rulestest.New(7, sixtyEpochs)
	for _, tc := range []struct {
		v                       *rulestest.Network
		jury, heldIn, livesFrom uint64
	}{{plain, 7, 5, 5}, {plain, 8, 6, 6}, {plain, 9, 6, 9}, {windowed, 9, 9, 9}, {windowed, 65, 65, 65}, {windowed, 70, 65, 70}} {
		proof := rulestest.Must(tc.v.ReadProof(tc.v.Message(tc.v.Proof(rulestest.Item(1), 4, 5), tc.jury)))
		e := tc.v.VerifyProofs(proof)[0].Entry()
		if e.Count != 4 || e.HeldIn() != tc.heldIn || e.CountedIn != tc.livesFrom {
			t.Errorf("with a window of %d, the jury of epoch %d lists %+v", tc.v.Reach(), tc.jury, e)
		}
		proposal := rules.Proposal{Period: tc.v.Period(tc.jury), Time: rulestest.Start, Entries: []rules.Entry{e}}
		if read := rulestest.Must(rules.ReadProposal(proposal.Period, proposal.Pack())); read.Entries[0] != e {
			t.Errorf("%+v is read as %+v", e, read.Entries[0])
		}
	}
}

// Peer 0 leaves in epoch 6. The bar allows for its key for 13 epochs.
func TestALateProofHasNoClaimOfAKeyThatLeftLongAgo(t *testing.T) {
	first := rulestest.NewDistrustful(sigtest.Backend{}, 7)
	proof := first.Proof(rulestest.ItemOf(evidence.Claim, 1), 4, 5)
	without, with := first.Next(6, swap(1, 0)), first.Next(6).Next(12)
	for jury, valid := range map[uint64]bool{15: true, 19: false, 100: false} {
		if proof.HeardIn = jury; (without.CheckProof(proof) == nil) != valid || with.CheckProof(proof) != nil {
			t.Errorf("in epoch %d: %v once it has left, and %v if it stays", jury, without.CheckProof(proof), with.CheckProof(proof))
		}
	}
}
