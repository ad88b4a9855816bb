package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func anHoursWindow(s *roster.Sizes) { s.Window.Seconds = 3600 }

// setApart parts some peers from the others. With none, it heals the cut.
func (w *world) setApart(ids ...roster.ID) {
	w.parted = func(a, b roster.ID) bool { return slices.Contains(ids, a) != slices.Contains(ids, b) }
	w.relink()
}

func TestMailTakenAfterAStartInALongCutCounts(t *testing.T) {
	const relay, asker = 0, 4
	for name, meanwhile := range map[string]func(*world){
		"it runs on":  func(w *world) { w.run(9 * w.Genesis.Epoch) },
		"it restarts": func(w *world) { w.run(9 * w.Genesis.Epoch); w.restart(relay); w.run(time.Second) },
		"it is down":  func(w *world) { w.kill(relay); w.run(9 * w.Genesis.Epoch); w.restart(relay) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 7, 10*time.Second, anHoursWindow)
			item := w.item(evidence.Claim)
			w.save(item, 1, 2, 3)
			w.setApart(relay)
			w.restart(relay)
			w.deliver(item, relay)
			w.run(time.Second)
			meanwhile(w)
			w.setApart()
			w.wantListed(item, asker, 4)
			w.wantHolder(asker, item, w.epoch(), relay)
		})
	}
}

func TestLateCopiesRaiseTheCountOfAListedItem(t *testing.T) {
	w := newTown(t, 12, 10*time.Second, anHoursWindow)
	item, away := w.item(evidence.Claim), []roster.ID{4, 5, 6}
	w.deliver(item, 0, 1, 2, 3)
	w.await("the listing", w.Genesis.Epoch, func() bool { return w.flagged(item, away...) })
	w.setApart(away...)
	w.deliver(item, away...)
	w.run(7 * w.Genesis.Epoch)
	w.setApart()
	w.await("a count of 7", 2*w.Genesis.Epoch, func() bool { return w.count(item) == 7 })
}

// The relay takes more in the cut than it may in any three epochs. One item in each second completes a count.
func TestAllOfALargeRelaysMailFromALongCutCounts(t *testing.T) {
	const relay, seconds, perSecond = 0, 40, 500
	w := newTown(t, 5, 4*time.Second, anHoursWindow)
	var unlisted []evidence.Item
	for range seconds {
		unlisted = append(unlisted, w.item(evidence.Claim))
		w.deliver(unlisted[len(unlisted)-1], 1, 2, 3)
	}
	w.run(2 * w.Genesis.Epoch)
	w.setApart(relay)
	for _, item := range unlisted {
		w.deliver(item, relay)
		for range perSecond {
			w.deliver(w.item(evidence.Claim), relay)
		}
		w.run(time.Second)
	}
	w.run(4 * w.Genesis.Epoch)
	w.setApart()
	if !w.within(time.Minute, func() bool {
		unlisted = slices.DeleteFunc(unlisted, func(item evidence.Item) bool { return w.count(item) == 4 })
		return len(unlisted) == 0
	}) {
		t.Errorf("%d of %d items were never listed", len(unlisted), seconds)
	}
}
