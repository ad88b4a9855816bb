package cli

// This file holds what the commands that play a trace have in common.

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

const outHelp = "`folder` for the history and the HTML report (default: a new temporary one)"

func oneTrace(cmd *cobra.Command, args []string) error {
	if len(args) != 1 {
		return fmt.Errorf("name one trace, or - for standard input, as in `tallylab trace steady | %s -`", cmd.CommandPath())
	}
	return nil
}

// withTrace opens the trace at path, which may be "-".
func withTrace(cmd *cobra.Command, path string, use func(*trace.Reader) error) error {
	in := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return fmt.Errorf("%w; `tallylab trace NAME` prints a built-in trace", err)
		}
		defer file.Close()
		in = file
	} else {
		spool, err := spool(in)
		if err != nil {
			return fmt.Errorf("keeping the trace in a temporary file: %w", err)
		}
		defer spool.Close()
		in = spool
	}
	lines, err := trace.NewReader(in)
	if err != nil {
		return err
	}
	return use(lines)
}

// spool copies a pipe to a file that goes when it is closed. Among a thousand busy
// nodes, the program that writes the trace would get too little CPU to keep up.
func spool(in io.Reader) (*os.File, error) {
	file, err := os.CreateTemp("", "tallylab-trace-")
	if err != nil {
		return nil, err
	}
	_, err = io.Copy(file, in)
	_, seekErr := file.Seek(0, io.SeekStart)
	if err = errors.Join(err, seekErr, os.Remove(file.Name())); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// progress returns a function that prints each stage of a run, with the time taken so far.
func progress(cmd *cobra.Command) func(string) {
	began := time.Now()
	return func(stage string) {
		fmt.Fprintf(cmd.ErrOrStderr(), "%4.0fs  %s\n", time.Since(began).Seconds(), stage)
	}
}

// createHistory opens the file for a run's history. The report goes beside it.
func createHistory(dir, name string) (_ *os.File, err error) {
	if dir == "" {
		dir, err = os.MkdirTemp("", "tallylab-run-")
	} else {
		err = os.MkdirAll(dir, 0o755)
	}
	if err != nil {
		return nil, err
	}
	return os.Create(filepath.Join(dir, name))
}

// conclude judges a run, even one that failed part of the way.
func conclude(cmd *cobra.Command, file *os.File, h *history.History, runErr error) error {
	if h == nil {
		return errors.Join(runErr, os.Remove(file.Name()))
	}
	reportPath := filepath.Join(filepath.Dir(file.Name()), "report.html")
	fmt.Fprintf(cmd.ErrOrStderr(), "history: %s\nreport:  %s\n", file.Name(), reportPath)
	return errors.Join(runErr, judge(cmd.OutOrStdout(), h, reportPath))
}
