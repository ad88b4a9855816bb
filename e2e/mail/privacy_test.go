//go:build mail

package mail

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/knownbug"
)

func TestAMemberThatGuessesAMessageDoesNotLearnWhoHadIt(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "U13", `learns that relay 3 had it`, shownLogs) {
		return
	}
	const holder = 3
	n, guess := start(t, "claim"), keysOf(t, letter("choir.example", 0, news), "")[0]
	eventually(t, func() error {
		saved, err := n.client(holder).Observe(t.Context(), []client.Observation{{Fingerprint: guess}}, client.WaitSaved)
		if err != nil {
			return err
		}
		tally, err := n.client(0).Tally(t.Context(), guess, "claim", saved.Epoch)
		if slices.Contains(tally.Holders, holder) {
			t.Errorf("another member learns that relay %d had it", holder)
		}
		return err
	})
}
