package main

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	nap = 50 * time.Millisecond
	// starvedStall is half of the pause that makes a node stale.
	starvedStall = 500 * time.Millisecond
	// Cores that are busy for starvedShare of a busyPeriod have work waiting.
	starvedShare = 0.95
	busyPeriod   = 2 * time.Second
	// statTick is the unit of /proc/stat.
	statTick = 10 * time.Millisecond
)

// strain is the worst that some cores went through.
type strain struct {
	stall           time.Duration // how late a sleeping thread was woken
	busy            float64       // the share of a busyPeriod that was not spare
	stallAt, busyAt time.Time
}

func (s strain) String() string {
	verdict := "The job was not starved"
	if s.stall >= starvedStall || s.busy >= starvedShare {
		verdict = "The job was STARVED at times"
	}
	return fmt.Sprintf("%s: a thread waited at most %v for a core, at %s, and its cores were at most %.0f%% busy, at %s.",
		verdict, s.stall.Round(time.Millisecond), s.stallAt.Format(time.TimeOnly), 100*s.busy, s.busyAt.Format(time.TimeOnly))
}

// strainDuring watches some cores until work returns.
func strainDuring(cores []int, work func()) (worst strain) {
	var over atomic.Bool
	var mu sync.Mutex
	var watchers sync.WaitGroup
	for _, core := range cores {
		watchers.Go(func() {
			pinTo(core)
			for last := time.Now(); !over.Load(); {
				_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(nap))), nil) // A signal only shortens the nap.
				now := time.Now()
				mu.Lock()
				if late := now.Sub(last) - nap; late > worst.stall {
					worst.stall, worst.stallAt = late, now
				}
				mu.Unlock()
				last = now
			}
		})
	}
	watchers.Go(func() {
		for since, before := time.Now(), busyTime(cores); !over.Load(); time.Sleep(nap) {
			if now := time.Now(); now.Sub(since) >= busyPeriod {
				after := busyTime(cores)
				if share := float64(after-before) / float64(now.Sub(since)); share > worst.busy {
					worst.busy, worst.busyAt = share, now
				}
				since, before = now, after
			}
		}
	})
	work()
	over.Store(true)
	watchers.Wait()
	return worst
}

// pinTo keeps the calling goroutine on a core. Its thread ends with it.
func pinTo(core int) {
	runtime.LockOSThread()
	var only unix.CPUSet
	only.Set(core)
	_ = unix.SchedSetaffinity(0, &only) // Unpinned, it still sees a stall of the whole machine.
}

// busyTime returns for how long, on average, some cores have been neither idle nor running simulations.
func busyTime(cores []int) time.Duration {
	var ticks time.Duration
	stat, _ := os.ReadFile("/proc/stat") // Without it, only stalls are seen.
	for line := range strings.Lines(string(stat)) {
		var name string
		var user, nice, system, idle, waiting, interrupts, soft, stolen time.Duration
		_, err := fmt.Sscan(line, &name, &user, &nice, &system, &idle, &waiting, &interrupts, &soft, &stolen)
		if err == nil && slices.ContainsFunc(cores, func(core int) bool { return name == fmt.Sprint("cpu", core) }) {
			ticks += user + system + interrupts + soft + stolen
		}
	}
	return ticks * statTick / time.Duration(len(cores))
}
