package ambush

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

const claimIsLost = `^its tally has four holders, and it is not listed`

// replaceMachine has a holder lose its machine. Its seat gets a new key from each of some epochs, by versions that spread in another.
// A new folder then runs with the last key.
func replaceMachine(t *testing.T, spreadIn uint64, keysFrom ...uint64) {
	w := distrustful(t, 7, withAnHour)
	item := w.item(evidence.Claim)
	w.save(item, 0, 1, 2)
	w.kill(0)
	w.runIntoEpoch(spreadIn)
	version, key := w.Network, w.Key(0)
	for _, epoch := range keysFrom {
		key = sig.FromSeed([32]byte{byte(epoch)})
		version = version.Next(epoch, func(d *roster.Draft) { rulestest.Must(0, d.Rekey(0, key.Public(), w.Version.Network.VoteKey(key))) })
		w.change(version)
	}
	w.run(w.Genesis.Epoch / 4)
	w.peers[0] = newNode(0, key, slices.Clone(w.peers[1].rosters)...)
	w.restart(0)
	w.runIntoEpoch(max(spreadIn, version.Roster.FromEpoch) + 14)
	w.save(item, 3)
	w.needTally(4, item, 4)
	if !w.within(2*w.Genesis.Epoch, func() bool { return w.certifiedAt(item, 4) > 0 }) {
		t.Error("its tally has four holders, and it is not listed")
	}
}

func TestAClaimOutlastsItsHoldersMachine(t *testing.T) { replaceMachine(t, 2, 5) }

func TestAClaimOutlastsTwoNewKeysInARow(t *testing.T) {
	if !knownbug.Open(t, "O410", claimIsLost) {
		replaceMachine(t, 2, 5, 9)
	}
}

func TestAClaimOutlastsANewKeyWhoseVersionIsVeryLate(t *testing.T) {
	if !knownbug.Open(t, "O412", claimIsLost) {
		replaceMachine(t, 19, 5)
	}
}
