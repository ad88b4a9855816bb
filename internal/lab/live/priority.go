package live

import (
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/node/thrift"
)

// labNice gives a thread of the lab 87 times the weight of a node's. Twenty of those may be waiting for each core.
const labNice = -20

// keepPriority puts the lab ahead of its nodes, where it has the right to.
// Otherwise a thousand busy nodes slow the trace down, as real mail would not.
// Linux sets priority by thread, and neither nodes nor new threads inherit this one.
func (n *network) keepPriority() {
	attr := unix.SchedAttr{Policy: unix.SCHED_NORMAL, Flags: unix.SCHED_FLAG_RESET_ON_FORK, Nice: labNice}
	for pause := time.Duration(0); n.Sleep(pause); pause = 500 * time.Millisecond {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetAttr(id, &attr, 0); err != nil && err != unix.ESRCH {
				return // The player says so if the trace then falls behind.
			}
		}
	}
}

const (
	// The lab needs under a tenth of a full machine. Threads beyond that look for
	// work at each answer, and push nodes off their cores to do so.
	nodesPerThread = 128
	minThreads     = 2
	// ballastPerNode is never touched. It only puts off collections while the history is short.
	ballastPerNode = 256 << 10
	// heapPerNode is about what a run of a few epochs takes.
	heapPerNode = 1 << 20
)

// HoldBack fits the whole process to playing beside so many nodes, until undo is called.
func HoldBack(nodes int) (undo func()) {
	threads := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(min(threads, max(minThreads, nodes/nodesPerThread)))
	ballast := make([]byte, nodes*ballastPerNode)
	thrift.UseHugePages(nodes * heapPerNode)
	return func() {
		runtime.KeepAlive(ballast)
		runtime.GOMAXPROCS(threads)
	}
}
