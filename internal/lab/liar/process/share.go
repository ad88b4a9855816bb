package process

// This file gives a host the share of a full machine that its liars would have had as processes. With less, they would attack less.

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	liarsPerThread = 6
	// Each step of niceness gives a thread weightPerStep times the share.
	weightPerStep, mostSteps = 1.25, 20
)

// MayHost says whether this process, and so a host that it starts, has the right to take a larger share.
func MayHost() bool {
	may := make(chan bool)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		was, err := unix.Getpriority(unix.PRIO_PROCESS, 0) // The kernel counts that from the other end.
		may <- err == nil && unix.Setpriority(unix.PRIO_PROCESS, 0, -mostSteps) == nil && unix.Setpriority(unix.PRIO_PROCESS, 0, mostSteps-was) == nil
	}()
	return <-may
}

func takeShare(liars int) error {
	threads := min(runtime.NumCPU(), 1+(liars+liarsPerThread-1)/liarsPerThread)
	runtime.GOMAXPROCS(threads)
	steps := int(math.Ceil(math.Log(max(1, float64(liars)/float64(threads))) / math.Log(weightPerStep)))
	for range 2 { // Linux sets it by thread. A new one inherits it, but may have been started meanwhile.
		tasks, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, task := range tasks {
			id, _ := strconv.Atoi(task.Name())
			if err := unix.Setpriority(unix.PRIO_PROCESS, id, -steps); err != nil && err != unix.ESRCH {
				return fmt.Errorf("taking the share of %d liars: %w; run as root", liars, err)
			}
		}
	}
	return nil
}
