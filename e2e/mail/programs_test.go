//go:build mail

package mail

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
)

// patience is only ever used up by a test that fails.
const patience = 90 * time.Second

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits until check finds nothing wrong.
func eventually(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", patience, err)
		}
	}
}

// ownHost is a loopback address that is this process's for as long as it listens
// there. The lab's clusters keep out of 127.252.0.0/16.
var ownHost = sync.OnceValues(func() (net.Listener, error) {
	var err error
	for range 100 {
		var lease net.Listener
		if lease, err = net.Listen("tcp4", fmt.Sprintf("127.252.%d.%d:9000", rand.IntN(250), 1+rand.IntN(250))); err == nil {
			return lease, nil
		}
	}
	return nil, err
})

var portsGiven atomic.Int32

// freeAddress returns a host and port for TCP or UDP that nobody else is given:
// the port is below those that the kernel picks from.
func freeAddress(t testing.TB) string {
	t.Helper()
	lease, err := ownHost()
	must(t, err)
	// A child that was forked meanwhile would keep the trial listener open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for {
		address := fmt.Sprintf("%s:%d", lease.Addr().(*net.TCPAddr).IP, 2000+portsGiven.Add(1))
		// Another program may have the port on every address.
		if l, err := net.Listen("tcp4", address); err == nil {
			must(t, l.Close())
			return address
		} else if portsGiven.Load() > 6000 {
			t.Fatal(err)
		}
	}
}

func awaitListening(t testing.TB, address string) {
	t.Helper()
	network := "tcp"
	if filepath.IsAbs(address) {
		network = "unix"
	}
	eventually(t, func() error {
		conn, err := net.Dial(network, address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

// openDir is a temporary folder that a program can still reach once it has given up root.
func openDir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("/var/tmp", "tallyfold-mail-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	must(t, os.Chmod(dir, 0o755))
	return dir
}

// programPath finds tallyfold, or one of Debian's programs, whatever PATH has.
func programPath(t testing.TB, name string) string {
	t.Helper()
	if filepath.IsAbs(name) {
		return name
	}
	for _, dir := range []string{clustertest.Bin(t), "/usr/bin", "/usr/sbin"} {
		if path, err := exec.LookPath(filepath.Join(dir, name)); err == nil {
			return path
		}
	}
	t.Fatalf("%s is missing; add its package to e2e/packages.txt, and run `make test-mail`", name)
	return ""
}

// run runs a program to its end, and returns all that it printed.
func run(t testing.TB, stdin, name string, args ...string) (string, error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, programPath(t, name), args...)
	cmd.Stdin = strings.NewReader(stdin)
	output, err := cmd.CombinedOutput()
	return string(output), err
}

// daemon is a program that runs, with its children, until its test ends.
type daemon struct {
	cmd     *exec.Cmd
	logPath string
	stop    func() // Kills it, and returns once it is gone.
}

// startDaemon starts a program that stays in the foreground. A test that fails shows what it printed.
func startDaemon(t testing.TB, name string, args ...string) *daemon {
	t.Helper()
	log, err := os.OpenFile(filepath.Join(openDir(t), "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	must(t, err)
	defer log.Close()
	d := &daemon{cmd: exec.Command(programPath(t, name), args...), logPath: log.Name()}
	d.cmd.Stdout, d.cmd.Stderr = log, log
	d.cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	must(t, d.cmd.Start())
	d.stop = sync.OnceFunc(func() {
		_ = d.signal(syscall.SIGKILL) // It may have ended by itself.
		_ = d.cmd.Wait()
	})
	t.Cleanup(func() {
		if d.stop(); t.Failed() {
			output := d.output()
			t.Logf("%s %s printed:\n%s", name, strings.Join(args, " "), output[max(0, len(output)-8<<10):])
		}
	})
	return d
}

func (d *daemon) signal(s syscall.Signal) error { return syscall.Kill(-d.cmd.Process.Pid, s) }

func (d *daemon) output() string {
	text, _ := os.ReadFile(d.logPath)
	return string(text)
}
