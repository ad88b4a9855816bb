package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Without --reckless, the soak keeps away from two kinds of network in which a third of liars win by luck. `init` refuses their sizes.

// These seeds broke promise 1 when the soak gave each peer 20 links, whatever the share of liars.
func TestSeedsWithTooFewLinks(t *testing.T) {
	if testing.Short() {
		t.Skip("the seeds take about a minute")
	}
	t.Parallel()
	for _, seed := range []uint64{20039, 20896, 21325, 21747, 22845, 23017, 24573, 25668, 27776, 28025, 28445} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h, err := RunRecklessSeed(t.Context(), seed)
			needNoViolation(t, h, err)
		})
	}
}

// So did this one, in which liars are most of the neighbours of two honest peers.
func TestTheSeedWithTwoSurroundedPeers(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes long under the race detector")
	}
	t.Parallel()
	if knownbug.Open(t, "N51", surrounded, casesCounted) {
		return
	}
	h, err := RunRecklessSeed(t.Context(), 21368)
	needNoViolation(t, h, err)
}

const surrounded = `(` + onlyLate + `|^\{listed ).* 0 lacked it \[\] and \d were stale or silent`

// These are the first five seeds with two juries. Liars hold no jury in them.
func TestSeedsWithTwoJuriesAndAThirdOfLiars(t *testing.T) {
	if testing.Short() {
		t.Skip("the seeds take about a minute")
	}
	t.Parallel()
	for seed, found := uint64(1), 0; found < 5; seed++ {
		w := workload.Reckless(seed)
		if w.Header.CustomSizes["juries"] != 2 {
			continue
		}
		found++
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h, err := runSeeded(t.Context(), w, seed)
			needNoViolation(t, h, err)
		})
	}
}

// With 20 links, liars can be most of the neighbours of two honest peers in 34. Promise 4 has those say stale when the liars fall silent.
func TestLiarsWhoSurroundAFewOfASparseNetworkHoldNothingBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes long under the race detector")
	}
	t.Parallel()
	if knownbug.Open(t, "N51", surrounded, casesCounted) {
		return
	}
	const peers = 48
	hs := newHardship(t, "steady", workload.Options{Nodes: peers, Epochs: 1, Rate: 0.2, Sizes: map[string]int{"committee_size": 9, "links": 20, "hops": 2, "paths": 9}})
	w, err := newWorld(Options{Header: hs.header, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	layout := w.layout(w.founded.Genesis.ID(), w.founded.Roster)
	victims := layout.Members(0)[:2]
	for _, victim := range victims {
		neighbours := layout.Neighbours(victim)
		most := len(neighbours)/2 + 1
		neighbours = slices.DeleteFunc(slices.Clone(neighbours), func(id roster.ID) bool { return slices.Contains(victims, id) })
		// The same liars serve for both, as far as they can.
		shared := func(id roster.ID) bool {
			return slices.Contains(layout.Neighbours(victims[0]), id) && slices.Contains(layout.Neighbours(victims[1]), id)
		}
		for _, id := range slices.Concat(slices.DeleteFunc(slices.Clone(neighbours), func(id roster.ID) bool { return !shared(id) }), slices.DeleteFunc(neighbours, shared))[:most] {
			if !hs.lies(int(id)) {
				hs.header.Liars = append(hs.header.Liars, int(id))
			}
		}
	}
	if slices.Sort(hs.header.Liars); 3*len(hs.header.Liars) > peers {
		t.Fatalf("setting up: %v are over a third", hs.header.Liars)
	}
	hs.add(trace.Line{Attack: trace.Silent, By: hs.header.Liars})
	campaigns := hs.campaigns(rand.New(rand.NewPCG(1, 1)))
	_, summary := hs.run(t)
	needCases(t, "items that fell due", summary.Checked.Listed, campaigns)
}

// In epoch 3 liars have 11 of a jury's 18 seats.
func TestLiarsWhoHoldASmallJuryListNothingFalse(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes long under the race detector")
	}
	t.Parallel()
	if knownbug.Open(t, "N33", `\{Listed:0 Count:0 NotListed:\d+ Saved:0 Once:0 Epoch:0 Stale:0\}.*H \+ B = 0`) {
		return
	}
	const seed = 370
	w := workload.Reckless(seed)
	w.Header.CustomSizes["links"] = roster.SafeLinks(w.Header.Nodes)
	h, err := runSeeded(t.Context(), w, seed)
	needNoViolation(t, h, err)
}
