package tick

import (
	"context"
	"os"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// With the monitor thread asleep, nobody would poll the network beside a tick that never rests.
func TestOverrunningTicksStarveNobody(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		defer r.Close()
		r.Read(make([]byte, 1))
	}()
	const period, quietTicks, maxTicks = 20 * time.Millisecond, 5, 500
	fd, ticks := w.Fd(), 0
	Every(ctx, period, func() {
		switch ticks++; {
		case ticks == quietTicks:
			unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&fd)), 1)
		case ticks < quietTicks:
			return
		case ticks == maxTicks:
			t.Fatal("a reader was never woken")
		}
		for start := time.Now(); time.Since(start) < 3*period/2; {
		}
	})
}
