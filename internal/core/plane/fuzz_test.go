package plane_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// reseeded returns two committees whose version has just begun, and a report that was saved under the last.
func reseeded(t *testing.T) (*world, evidence.Report) {
	w := newWorld(t, 6, 1, shape(3, 1))
	r := w.save(w.item(), 1)
	w.elapsed = w.Genesis.Epoch - time.Second
	w.reseed()
	return w, r
}

// FuzzHandOver gives every peer a liar's message during a hand-over, which is the only time at which a Recall is acted on.
func FuzzHandOver(f *testing.F) {
	const liar = 0
	w, r := reseeded(&testing.T{})
	f.Add(byte(wire.Recall), w.epoch(), true, plane.Items{r.Item, w.item()}.Pack())
	seen := map[wire.Kind]bool{}
	w.tamper = func(_, _ roster.ID, m wire.Message) []wire.Message {
		if !seen[m.Kind] {
			f.Add(byte(m.Kind), m.Epoch, m.Routed, m.Body)
		}
		seen[m.Kind] = true
		return []wire.Message{m}
	}
	w.tally(2, w.save(r.Item, 2).Item)
	f.Fuzz(func(t *testing.T, kind byte, epoch uint64, routed bool, body []byte) {
		w, r := reseeded(t)
		w.tamper = func(_, _ roster.ID, m wire.Message) []wire.Message { return []wire.Message{m} }
		for range 10 {
			for _, n := range w.nodes[liar+1:] {
				m := wire.Message{Kind: wire.Kind(kind), Period: w.Period(epoch), Body: body}.For(n.id)
				if routed {
					m = m.Along(w.Layout.PlaceOf(liar).Seat, liar, n.id)
				}
				n.Take(n.moment(), liar, m)
			}
			w.step()
		}
		w.kill(liar)
		w.awaitHome(r, 30*time.Second)
	})
}

// FuzzShelves starts a peer on shelves that have any statement, summary, note and marks, under good checksums.
func FuzzShelves(f *testing.F) {
	saved := func(t *testing.T) (*world, evidence.Report) {
		w := newWorld(t, 5, 1, shape(5, 1))
		r := w.save(w.item(), 0)
		w.run(2 * time.Second)
		w.nodes[0].log.Sync()
		return w, r
	}
	w, r := saved(&testing.T{})
	s, epoch := w.nodes[0].Shelves, w.epoch()
	name := plane.NameOf(r)
	f.Add(s.State(), s.Summary(epoch), slices.Concat([]byte{1, 1, 3}, name[:]), uint16(0), uint64(0))
	for record := range s.Scan(epoch, 0) {
		f.Add(s.State(), s.Summary(epoch), slices.Clone(record.Note), record.Entry.Marks, record.Entry.Version)
	}
	f.Fuzz(func(t *testing.T, state, summary, note []byte, marks uint16, version uint64) {
		w, r := saved(t)
		w.kill(0)
		s := rulestest.Must(shelf.Open(store.New(w.nodes[0].log)))
		s.Append(epoch, shelf.Entry{Report: w.ReportAt(r.Item, 1, w.wall()), Marks: marks, Version: version, Kept: marks%2 == 0})
		s.AppendNote(epoch, note)
		s.SetSummary(epoch, summary)
		s.SetState(state)
		w.nodes[0].log.Sync()
		w.tamper = func(_, _ roster.ID, m wire.Message) []wire.Message { return []wire.Message{m} }
		w.start(0, plane.Intact)
		w.run(2 * time.Second)
		w.wantWholeOrStale(0, r)
		w.wantWhole(2, w.save(w.item(), 2))
	})
}
