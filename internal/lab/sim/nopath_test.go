package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// The network has the default sizes, and its third of liars were drawn at random. One such in 15,000 strands a holder.
// Each item has that holder and three others, which is only just enough to be listed.
func TestAHolderWithNoHonestPathIsCounted(t *testing.T) {
	t.Parallel()
	const seed = 9421
	w, err := workload.New("steady", workload.Options{Nodes: 130, Epochs: 1, Epoch: 10 * time.Second, Seed: seed, Liars: new(1.0 / 3)})
	if err != nil {
		t.Fatal(err)
	}
	hs := &hardship{header: w.Header, seed: seed}
	holders := []int{hs.strandedHolder(t)}
	for peer := 0; len(holders) < hs.header.Sizes().Need; peer++ {
		if peer != holders[0] && !hs.lies(peer) {
			holders = append(holders, peer)
		}
	}
	const items = 40
	for i := range items {
		hs.add(trace.Line{T: 2 + float64(i)/8, Deliver: fmt.Sprintf("%040x", i), To: holders})
	}
	hs.dropping()
	_, summary := hs.run(t)
	needCases(t, "popular items", summary.Checked.Listed, items)
}

// strandedHolder returns an honest peer that has a liar on every path to some committee that liars hold.
func (hs *hardship) strandedHolder(t *testing.T) int {
	w, err := newWorld(Options{Header: hs.header, Seed: hs.seed})
	if err != nil {
		t.Fatal(err)
	}
	layout := overlay.New(w.founded.Genesis.ID(), w.founded.Roster)
	lies := func(id roster.ID) bool { return w.nodes[id].liar }
	for home := range layout.Committees() {
		honest := slices.DeleteFunc(layout.Members(home), lies)
		if layout.Size(home)-len(honest) < layout.Majority(home) {
			continue
		}
		for _, holder := range slices.DeleteFunc(slices.Clone(w.founded.Roster.IDs()), lies) {
			if !hasHonestPath(layout, holder, home, lies) {
				return int(holder)
			}
		}
	}
	t.Fatal("this seed no longer strands a holder; the test needs one that does")
	return 0
}

func hasHonestPath(layout *overlay.Layout, holder roster.ID, home int, lies func(roster.ID) bool) bool {
	neighbours := layout.Neighbours(holder)
	for path := range layout.Paths() {
		member := layout.At(home, path)
		way := route.Way(nil, layout, wire.Message{}.Along(path, holder, member))
		if slices.Contains(neighbours, member) {
			way = []roster.ID{member}
		}
		if !slices.ContainsFunc(way, lies) {
			return true
		}
	}
	return false
}
