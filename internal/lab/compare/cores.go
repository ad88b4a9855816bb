package compare

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// maxLoadCores is more than the clients need.
const maxLoadCores = 8

// cores keeps a server, its clients and the rest of a network out of each other's way.
type cores struct{ all, server, load, rest unix.CPUSet }

// divideCores gives the server the first few. Where there are too few, the rest share the clients'.
func divideCores(forServer int) (c cores, err error) {
	if err := unix.SchedGetaffinity(0, &c.all); err != nil {
		return c, err
	}
	spare := c.all.Count() - forServer
	if forServer < 1 || spare < 1 {
		return c, fmt.Errorf("of %d cores, a server cannot have %d; it needs one, and so do its clients", c.all.Count(), forServer)
	}
	forLoad := min((spare+1)/2, maxLoadCores)
	for cpu, given := 0, 0; given < c.all.Count(); cpu++ {
		switch {
		case !c.all.IsSet(cpu):
			continue
		case given < forServer:
			c.server.Set(cpu)
		case given < forServer+forLoad:
			c.load.Set(cpu)
		default:
			c.rest.Set(cpu)
		}
		given++
	}
	if c.rest.Count() == 0 {
		c.rest = c.load
	}
	return c, nil
}

// pin confines every thread of these processes.
func pin(to unix.CPUSet, pids ...int) {
	for _, pid := range pids {
		for _, thread := range numbered(fmt.Sprintf("/proc/%d/task", pid)) {
			_ = unix.SchedSetaffinity(thread, &to) // It may have just ended.
		}
	}
}

// numbered lists the processes or threads in a folder of /proc.
func numbered(dir string) (ids []int) {
	entries, _ := os.ReadDir(dir) // A process that has ended has none.
	for _, e := range entries {
		if id, err := strconv.Atoi(e.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}
