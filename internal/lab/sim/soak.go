package sim

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// The seeds below FirstPatientSeed come again from there with links that outlast a short cut, and from FirstMixedSeed with some that do.
const FirstPatientSeed, FirstMixedSeed = 3_000_000_000, 2 * 3_000_000_000

// All those seeds come again from FirstSlowSeed, with slow cores, disks and links at the honest
// peers; and from FirstStarvedSeed, with a time in which those peers have too little CPU.
const FirstSlowSeed, FirstStarvedSeed = 10_000_000_000, 2 * 10_000_000_000

// RunSeed simulates one seed of the soak: a random workload, with mishaps.
func RunSeed(ctx context.Context, seed uint64) (*history.History, error) {
	slow, starved := seed >= FirstSlowSeed, seed >= FirstStarvedSeed
	seed %= FirstSlowSeed
	patient := 0.0
	if seed >= FirstMixedSeed {
		patient = 0.6 + float64(seed%4)/10
	} else if seed >= FirstPatientSeed {
		patient = 1
	}
	seed %= FirstPatientSeed
	w := workload.Random(seed)
	next, stop := w.Lines()
	defer stop()
	o := Options{Header: w.Header, Next: next, Seed: seed, Mishaps: true, Patient: patient}
	if starved {
		planStarving(&o)
	} else if slow {
		slowDown(&o)
	}
	return Run(ctx, o)
}

// Soak runs count seeds from first on, one on each core, until the context
// ends. It gives each finished run to judge, which must be safe for concurrent use.
func Soak(ctx context.Context, first, count uint64, judge func(seed uint64, h *history.History, err error)) {
	var taken atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := taken.Add(1) - 1; i < count; i = taken.Add(1) - 1 {
				h, err := RunSeed(ctx, first+i)
				if ctx.Err() != nil {
					return
				}
				judge(first+i, h, err)
			}
		})
	}
	workers.Wait()
}
