package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func TestARetiredSourceAddsNoHolder(t *testing.T) {
	w := newTown(t, 42, 10*time.Second, withAnHour, inSevens)
	item := w.item(evidence.Stamp)
	w.save(item, 1, 2, 3)
	w.needTally(0, item, 3)
	w.change(w.Next(3, func(d *roster.Draft) {
		d.ChangePolicy(w.Genesis).Sources = []sig.PublicKey{{}, sig.FromSeed([32]byte{1}).Public()}
	}))
	w.runInto(3, 5*time.Second)
	w.needTally(0, item, 0)
}
