package list

import (
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// Provers send, and jurors hear, a late proof only if it is above Covered. The memory is scaled down from four million entries.
func TestALateProofIsHeardHoweverMuchHasBeenListedSince(t *testing.T) {
	if knownbug.Open(t, "Y21", `is taken to have been listed`) {
		return
	}
	const each = 100
	l := New()
	l.KeepLapsed(1)
	l.lapsed.most = each * LapsedEpochs
	for epoch := uint64(1); epoch <= 2*LapsedEpochs; epoch++ {
		for i := range each {
			l.Add(Entry{Item: rulestest.Item(int(epoch)*each + i), Count: 4, CountedIn: epoch})
		}
		l.Expire(rules.Before(epoch, rules.Retain))
	}
	if l.Covered(rulestest.Item(2*each), 2) < 4 {
		t.Fatal("a lapsed item could be listed again")
	}
	if l.Covered(rulestest.Item(0), 2) > 0 {
		t.Error("an item that never was is taken to have been listed")
	}
}
