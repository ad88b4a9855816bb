// Package cores keeps a server that is being timed, its clients and the rest of a network out of each other's way, on Linux.
package cores

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/lab/meter"
)

// maxLoadCores is more than the clients need.
const maxLoadCores = 8

// Division says who has which of this process's cores.
type Division struct{ All, Server, Load, Rest unix.CPUSet }

// Divide gives the server the first few. Where there are too few, the rest share the clients'.
func Divide(forServer int) (c Division, err error) {
	if err := unix.SchedGetaffinity(0, &c.All); err != nil {
		return c, err
	}
	spare := c.All.Count() - forServer
	if forServer < 1 || spare < 1 {
		return c, fmt.Errorf("of %d cores, a server cannot have %d; it needs one, and so do its clients", c.All.Count(), forServer)
	}
	forLoad := min((spare+1)/2, maxLoadCores)
	for cpu, given := 0, 0; given < c.All.Count(); cpu++ {
		switch {
		case !c.All.IsSet(cpu):
			continue
		case given < forServer:
			c.Server.Set(cpu)
		case given < forServer+forLoad:
			c.Load.Set(cpu)
		default:
			c.Rest.Set(cpu)
		}
		given++
	}
	if c.Rest.Count() == 0 {
		c.Rest = c.Load
	}
	return c, nil
}

// Pin confines every thread of these processes.
func Pin(to unix.CPUSet, pids ...int) {
	for _, pid := range pids {
		for _, thread := range Numbered(fmt.Sprintf("/proc/%d/task", pid)) {
			_ = unix.SchedSetaffinity(thread, &to) // It may have just ended.
		}
	}
}

// Numbered lists the processes or threads in a folder of /proc.
func Numbered(dir string) (ids []int) {
	entries, _ := os.ReadDir(dir) // A process that has ended has none.
	for _, e := range entries {
		if id, err := strconv.Atoi(e.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// Used returns the CPU time of these processes.
func Used(pids []int) (sum time.Duration) {
	for _, pid := range pids {
		used, _, _ := meter.Process(pid) // One that has died shows in the answers.
		sum += used
	}
	return sum
}
