package disk

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// After work that has taken slowAfter, the next has a thread of its own for promptFor.
	// That costs 100 µs each time, and so is not done always.
	slowAfter = 50 * time.Millisecond
	promptFor = 10 * time.Second
)

var (
	slowAt atomic.Pointer[time.Time]
	// idle has a receiver for each such thread that has no work.
	idle = make(chan func())
)

// Promptly does work that waits for writes to a disk.
//
// Linux lets only a few writes of the whole machine be under way, and counts one from when it wakes the writer.
// Where writers must then wait for a core, all of them queue behind those few, and a sync takes seconds on an
// idle disk. A thread that does nothing else gets a core at once. journal/write-convoy.md has the figures.
func Promptly(work func() error) error {
	began := time.Now()
	defer func() {
		if time.Since(began) > slowAfter {
			slowAt.Store(new(time.Now()))
		}
	}()
	if at := slowAt.Load(); at == nil || began.Sub(*at) > promptFor || !waitsItsTurn() {
		return work()
	}
	done := make(chan error, 1)
	job := func() { done <- work() }
	select {
	case idle <- job:
	default:
		go serve(job)
	}
	return <-done
}

// serve lasts as long as the process. There are as many as there have been calls at once.
func serve(job func()) {
	runtime.LockOSThread()
	wakeFirst()
	for ; ; job = <-idle {
		job()
	}
}
