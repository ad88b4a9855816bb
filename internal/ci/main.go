// Ci runs the jobs of .ci/jobs.toml side by side, and ends with a table of their times and results.
//
//	go run ./internal/ci [PATTERN...]
//
// A job that lives by the wall clock gets cores that no other such job has. Where it may make namespaces, it also
// gets a loopback of its own, and a temporary folder in memory, whose syncs nobody can stall. Simulations
// run on every core, in the time that those jobs leave.
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

const (
	jobsFile  = ".ci/jobs.toml"
	logFolder = "out/ci"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "ci:", err)
		os.Exit(1)
	}
}

func run(patterns []string) error {
	all, err := readJobs(jobsFile)
	if err != nil {
		return err
	}
	jobs, err := choose(all, patterns)
	if err != nil {
		return err
	}
	logs, err := filepath.Abs(logFolder)
	if err != nil {
		return err
	}
	m, err := openMachine(logs, jobs)
	if err != nil {
		return err
	}
	defer m.close()
	if !m.namespaces {
		fmt.Println("ci: cannot make namespaces here, so the jobs share the loopback and the disk")
	}
	report := newReport(os.Stdout, jobs)
	schedule(jobs, m.cores, m, report.add)
	if !report.finish() {
		return errors.New("some jobs failed; run one again with `.ci/run NAME`")
	}
	return nil
}
