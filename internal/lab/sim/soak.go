package sim

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// RunSeed simulates one seed of the soak: a random workload, with mishaps. In a quarter
// of the seeds the honest peers have slow hardware, and in an eighth they are starved for a while.
// One in eleven has roster changes: those that no test had named before there were any.
func RunSeed(ctx context.Context, seed uint64) (*history.History, error) {
	return runSeeded(ctx, drawWorkload(seed), seed)
}

// RunInitSeed is RunSeed with the settings of `tallyfold init`.
func RunInitSeed(ctx context.Context, seed uint64) (*history.History, error) {
	return runSeeded(ctx, drawWorkload(seed).LikeInit(), seed)
}

// RunInitRosterSeed is RunRosterSeed with those settings.
func RunInitRosterSeed(ctx context.Context, seed uint64) (*history.History, error) {
	return runSeeded(ctx, workload.Random(seed).WithRosters().LikeInit(), seed)
}

func drawWorkload(seed uint64) *workload.Workload {
	if seed%11 == 4 && seed > 48 {
		return workload.Random(seed).WithRosters()
	}
	return workload.Random(seed)
}

// RunRosterSeed is RunSeed with roster changes, whatever the seed.
func RunRosterSeed(ctx context.Context, seed uint64) (*history.History, error) {
	return runSeeded(ctx, workload.Random(seed).WithRosters(), seed)
}

// RunRecklessSeed is RunSeed with workload.Reckless.
func RunRecklessSeed(ctx context.Context, seed uint64) (*history.History, error) {
	return runSeeded(ctx, workload.Reckless(seed), seed)
}

func runSeeded(ctx context.Context, w *workload.Workload, seed uint64) (*history.History, error) {
	next, stop := w.Lines()
	defer stop()
	o := Options{Header: w.Header, Next: next, Seed: seed, Mishaps: true}
	switch seed % 8 {
	case 1, 5:
		slowDown(&o)
	case 3:
		planStarving(&o)
	}
	return Run(ctx, o)
}

// Soak runs count seeds from first on, one on each core, until the context
// ends. It gives each finished run to judge. When the context ends it gives stopped each seed that is
// running, at once, as one that hangs will never return. Both must be safe for concurrent use.
func Soak(ctx context.Context, first, count uint64, run func(context.Context, uint64) (*history.History, error),
	judge func(seed uint64, h *history.History, err error), stopped func(seed uint64)) {
	var taken atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := taken.Add(1) - 1; i < count; i = taken.Add(1) - 1 {
				seed, told := first+i, make(chan struct{})
				finish := context.AfterFunc(ctx, func() { stopped(seed); close(told) })
				h, err := run(ctx, seed)
				if ctx.Err() != nil || !finish() {
					<-told
					return
				}
				judge(seed, h, err)
			}
		})
	}
	workers.Wait()
}
