package ambush

import (
	"testing"
	"time"
)

// Liars are on the holder's path and both its detours to each honest member of a home that they hold.
// The holder has dozens of other neighbours through which it could reach those members.
func TestAStrandedHolderIsCounted(t *testing.T) {
	w := newTown(t, 130, 20*time.Second)
	item, holder, liars, _ := w.strand()
	others := w.others(4, liars, w.Layout.Members(2), w.Layout.Members(3))
	w.bury(item, liars)
	w.save(item, holder)
	w.save(item, others[:3]...)
	w.wantListed(item, others[3], 4)
	w.wantHolder(others[3], item, 1, holder)
}

// As in seed 6360 of the soak, but with the default sizes: every member of the home lies. All other peers hold the item.
func TestAHomeOfLiarsBuriesNothing(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, liars := w.claimAt(0), w.Layout.Members(0)
	holders := w.others(48, liars)
	w.bury(item, liars)
	w.save(item, holders...)
	w.wantListed(item, holders[0], len(holders))
	w.wantHolder(holders[0], item, 1, holders[1])
}
