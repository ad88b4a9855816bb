package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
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
			w.peers[holder].ObserveLate(w.now(holder), item, nil, length/2)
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

// The claim came in epoch 2, which is still open, closed or gone from the log when the holder is given it.
func TestAClaimThatWaitedForEpochsCountsUntilItsOwnWindowEnds(t *testing.T) {
	const holder, length, window = 0, 5 * time.Second, 16
	for name, epochs := range map[string]time.Duration{"open": 1, "closed": 3, "gone": 10} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 7, length, func(s *roster.Sizes) { s.Window.Seconds = window * 5 })
			item := w.claimAt(0)
			w.run(length + 3*time.Second - w.elapsed)
			w.deliver(item, 1)
			waited := epochs*length + time.Second
			w.run(waited)
			if _, err := w.peers[holder].ObserveLate(w.now(holder), item, nil, waited); err != nil {
				t.Fatal(err)
			}
			w.run(length / 10)
			w.restart(holder)
			w.run(length)
			holders := 2
			for checks := 0; holders > 0; checks++ {
				w.run(length)
				epoch := w.Genesis.EpochAt(w.wall())
				if holders = len(townHolders(w.tally(2, item, epoch))); holders == 1 || holders == 0 && checks == 0 || checks > 2*window {
					t.Fatalf("two copies came together, and epoch %d has %d holders", epoch, holders)
				}
			}
		})
	}
}

func TestAStampThatExpiredWhileItWaitedCountsInTheWindow(t *testing.T) {
	const holder, length = 0, 5 * time.Second
	for name, epochs := range map[string]time.Duration{"just expired": 2, "closed": 4, "gone": 10} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 7, length, func(s *roster.Sizes) { s.Window.Seconds = 160 })
			item, waited := w.item(evidence.Stamp, 0), epochs*length+time.Second
			stamp, anothers := w.ReportAt(item, holder, w.wall()).Evidence, w.ReportAt(item, 2, w.wall()).Evidence
			w.deliver(item, 1)
			w.run(waited)
			offer := func(stamp []byte, waited time.Duration) error {
				_, err := w.peers[holder].ObserveLate(w.now(holder), item, stamp, waited)
				return err
			}
			if offer(anothers, waited) == nil || offer(stamp, waited-2*length) == nil {
				t.Error("it took a stamp that was false, or had expired before it came")
			}
			for range 2 {
				if err := offer(stamp, waited); err != nil {
					t.Fatal(err)
				}
			}
			w.run(length / 10)
			w.restart(holder)
			w.run(3 * length)
			if holders := townHolders(w.tally(2, item, w.Genesis.EpochAt(w.wall()))); len(holders) != 2 {
				t.Errorf("the holders are %v", holders)
			}
		})
	}
}
