package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/genesis"
)

// syncing is a node whose sync ends when a channel is closed. It prints a line when it is waited for.
type syncing struct {
	*fake
	ended chan struct{}
}

func (s syncing) AwaitDurable(ctx context.Context, _ peer.Mark) error {
	fmt.Println("waiting")
	select {
	case <-s.ended:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// No fake clock can stop a process, so the test runs itself again, and stops that. Its sync ends with its input.
func TestAPauseIsNotTakenForASlowDisk(t *testing.T) {
	const isChild = "TALLYFOLD_TEST_PAUSED"
	if os.Getenv(isChild) != "" {
		f, ended := newFake(), make(chan struct{})
		f.handler = New(genesis.Defaults(), syncing{f, ended}, f.local)
		go func() { io.Copy(io.Discard, os.Stdin); close(ended) }()
		if w := f.call("POST /v1/observations " + observeA); w.Code != http.StatusOK {
			t.Errorf("%d %s", w.Code, w.Body)
		}
		return
	}
	if testing.Short() {
		t.Skip("it sleeps for half a minute")
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), isChild+"=1")
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // A stopped process can have its whole group hung up on.
	in, _ := child.StdinPipe()
	out, _ := child.StdoutPipe()
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewReader(out)
	lines.ReadString('\n')
	child.Process.Signal(syscall.SIGSTOP)
	time.Sleep(maxWaitSaved)
	child.Process.Signal(syscall.SIGCONT)
	time.Sleep(200 * time.Millisecond)
	in.Close()
	said, _ := io.ReadAll(lines)
	if err := child.Wait(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}
