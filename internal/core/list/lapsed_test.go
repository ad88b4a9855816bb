package list

import (
	"testing"

	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestWhatLapsesIsKeptForAsLongAsAProofIsValidOrThereIsRoom(t *testing.T) {
	const most, last = 6400, rules.MaxLate + 200
	for each, kept := range map[int]uint64{1: rules.MaxLate, 10: 600, 150: LapsedEpochs} {
		l, never := New(), rulestest.Item(0)
		l.KeepLapsed()
		l.lapsed.most = most
		for epoch := uint64(1); epoch <= last; epoch++ {
			for i := range each {
				l.Add(Entry{Item: rulestest.Item(int(epoch)*each + i), Count: 4 + i, CountedIn: epoch})
			}
			l.Expire(rules.Before(epoch, rules.Retain))
			l.Follow(epoch, true)
		}
		for epoch := last - kept; epoch <= last; epoch++ {
			item := rulestest.Item(int(epoch+1)*each - 1)
			if l.Covered(item, epoch+1) != 3+each || l.Covered(item, epoch+2) != 0 || l.Covered(never, epoch) != 0 {
				t.Fatalf("with %d entries an epoch, those of epoch %d are misremembered", each, epoch)
			}
		}
		if gone := last - kept - 100; l.Covered(never, gone) != maxCount || !l.Sure(last-kept*3/4) || each > 1 && l.Sure(last-kept) {
			t.Errorf("with %d entries an epoch, it is sure from epoch %d on, and has forgotten those before %d", each, l.lapsed.fading, l.lapsed.forgotten)
		}
	}
}
