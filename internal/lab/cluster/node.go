package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	liars "tallyfold.org/tallyfold/internal/lab/liar/process"
	"tallyfold.org/tallyfold/internal/node/home"
)

// node is a peer's folder and the processes that run it, one after another.
type node struct {
	number   int
	dir, log string
	command  []string
	env      []string
	input    io.ReadCloser
	// host is set for a liar that has no process of its own.
	host *liars.Remote

	// vacant is set for a place that no newcomer has taken yet.
	vacant atomic.Bool

	// A liar has a twin, which runs once twinned is set.
	twin    *node
	twinned atomic.Bool

	turn sync.Mutex // Held through a whole kill or restart; taken before mu.

	mu       sync.Mutex
	process  *process // Nil while the node is down.
	retired  bool     // The cluster has closed.
	spentCPU time.Duration
	deaths   []error
}

type process struct {
	*os.Process
	doomed bool          // We killed it. Like cpu, it is guarded by the node's mu.
	cpu    time.Duration // As last measured.
	gone   chan struct{}
}

type diskFate bool

const keepDisk, wipeDisk diskFate = false, true

// restart starts the node, after killing it if it runs.
func (n *node) restart(disk diskFate) error {
	n.turn.Lock()
	defer n.turn.Unlock()
	if err := n.stop(); err != nil {
		return err
	}
	if disk == wipeDisk {
		if err := os.RemoveAll(home.DataDir(n.dir)); err != nil {
			return err
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.retired {
		return errors.New("the cluster is closed")
	}
	if n.host != nil {
		return n.host.Do(n.number, liars.Start)
	}
	log, err := os.OpenFile(n.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.command[0], n.command[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.Env = n.input, log, log, append(os.Environ(), n.env...)
	if err := startTethered(cmd); err != nil {
		return fmt.Errorf("starting node %d: %w", n.number, err)
	}
	n.process = &process{Process: cmd.Process, gone: make(chan struct{})}
	go n.reap(cmd, n.process)
	return nil
}

func (n *node) reap(cmd *exec.Cmd, p *process) {
	defer close(p.gone)
	_ = cmd.Wait() // ProcessState says the same.
	n.mu.Lock()
	defer n.mu.Unlock()
	n.process = nil
	n.spentCPU += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	if !p.doomed {
		n.deaths = append(n.deaths, fmt.Errorf("node %d died (%v)\n%s", n.number, cmd.ProcessState, n.logTail()))
	}
}

// kill returns once the node is down.
func (n *node) kill() error {
	n.turn.Lock()
	defer n.turn.Unlock()
	return n.stop()
}

func (n *node) stop() error {
	if n.host != nil {
		return n.host.Do(n.number, liars.Kill)
	}
	<-n.doom()
	return nil
}

// doom sends SIGKILL, and returns a channel that closes when the node is down.
func (n *node) doom() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		down := make(chan struct{})
		close(down)
		return down
	}
	n.process.doomed = true
	_ = n.process.Kill() // It fails only if the process has already ended.
	return n.process.gone
}

// retire begins to kill the node, for good.
func (n *node) retire() {
	n.mu.Lock()
	n.retired = true
	n.mu.Unlock()
	n.doom()
}

// signal does nothing to a node that is down.
func (n *node) signal(s syscall.Signal, ifHosted liars.Verb) error {
	if n.host != nil {
		return n.host.Do(n.number, ifHosted)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return nil
	}
	if err := n.process.Signal(s); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// pid returns 0 for a node that is down.
func (n *node) pid() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Pid
}

func (n *node) deathsSoFar() []error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.deaths
}

// logTail returns the end of the log, or the start of a panic near its end.
func (n *node) logTail() string {
	const searched, shown = 256 << 10, 2000
	log, err := os.Open(n.log)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	_, _ = log.Seek(-searched, io.SeekEnd) // A shorter log is read from its start.
	text, _ := io.ReadAll(io.LimitReader(log, searched))
	from := max(bytes.LastIndex(text, []byte("panic: ")), bytes.LastIndex(text, []byte("fatal error: ")))
	if from < 0 {
		from = max(0, len(text)-shown)
	}
	return fmt.Sprintf("from %s:\n%s", n.log, bytes.TrimSpace(text[from:min(len(text), from+shown)]))
}

// startTethered starts a process that the kernel kills when we end. It has a
// process group of its own, so that Ctrl-C reaches us alone.
func startTethered(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	done := make(chan error)
	parentThread() <- func() {
		done <- cmd.Start()
	}
	return <-done
}

// parentThread runs functions on a thread that lasts as long as this process.
// The signal of a parent's death follows the thread that forked, and Go is free
// to end any other.
var parentThread = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	go func() {
		runtime.LockOSThread()
		for do := range work {
			do()
		}
	}()
	return work
})
