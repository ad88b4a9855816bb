//go:build streams

package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Each wiped member gets the item's reports back, and has no memory of its listing. In the end they are the whole jury.
func TestWipesInTurnRepeatNoListing(t *testing.T) {
	w := newTown(t, 7, 10*time.Second, withAnHour)
	item := w.item(evidence.Stamp)
	w.save(item, 0, 1, 2, 3)
	w.wantListed(item, 4, 4)
	w.runIntoEpoch(8)
	listed := false
	w.acts = func() { listed = listed || w.certifiedAt(item, w.Roster.IDs()...) > 0 }
	for _, id := range w.Roster.IDs() {
		w.wipe(id)
		w.run(3 * w.Genesis.Epoch)
	}
	if listed {
		t.Error("it is listed again, with no new copy")
	}
	w.save(item, 4)
	w.wantListed(item, 5, 5)
}
