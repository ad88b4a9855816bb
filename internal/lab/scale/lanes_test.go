package scale

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// A committee and its panel's desk are the same all epoch, and at 400,000 peers
// one such pair in a hundred has only one or two honest lanes between them.
func TestOneHonestLaneToAPanelIsEnough(t *testing.T) {
	if testing.Short() {
		return
	}
	const peers, items, holders = 15_000, 30, 2000
	w, err := newWorld(trace.Header{Nodes: peers, Epoch: 60, Epochs: 1, Popular: 0.1333, Rare: 0.05}, Options{Slice: 3, Reach: WideArea, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	// Liars take all lanes but the first, each at another hop, so that both ends keep a majority.
	for lane := 1; lane < w.layout.Lanes(); lane++ {
		for _, c := range w.slice {
			way := w.way(c, w.panel(1).Desk(), lane)
			if id := way[lane%len(way)]; !w.peers[id].liar {
				w.peers[id].liar = true
				w.honest--
			}
		}
	}
	for range items {
		w.cue(w.startOf(1)+time.Second, func() { w.burst(w.follow(makeUp(w.random), Popular), w.pickHonest(holders)) })
	}
	w.end = w.startOf(2)
	r, err := w.run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	o := r.Outcomes[Popular]
	if o.Due != items || slices.Max(o.Flags) > 30 {
		t.Errorf("%d of %d items fell due, and took %v s to flag", o.Due, items, o.Flags)
	}
}

// way returns the peers on a lane, with both its ends.
func (w *world) way(from, to, lane int) []roster.ID {
	way := []roster.ID{w.layout.At(from, lane)}
	for from != to {
		from = w.layout.Toward(from, to)
		way = append(way, w.layout.At(from, lane))
	}
	return way
}
