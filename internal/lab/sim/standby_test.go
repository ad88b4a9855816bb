package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// In a network of 36 peers all are on the jury. This one has no liars and no narrow part, and is
// larger than its jury. Half of each epoch's jury is paused while that jury sits, which stays under the 38% that promise 1 allows.
func TestPausingHalfOfAJuryDoesNotStopTheRest(t *testing.T) {
	pauseJurors(t, 500, map[string]int{"jury_size": 180}, func(j *rules.Jury) []roster.ID { return j.Jurors[j.Majority()-1:] })
}

// With the default sizes a jury has a narrow part. Both that and the whole are left one vote short.
func TestPausingHalfOfADefaultJuryDoesNotStopTheRest(t *testing.T) {
	pauseJurors(t, 600, nil, func(j *rules.Jury) []roster.ID {
		return slices.Concat(j.Jurors[j.NarrowQuorum()-1:j.NarrowRanks], j.Jurors[j.NarrowRanks+j.Majority()-j.NarrowQuorum():])
	})
}

func pauseJurors(t *testing.T, nodes int, sizes map[string]int, victims func(*rules.Jury) []roster.ID) {
	if testing.Short() {
		t.Skip("it takes over a minute")
	}
	t.Parallel()
	const firstEpoch, epochs = 2, 3 // The trace begins with epoch 2.
	w := rulestest.Must(workload.New("steady", workload.Options{Nodes: nodes, Epochs: epochs + 1, Epoch: 20 * time.Second, Seed: 1, Sizes: sizes}))
	hs := &hardship{header: w.Header}
	founded := rulestest.Must(newWorld(Options{Header: hs.header, Seed: 1})).founded
	v := &rules.Version{Genesis: founded.Genesis, Roster: founded.Roster, Layout: overlay.New(founded.Genesis.ID(), founded.Roster)}
	without := func(peers, others []int) []int {
		return slices.DeleteFunc(slices.Clone(peers), func(p int) bool { return slices.Contains(others, p) })
	}
	var ever, before []int
	for e := range epochs {
		jury := v.Juries(uint64(firstEpoch + e))[0]
		var paused []int
		for _, id := range victims(jury) {
			paused = append(paused, int(id))
		}
		t.Logf("epoch %d: %d of %d peers are paused", firstEpoch+e, len(paused), hs.header.Nodes)
		from := float64(e) * hs.header.Epoch
		hs.add(trace.Line{T: from, Fault: trace.Pause, Peers: without(paused, before)})
		if e > 0 { // A jury sits for four seconds after its epoch.
			hs.add(trace.Line{T: from + 6, Fault: trace.Resume, Peers: without(before, paused)})
		}
		ever, before = append(ever, paused...), paused
	}
	hs.add(trace.Line{T: epochs * hs.header.Epoch, Fault: trace.Resume, Peers: before})
	var holders []int
	for peer := 0; len(holders) < 20; peer++ {
		if !slices.Contains(ever, peer) {
			holders = append(holders, peer)
		}
	}
	hs.add(trace.Line{T: 8, Deliver: strings.Repeat("ab", 20), To: holders})
	h, summary := hs.run(t)
	if got := founded.Genesis.EpochAt(h.Header.Zero); got != firstEpoch {
		t.Fatalf("the trace began with epoch %d", got)
	}
	t.Logf("violations: %+v", summary.Violations)
	needCases(t, "popular items", summary.Checked.Listed, 1)
}
