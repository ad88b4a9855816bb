package interfaces

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cores"
)

// A job is a command that reads a file of so many messages, and is run so many times.
type job struct {
	name, command  string
	target         float64
	mail           func() []byte
	messages, runs int
	prints         *regexp.Regexp
}

// commands times whole runs of the program.
func (b bench) commands(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "interfaces")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cores.Pin(b.cores.Server, os.Getpid())
	for i, s := range sizes {
		next, messages := letters(s.bytes), []int{5000, 300, 10}[i]
		if b.Quick {
			messages = 3
		}
		one := job{name: "fingerprint, " + s.name, command: "fingerprint", mail: next, messages: 1, runs: min(100, messages)}
		many := job{name: "replay, " + s.name, command: "replay", mail: func() []byte { return mboxOf(messages, next) }, messages: messages, runs: 3}
		one.prints, many.prints = regexp.MustCompile(`(?m)^[0-9a-f]{40}\b`), regexp.MustCompile(fmt.Sprintf(`\b%d\b`, messages))
		if i == 0 {
			one.target, many.target = 125, 2000
		}
		for _, j := range []job{one, many} {
			if err := b.runJob(ctx, j, filepath.Join(dir, "mail")); err != nil {
				return fmt.Errorf("%s: %w", j.name, err)
			}
		}
	}
	return nil
}

func mboxOf(messages int, next func() []byte) (mbox []byte) {
	for range messages {
		mbox = fmt.Appendf(mbox, "From a@example.net Mon Jan  4 10:00:00 2027\n%s\n", bytes.ReplaceAll(next(), []byte("\r"), nil))
	}
	return mbox
}

func (b bench) runJob(ctx context.Context, j job, file string) error {
	if !b.Only.MatchString(j.name) {
		return nil
	}
	if err := os.WriteFile(file, j.mail(), 0o644); err != nil {
		return err
	}
	row, args := Row{Name: j.name, Target: j.target}, []string{j.command, file}
	if j.command == "fingerprint" { // A letter with a file has no key that marks.
		args = append(args, "--all")
	}
	for range j.runs {
		c, began := b.command(ctx, "tallyfold", args...), time.Now()
		printed, err := c.Output()
		if c.ProcessState == nil || ctx.Err() != nil {
			return err
		}
		row.Waits = append(row.Waits, time.Since(began))
		row.CPU += (c.ProcessState.UserTime() + c.ProcessState.SystemTime()) / time.Duration(j.messages*j.runs)
		if !j.prints.Match(printed) {
			row.Wrong++
		}
	}
	slices.Sort(row.Waits)
	row.PerSecond = float64(j.messages) / row.Waits[j.runs/2].Seconds()
	b.tell(row)
	return nil
}
