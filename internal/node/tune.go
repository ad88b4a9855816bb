package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"tallyfold.org/tallyfold/internal/node/hugepage"
)

const (
	// The protocol is one goroutine's work. A second thread would spend more
	// on looking for work than it saved the lookups that come during a tick.
	procs = 1

	// A collection costs in proportion to the live heap, and Go starts one each
	// time that has doubled: too often for a small heap, and too much memory for
	// a large one. A node instead lets a fixed amount of garbage gather.
	garbageBytes = 10 << 20
	minGCPercent = 40
	// Go collects nothing below 4 MiB times this percentage.
	maxGCPercent = 300
)

// tune fits the runtime to a small share of a machine. GOMAXPROCS and GOGC override it.
func tune() {
	if os.Getenv(ProfileEnv) == "" {
		runtime.MemProfileRate = 0
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(procs, runtime.GOMAXPROCS(0)))
	}
	if os.Getenv("GOGC") == "" {
		afterEachCollection(collectorPacer())
	}
	afterEachCollection(hugepage.New().Gather)
}

// afterEachCollection calls do now, and again whenever the garbage has been collected.
func afterEachCollection(do func()) {
	do()
	runtime.AddCleanup(new(*byte), afterEachCollection, do)
}

// collectorPacer returns what fits the collector's percentage to the live heap.
func collectorPacer() func() {
	live, current := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, 0
	return func() {
		metrics.Read(live)
		if percent := gcPercent(live[0].Value.Uint64()); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}

// gcPercent moves in steps of ten, since each change stops the world.
func gcPercent(liveBytes uint64) int {
	return int(min(max(10*garbageBytes/(liveBytes+1)*10, minGCPercent), maxGCPercent))
}
