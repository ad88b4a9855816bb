package ambush

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Peer 6 is cut off with a version, which reaches the rest when its predecessor's juries may no longer sign. They have just listed an item.
func TestAVeryLateVersionStrandsNoMemberThatHadIt(t *testing.T) {
	const epoch = 20 * time.Second
	for late := uint64(12); late < 28; late++ {
		t.Run(fmt.Sprint(late, " epochs late"), func(t *testing.T) {
			w := newTown(t, 7, epoch, withAnHour)
			w.parted = func(a, b roster.ID) bool { return (a == 6) != (b == 6) }
			w.relink()
			w.giveVersion(w.Next(3, func(*roster.Draft) {}), 6)
			w.runInto(3+late, time.Second)
			item, other := w.item(evidence.Claim), w.item(evidence.Claim)
			w.save(item, 0, 1, 2, 3, 4)
			w.await("the listing", epoch, func() bool { return w.flagged(item, 0, 1, 2, 3, 4, 5) })
			w.parted = nil
			w.relink()
			if w.within(10*time.Second, func() bool { return w.verdicts(item, 6)["not_popular"] > 0 }) {
				t.Fatal("it denies what the others have shown")
			}
			if !w.flagged(item, 6) || w.verdicts(other, 6)["not_popular"] == 0 {
				t.Errorf("ten seconds after the heal it says %v of the item, and %v of another", w.verdicts(item, 6), w.verdicts(other, 6))
			}
		})
	}
}
