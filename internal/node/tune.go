package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// The protocol is one goroutine's work. A second thread would spend more
	// on looking for work than it saved the lookups that come during a tick.
	procs = 1

	// A collection costs in proportion to the live heap, and Go starts one each
	// time that has doubled: too often for a small heap, and too much memory for
	// a large one. A node instead lets a fixed amount of garbage gather.
	garbageBytes = 10 << 20
	// It lets less gather as its heap nears heapBytes, with which it is about 48 MiB in all.
	heapBytes    = 26 << 20
	minGCPercent = 25
	// A heap of bulkyBytes is mostly a large roster and list. The collector does not read those, so it can come more often.
	bulkyBytes, bulkyGCPercent = 40 << 20, 10
	// Go collects nothing below 4 MiB times this percentage.
	maxGCPercent = 300

	// hugeHeapBytes is about what the heap of a node with any mail at all grows to.
	hugeHeapBytes = 16 << 20
)

// tune fits the runtime to a small share of a machine. GOMAXPROCS and GOGC override it.
func tune(percent int) {
	if os.Getenv(ProfileEnv) == "" {
		runtime.MemProfileRate = 0
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(procs, runtime.GOMAXPROCS(0)))
	}
	switch {
	case os.Getenv("GOGC") != "":
	case percent != 0:
		debug.SetGCPercent(percent)
	default:
		paceCollector(0)
	}
}

// paceCollector sets the collector's percentage now, and again after each collection.
func paceCollector(current int) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(heap)
	live, scanned := heap[0].Value.Uint64(), heap[1].Value.Uint64()
	percent := gcPercent(live)
	if live > bulkyBytes && scanned < live/4 {
		percent = bulkyGCPercent
	}
	if percent != current {
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), paceCollector, percent)
}

// gcPercent moves in steps of five, since each change stops the world.
func gcPercent(liveBytes uint64) int {
	garbage := min(garbageBytes, heapBytes-min(heapBytes, liveBytes))
	return int(min(max(20*garbage/(liveBytes+1)*5, minGCPercent), maxGCPercent))
}
