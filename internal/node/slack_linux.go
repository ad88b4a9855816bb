package node

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may wake one of the node's sleeping threads.
const timerSlack = 2 * time.Millisecond

// Relax starts this program again with slack on its timers, unless it has some.
// Each time that a node wakes, Go's monitor thread polls every 20 µs for a while,
// which was 6% of a node's CPU. That thread can be given slack only at its birth.
// A node with several threads gets none: Go has an idle one sleep for 3 µs before it
// takes work from another, and slack would stretch that to milliseconds.
// If anything fails, the program goes on as it is.
func Relax() {
	if os.Getenv("GOMAXPROCS") != "" && runtime.GOMAXPROCS(0) > 1 {
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	slack := func() int {
		ns, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return ns
	}
	program, err := os.Executable()
	// Only the first thread carries over what the parent asked of this process, such as dying with it.
	if err != nil || slack() >= int(timerSlack) || unix.Gettid() != os.Getpid() {
		return
	}
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil && slack() >= int(timerSlack) {
		_ = unix.Exec(program, os.Args, os.Environ())
	}
}
