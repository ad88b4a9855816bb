//go:build streams

package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
)

// These scenes attack mechanisms that only the counting plane of streams has.

// A relay has the planned mail, and no receipt ever comes.
func TestAHolderThatGetsNoReceiptSendsLittleMore(t *testing.T) {
	t.Parallel()
	const relay = 0
	sent := func(receipts bool) int {
		w := newArena(t, 64, 20*time.Second)
		if !receipts {
			w.Drop(scene.Receipts, scene.For(relay))
		}
		all := w.Watch(scene.From(relay))
		w.mailSteadily(relay, w.Roster.Sizes.PlannedMail)
		w.runEpochs(4)
		return all.Bytes
	}
	if calm, unanswered := sent(true), sent(false); unanswered > calm*3/2 {
		t.Errorf("it sends %d bytes in calm, and %d with no receipts", calm, unanswered)
	}
}
