package window

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

func TestExpiredReportsStayUntilTheyAreUselessOrInTheWay(t *testing.T) {
	for name, end := range map[string]func(*town, *house){
		"a version":       func(w *town, _ *house) { w.change() },
		"a longer window": func(w *town, _ *house) { w.change(func(d *roster.Draft) { d.Window = lasting(1000) }) },
		"no late proof":   func(_ *town, h *house) { h.store.Expire(rules.MaxLate + 12) },
		"tight memory": func(w *town, h *house) {
			now := w.now(h)
			now.StoredBytes = params.TightBytes
			h.Tick(now, w.heard, true)
		},
		"a report that needs the room": func(w *town, h *house) {
			segment, _ := h.store.open(w.epoch())
			h.store.reports, segment.shares[2] = half, half
			w.file(w.net.Report(item, 2, w.epoch()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 5, 10)
			w.file(w.net.Report(item, 1, 1))
			w.passEpochs(3 * carryEpochs)
			w.restartAll()
			w.pass(5 * time.Second)
			w.needCount(item, 0)
			h := w.houses[w.net.Layout.At(0, 0)]
			if then, _ := h.Counting(item, 11); len(then) != 1 || h.store.Bytes() != 0 {
				t.Fatalf("%d reports count in their last epoch, and %d bytes are not spare", len(then), h.store.Bytes())
			}
			end(w, h)
			if w.pass(time.Second); h.store.shelf(1) != nil || h.Refused > 0 {
				t.Errorf("the expired report is kept, or %d others are refused", h.Refused)
			}
		})
	}
}
