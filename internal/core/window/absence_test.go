package window

import (
	"fmt"
	"testing"
	"time"
)

// Peer 4 is down while a report is saved. So many of the rest lose their disks before it returns.
func TestAKeeperThatWasAwayVouchesForNothingThatItMissed(t *testing.T) {
	for wiped := 2; wiped <= 4; wiped++ {
		t.Run(fmt.Sprint(wiped), func(t *testing.T) {
			w := newTown(t, 5, 100)
			for _, h := range w.houses {
				h.store.MarkWhole()
			}
			w.passEpochs(2)
			w.stop(4)
			w.file(w.net.Report(item, 1, w.epoch()))
			w.passEpochs(3)
			w.wipe([]int{0, 1, 2, 3}[:wiped]...)
			w.start(w.houses[4], false)
			for range 2 {
				w.pass(time.Minute)
				w.needCaughtUp(true, 0, 1, 2, 3, 4)
				for _, h := range w.houses {
					if reports, _ := h.Counting(item, w.epoch()); h.HasAll(item, w.epoch()) != (len(reports) == 1) {
						t.Errorf("peer %d has %d reports, and would sign: %v", h.id, len(reports), h.HasAll(item, w.epoch()))
					}
				}
				w.restartAll()
			}
		})
	}
}
