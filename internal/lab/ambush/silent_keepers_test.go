package ambush

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// The first holders' reports are saved just as their home and twin are cut off, with no link seen to close.
func TestAnItemWhoseKeepersAreCutOffIsShownWithinTwoShortEpochs(t *testing.T) {
	for phase := range 10 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			w := newTown(t, 48, 10*time.Second, func(s *roster.Sizes) { s.CommitteeSize = 8 })
			item := w.claimAt(0)
			keepers := w.firstCommittees(item, 2)
			holders := w.others(5, keepers)
			w.run(time.Duration(phase) * time.Second)
			w.save(item, holders[:2]...)
			w.Drop(scene.Across(keepers...))
			w.deliver(item, holders[2:4]...)
			w.await("the listing", 2*w.Genesis.Epoch, func() bool { return w.flagged(item, holders...) })
		})
	}
}
