package thrift

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

// On one thread, the sync that a tick asks for runs only if the tick gives way.
func TestATickThatIsLateStillGivesWay(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const every = time.Millisecond
	ticker, err := NewTicker()
	if err != nil {
		t.Fatal(err)
	}
	defer ticker.Close()
	ticker.Wait(every)
	time.Sleep(100 * every)
	var ran atomic.Bool
	go ran.Store(true)
	for range 2 {
		for began := time.Now(); time.Since(began) < 2*every; {
		}
		ticker.Wait(-every)
	}
	if !ran.Load() {
		t.Error("two ticks have passed, and nothing else has run")
	}
}
