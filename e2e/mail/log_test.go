//go:build mail

package mail

// This file tests a node and a milter whose log is not being read.

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// startLoggingTo returns what stops the program, which must then end well.
func startLoggingTo(t *testing.T, log *os.File, command ...string) (stop func()) {
	cmd := exec.CommandContext(t.Context(), programPath(t, command[0]), command[1:]...)
	cmd.Stderr = log
	must(t, cmd.Start())
	return func() {
		defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
		must(t, cmd.Process.Signal(syscall.SIGTERM))
		if err := cmd.Wait(); err != nil {
			t.Errorf("%s ended with %v", command[1], err)
		}
	}
}

func TestMailIsJudgedWhateverBecomesOfTheLogsReader(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(reader, writer *os.File) error{
		"gone": func(reader, _ *os.File) error { return reader.Close() },
		"stalled": func(_, writer *os.File) error {
			room, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
			if err == nil {
				_, err = writer.Write(make([]byte, room))
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, port, spam := start(t, "claim"), freeAddress(t), letter("watches.example", 0, pitch)
			reader, log, err := os.Pipe()
			must(t, err)
			defer reader.Close()
			defer log.Close()
			must(t, fail(reader, log))
			n.listAsSpam("claim", spam)

			const last = peers - 1
			must(t, n.Kill(last))
			r := &relay{t: t, domain: "relay.example", smtp: freeAddress(t), dir: openDir(t), milterAddress: freeAddress(t)}
			defer startLoggingTo(t, log, "tallyfold", "run", "--dir", n.nodeDir(last))()
			defer startLoggingTo(t, log, "tallyfold", "milter", "--dir", n.nodeDir(last), "--listen", r.milterAddress, "--scan", port)()
			awaitListening(t, port)
			r.startPostfix(byTheGuide(t))
			r.await("reader", spam, "delivered [spam;")
			awaitOutput(t, "spam; score=4", spam, "curl", "--silent", "--noproxy", "*", "--data-binary", "@-", port+"/scan")
		})
	}
}

func TestAWatchWhoseReaderHasGoneFailsSoThatItIsRestarted(t *testing.T) {
	t.Parallel()
	n := start(t, "claim")
	n.list(strings.Repeat("ab", 20))
	reader, events, err := os.Pipe()
	must(t, errors.Join(err, reader.Close()))
	defer events.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, programPath(t, "tallyfold"), "watch", "--dir", n.nodeDir(0))
	cmd.Stdout, cmd.Stderr = events, events
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != 1 {
		t.Errorf("it ended with %v", err)
	}
}
