package window

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// crowd leaves some keepers' pools room for so many reports, as if a large relay had sent the rest.
func crowd(left int, houses ...*house) {
	const relay = 2
	for _, h := range houses {
		g, _ := h.store.open(1)
		h.store.charge(g, relay, half-left)
		for h.store.hasRoom(&record{epoch: 1, holder: relay}, h.holders, half-left) {
			h.store.charge(g, relay, 1)
		}
	}
}

func (w *town) mail(holder roster.ID, first, count int) (reports []evidence.Report) {
	for i := range count {
		reports = append(reports, w.net.Report(rulestest.Item(first+i), holder, w.epoch()))
	}
	return reports
}

// One relay overfills the pools, each in another order, and then others use their shares.
func TestAWipedKeeperGetsAllOfAFullWindowBack(t *testing.T) {
	const left, share = 2000, half / 24 / 20
	w := newTown(t, 24, 50)
	for _, h := range w.houses {
		h.store.MarkNew()
	}
	crowd(left, w.houses...)
	flood := w.mail(0, 0, share+left+200)
	for _, h := range w.houses {
		w.random.Shuffle(len(flood), func(i, j int) { flood[i], flood[j] = flood[j], flood[i] })
		h.fresh[w.epoch()] = slices.Clone(flood)
	}
	for i := range 8 {
		w.passEpochs(1)
		w.file(w.mail(roster.ID(3+i), len(flood), 100)...)
	}
	w.passEpochs(6)
	for _, h := range w.houses[:3] {
		had := h.store.Len()
		w.wipe(int(h.id))
		crowd(left, h)
		if w.passEpochs(2); !h.CaughtUp() || h.store.Len() != had {
			t.Fatalf("peer %d has caught up: %v, and lacks %d reports", h.id, h.CaughtUp(), had-h.store.Len())
		}
	}
	for _, r := range flood {
		w.needCount(r.Item, 1)
	}
}

func TestNewMailTakesNoRoomFromARefill(t *testing.T) {
	const left, share = partnersPool - half + 2000, half / 7 / 20
	w := townWithAReport(t, 7)
	crowd(left, w.houses...)
	kept := w.mail(0, 2, share+left)
	w.file(kept...)
	w.passEpochs(6)
	w.wipe(6)
	h := w.houses[6]
	crowd(left, h)
	for _, ask := range h.Tick(w.now(h), w.heard, true).Messages { // It learns what is due, and no more.
		pages, _ := w.houses[ask.To].Take(w.now(w.houses[ask.To]), h.id, ask)
		h.Take(w.now(h), ask.To, pages[0])
	}
	h.fresh[w.epoch()] = w.mail(1, 2, share+left)
	for h.takeStored(w.now(h)); h.lagging; {
		h.takeStored(w.now(h))
	}
	w.pass(2 * time.Minute)
	for _, r := range kept {
		if reports, _ := h.Counting(r.Item, w.net.EpochOf(r)); len(reports) != 1 {
			t.Fatalf("it counts %d reports of an item that it had kept", len(reports))
		}
	}
}

// Until it has handed over, a keeper has the reports of both its committees.
func TestAFullWindowOutlastsAVersion(t *testing.T) {
	if knownbug.Open(t, "Y81", `counts 0 reports`) {
		return
	}
	w := townWithAReport(t, 50)
	kept := w.mail(0, 2, 3*half/50/20)
	w.file(kept...)
	w.passEpochs(6)
	crowd(half-partnersPool, w.houses...)
	w.change()
	w.passEpochs(4)
	for _, r := range kept {
		w.needCount(r.Item, 1)
	}
}

// The copy with which it counts may be in another relay's backlog, and come many epochs late.
func TestAReportBeyondItsShareAwaitsThoseThatCameWithIt(t *testing.T) {
	if knownbug.Open(t, "S210", `counts 0 reports`) {
		return
	}
	w := townWithAReport(t, 7)
	crowd(0, w.houses...)
	sent := w.mail(0, 2, 2*half/7/20)
	w.file(sent...)
	w.passEpochs(6)
	for _, r := range sent {
		if reports, _ := w.houses[0].Counting(r.Item, w.net.EpochOf(r)); len(reports) != 1 {
			t.Fatalf("it counts %d reports of an item in that report's own epoch", len(reports))
		}
	}
}
