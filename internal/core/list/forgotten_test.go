package list

import (
	"testing"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// Provers send, and jurors hear, a late proof only if it is above Covered. The memory is scaled down from four million entries.
func TestALateProofIsHeardHoweverMuchHasBeenListedSince(t *testing.T) {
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

// The sieves are as full as after a week of the planned listings, and then as after a third more.
func TestFewNewItemsPassForListedOnesAfterABusyWeek(t *testing.T) {
	const each, tries = 100, 2000
	for epochs, most := range map[uint64]int{mostSieves * LapsedEpochs: tries / 50, rules.MaxLate: tries} {
		l := New()
		l.KeepLapsed(1)
		l.lapsed.most = each * LapsedEpochs
		for epoch := uint64(1); epoch <= epochs; epoch++ {
			for i := range each {
				l.Add(Entry{Item: rulestest.Item(tries + int(epoch)*each + i), Count: 4, CountedIn: epoch})
			}
			l.Expire(rules.Before(epoch, rules.Retain))
		}
		mistaken := func(countedIn uint64) int {
			return lo.CountBy(lo.Range(tries), func(i int) bool { return l.Covered(rulestest.Item(i), countedIn) > 0 })
		}
		oldest, recent := mistaken(2), mistaken(epochs-(mostSieves-1)*LapsedEpochs)
		if t.Logf("after %d epochs, %d and %d of %d", epochs, oldest, recent, tries); oldest > most || recent > tries/50 || len(l.lapsed.sieves) > mostSieves {
			t.Errorf("too many are taken for listed, by %d sieves", len(l.lapsed.sieves))
		}
	}
}

// An item was listed in epoch 2. The reports of its second wave, of epoch 20, come when both epochs are in one sieve.
func TestALateSecondWaveIsHeardHoweverMuchHasBeenListedSince(t *testing.T) {
	if knownbug.Open(t, "K308", `the second wave is taken to have been listed`) {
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
	if l.Covered(rulestest.Item(2*each), 20) > 0 {
		t.Error("the second wave is taken to have been listed")
	}
}
