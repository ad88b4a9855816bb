package cluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	liars "tallyfold.org/tallyfold/internal/lab/liar/process"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// perLiarHost keeps a host within about 10,000 descriptors.
const perLiarHost = 48

// A liarHost is a process that runs many liars.
type liarHost struct {
	program *node
	*liars.Remote
}

// startLiarHosts deals this machine's liars out by committee, since mates exchange most.
func (c *Cluster) startLiarHosts(bin string, all []int) error {
	local := slices.DeleteFunc(slices.Clone(all), func(i int) bool { return !c.Local(i) })
	layout := overlay.New(c.genesis.ID(), c.founded.Roster)
	committee := func(i int) int {
		place, _ := layout.Place(roster.ID(i))
		return place.Committee
	}
	slices.SortStableFunc(local, func(a, b int) int { return cmp.Compare(committee(a), committee(b)) })
	hosts := (len(local) + perLiarHost - 1) / perLiarHost
	for k := range hosts {
		if err := c.startLiarHost(bin, local[k*len(local)/hosts:(k+1)*len(local)/hosts]); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) startLiarHost(bin string, tenants []int) error {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	h := liarHost{Remote: liars.NewRemote(os.NewFile(uintptr(ends[0]), "control")), program: &node{
		number: tenants[0], log: filepath.Join(c.dir, logFolder, fmt.Sprintf("liars-%d.log", len(c.liarHosts))), env: c.env,
		command: []string{filepath.Join(bin, "tallylab"), "liars", "--den", c.den.dir, "--dir", c.dir}, input: os.NewFile(uintptr(ends[1]), "control"),
	}}
	defer h.program.input.Close()
	c.liarHosts = append(c.liarHosts, h)
	for _, i := range tenants {
		c.nodes[i].host, h.program.command = h.Remote, append(h.program.command, strconv.Itoa(i))
	}
	return h.program.restart(keepDisk)
}

// LiarHost returns what runs node i, or nil if that has a process and an API of its own.
func (c *Cluster) LiarHost(i int) *liars.Remote { return c.nodes[i].host }
