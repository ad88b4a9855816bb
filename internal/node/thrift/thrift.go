// Package thrift fits Go's runtime to a node, which mostly works for a millisecond and then sleeps.
// It changes only what the process costs. GOMAXPROCS, GOGC and GOMEMLIMIT override it.
// journal/thrift.md and daemons-share.md have what each part gains.
package thrift

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"

	"tallyfold.org/tallyfold/internal/chime"
)

const (
	// memoryBytes has the collector keep a node that liars have filled within a machine of 2 GiB.
	memoryBytes = 1600 << 20
	// leastGarbageBytes may gather between collections. A small heap would otherwise be collected several times a second.
	leastGarbageBytes = 12 << 20
	// A flooded node makes that in under a second. So it may have what gathers in collectEvery, while its heap stays within roomyBytes.
	collectEvery = 4 * time.Second
	// hugeBytes is about the heap of a node among 1,000.
	hugeBytes = 24 << 20

	// A node that uses over busyCores gets all of the machine's, until it has used under half of that for calmFor.
	// Otherwise it has one thread, as more would spend their time looking for work.
	busyCores = 0.4
	calmFor   = 10 * time.Second
	lookEvery = time.Second
)

var (
	roomyBytes atomic.Uint64
	cramped    atomic.Bool
)

// FitNetwork sets roomyBytes. A node among very many needs all of its memory for its roster and its list, and has half the garbage.
func FitNetwork(peers int) {
	cramped.Store(peers > 10_000)
	if roomyBytes.Store(0); !cramped.Load() {
		roomyBytes.Store(80 << 20)
	}
}

// Start lasts for as long as the process.
func Start() {
	runtime.MemProfileRate = 0 // A node that serves profiles turns it on again.
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryBytes)
	}
	if os.Getenv("GOGC") == "" {
		paceCollector(collection{})
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
		go fitThreads()
	}
	UseHugePages(hugeBytes)
}

type collection struct {
	at             time.Time
	allocatedBytes uint64 // since the start
	percent        int
}

// paceCollector runs again after each collection.
func paceCollector(last collection) {
	c := nextCollection(last)
	if c.percent != last.percent {
		debug.SetGCPercent(c.percent)
	}
	runtime.AddCleanup(new(*int), paceCollector, c)
}

func nextCollection(last collection) collection {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(heap)
	c := collection{at: time.Now(), allocatedBytes: heap[2].Value.Uint64()}
	gathering := float64(c.allocatedBytes-last.allocatedBytes) * collectEvery.Seconds() / max(c.at.Sub(last.at), time.Millisecond).Seconds()
	c.percent = garbagePercent(heap[0].Value.Uint64(), heap[1].Value.Uint64(), uint64(gathering), roomyBytes.Load())
	if cramped.Load() {
		c.percent /= 2
	}
	return c
}

// garbagePercent allows garbage by what a collection costs, which is the bytes that have pointers. A roster or an index has none.
func garbagePercent(liveBytes, scannedBytes, gatheringBytes, roomyBytes uint64) int {
	const least, most, step = 10, 300, 10
	garbage := max(leastGarbageBytes, min(liveBytes, scannedBytes)/2, min(gatheringBytes, 2*scannedBytes, roomyBytes-min(liveBytes, roomyBytes)))
	return int(min(max(least, 100*garbage/max(1, liveBytes)/step*step), most))
}

func fitThreads() {
	var t threads
	for used, at := CPUTime(), time.Now(); ; {
		now := <-chime.Next(lookEvery)
		before, was := used, t.many
		used = CPUTime()
		t.note(used-before, now.Sub(at))
		switch at = now; {
		case t.many && !was:
			runtime.SetDefaultGOMAXPROCS()
		case was && !t.many:
			runtime.GOMAXPROCS(1)
		}
	}
}

type threads struct {
	many bool
	calm time.Duration
}

func (t *threads) note(used, during time.Duration) {
	cores := used.Seconds() / during.Seconds()
	if t.calm += during; cores > busyCores/2 {
		t.calm = 0
	}
	t.many = cores > busyCores || t.many && t.calm < calmFor
}

// CPUTime returns what the process has used.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
