package ambush

import (
	"testing"
	"time"
)

// The claim came in epoch 2, and the holder is given it in epoch 3.
func TestAClaimThatWaitedCountsInItsOwnEpochsAlone(t *testing.T) {
	const holder, length = 0, 20 * time.Second
	for name, before := range map[string]func(*world){
		"a running holder":      func(*world) {},
		"one that just started": func(w *world) { w.restart(holder) },
		"one with a wrong clock": func(w *world) {
			w.peers[holder].ahead = time.Hour
			w.run(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 7, length)
			item := w.claimAt(0)
			w.run(2*length + time.Second - w.elapsed)
			before(w)
			w.peers[holder].Claim(w.now(holder), item, length/2)
			w.peers[holder].ahead = 0
			w.run(length / 2)
			if r, _ := w.peers[holder].Report(item, 3); r.Epoch != 2 {
				t.Fatalf("the claim came in epoch 2, and is dated in epoch %d", r.Epoch)
			}
			w.wantHolder(1, item, 3, holder)
			w.run(length)
			if holders := townHolders(w.tally(1, item, 4)); len(holders) > 0 {
				t.Errorf("the holders of epoch 4 are %v", holders)
			}
		})
	}
}
