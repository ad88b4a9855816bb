// Package interfaces times each way in which users call a node, on real processes, on Linux.
//
// One node of seven has a core to itself, which it shares only with its milter. Every answer
// is checked, and only right ones count. All traffic stays on loopback.
package interfaces

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cores"
)

// Options describes a measurement.
type Options struct {
	// Bin holds tallyfold and tallylab.
	Bin string
	// Only matches the names of the rows that are wanted.
	Only *regexp.Regexp
	// Length is that of one full load. Quick shortens the light loads too, and leaves out the rests between loads.
	Length time.Duration
	Quick  bool
	// Remembered is how many past listings the node has.
	Remembered int
	// Offered is how many fingerprints a second the part "saving" gives the whole network, and Hold for how long.
	Offered int
	Hold    time.Duration
	// Profiles, if set, is a folder for the node's CPU profile under each full load.
	Profiles string
}

// A Row is one kind of call. Its rate and CPU are for each item under a full load, and its times for each call under a light one.
type Row struct {
	Name string
	// Target is the rate that is aimed for, or 0.
	PerSecond, Target float64
	CPU               time.Duration
	// Waits are in order.
	Waits          []time.Duration
	Refused, Wrong int
	// Note has what else was found.
	Note string
}

// bench is a measurement that is under way.
type bench struct {
	Options
	cores cores.Division
	tell  func(Row)
}

var parts = map[string]func(bench, context.Context) error{
	"roofline": bench.roofline, "calls": bench.calls, "commands": bench.commands, "window": bench.fullWindow, "saving": bench.saving,
}

// Measure runs one part, and tells of each row as it ends. It takes the process's cores for its own.
func Measure(ctx context.Context, part string, o Options, tell func(Row)) error {
	run, known := parts[part]
	if !known {
		return fmt.Errorf("there is no part %q; try roofline, calls, commands, window or saving", part)
	}
	division, err := cores.Divide(1)
	if err != nil {
		return err
	}
	defer cores.Pin(division.All, os.Getpid())
	return run(bench{o, division, tell}, ctx)
}

// command returns one that has one thread, and ends with this process.
func (b bench) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	c := exec.CommandContext(ctx, filepath.Join(b.Bin, program), args...)
	c.Env, c.SysProcAttr = append(os.Environ(), "GOMAXPROCS=1"), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return c
}

// serveOnItsCore starts a server, and returns a function that ends it.
func (b bench) serveOnItsCore(c *exec.Cmd, ready func() error) (end func(), err error) {
	if err := c.Start(); err != nil {
		return nil, err
	}
	end = func() { _, _ = c.Process.Kill(), c.Wait() } // It may have ended already.
	if err := ready(); err != nil {
		end()
		return nil, err
	}
	cores.Pin(b.cores.Server, c.Process.Pid)
	return end, nil
}

func await(ctx context.Context, what string, done func() bool) error {
	const patience = 5 * time.Minute
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errors.New("waited in vain for "+what))
	defer cancel()
	for !done() {
		if err := sleep(ctx, 5*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
