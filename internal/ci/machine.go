package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
)

// Each of these begins a command line, and runs the rest of it.
var (
	withOwnLoopback = []string{"unshare", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh"}
	withOwnDisk     = []string{"unshare", "--mount", "sh", "-c", `mount -t tmpfs ci "$TMPDIR" && exec "$@"`, "sh"}
	// The idle class gives way to any other process at once. Being nice too sets its time apart in /proc/stat.
	inSpareTime = []string{"nice", "-n", "19", "chrt", "--idle", "0"}
)

// machine runs tasks.
type machine struct {
	cores      []int
	logs       string
	temporary  string // where each timed task mounts its own disk
	namespaces bool   // it can make them
	// yield is set only beside timed jobs. On a machine that is busy with other work, to yield is to starve.
	yield bool
}

func openMachine(logs string, jobs []*job) (*machine, error) {
	var allowed unix.CPUSet
	if err := errors.Join(unix.SchedGetaffinity(0, &allowed), os.MkdirAll(logs, 0o755)); err != nil {
		return nil, err
	}
	m := &machine{logs: logs, yield: slices.ContainsFunc(jobs, (*job).timed)}
	for core := 0; len(m.cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			m.cores = append(m.cores, core)
		}
	}
	var err error
	if m.temporary, err = os.MkdirTemp("", "ci"); err != nil { // The name is short, as a socket's path must be.
		return nil, err
	}
	probe := slices.Concat(m.apart(false), []string{"true"})
	m.namespaces = exec.Command(probe[0], probe[1:]...).Run() == nil
	return m, nil
}

func (m *machine) close() { _ = os.Remove(m.temporary) } // It is empty.

func (m *machine) hasIdleCore() bool {
	var average float64
	var running int // this thread too
	load, _ := os.ReadFile("/proc/loadavg")
	_, err := fmt.Sscanf(string(load), "%f %f %f %d/", &average, &average, &average, &running)
	return err != nil || running <= len(m.cores)
}

func (m *machine) apart(online bool) []string {
	line := slices.Concat([]string{"env", "TMPDIR=" + m.temporary}, withOwnDisk)
	if online {
		return line
	}
	return append(line, withOwnLoopback...)
}

func (m *machine) command(t task, cores []int) *exec.Cmd {
	var numbers []string
	for _, core := range cores {
		numbers = append(numbers, strconv.Itoa(core))
	}
	line, script := []string{"--cpu-list", strings.Join(numbers, ",")}, t.Run
	switch {
	case t.listsParts():
		script = t.Parts
	case t.timed() && m.namespaces:
		line = append(line, m.apart(t.Online)...)
	case !t.timed() && m.yield:
		line = append(line, inSpareTime...)
	}
	cmd := exec.Command("taskset", append(line, "bash", "-euo", "pipefail", "-c", script)...)
	cmd.Env = append(os.Environ(),
		"GOFLAGS="+os.Getenv("GOFLAGS")+" -count=1 -vet=off", // The job lint vets everything, once.
		"OUT="+m.logs, "PART="+t.part, fmt.Sprint("CORES=", len(cores)),
		fmt.Sprint(clustertest.CoresVariable, "=", clustertest.MachineCores()),
	)
	return cmd
}

func (m *machine) perform(t task, cores []int) (o outcome) {
	// A pipe would be kept open by any process that a test has left behind.
	log, err := os.Create(filepath.Join(m.logs, strings.ReplaceAll(t.String(), "/", ".")+".log"))
	if err != nil {
		return outcome{err: err}
	}
	defer log.Close()
	var listed strings.Builder
	cmd := m.command(t, cores)
	if cmd.Stdout, cmd.Stderr = log, log; t.listsParts() {
		cmd.Stdout = &listed
	}
	if err := cmd.Start(); err != nil {
		return outcome{err: err}
	}
	if t.timed() {
		o.strain = strainDuring(cores, func() { o.err = cmd.Wait() })
	} else {
		o.err = cmd.Wait()
	}
	if o.err == nil && t.listsParts() {
		if o.parts = strings.Fields(listed.String()); len(o.parts) == 0 {
			o.err = errors.New("it has no parts")
		}
	}
	output, err := os.ReadFile(log.Name())
	o.output, o.err = string(output), errors.Join(o.err, err)
	o.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	return o
}
