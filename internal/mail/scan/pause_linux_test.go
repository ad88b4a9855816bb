package scan

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// The test's program runs again, and stops itself in the middle of a lookup.
func TestAPauseDuringALookupCostsNoSignature(t *testing.T) {
	const asChild, pause = "TALLYFOLD_TEST_PAUSED", 3500 * time.Millisecond
	if os.Getenv(asChild) != "" {
		c, stop := configFor(&fakeNode{}), sync.OnceFunc(func() {
			began := time.Now()
			for syscall.Kill(os.Getpid(), syscall.SIGSTOP); time.Since(began) < pause; {
				time.Sleep(time.Millisecond) // The signal may take a moment.
			}
		})
		c.Timeout = time.Hour
		c.LookupTXT = func(ctx context.Context, name string) ([]string, error) {
			stop()
			if deadline, ok := ctx.Deadline(); ok && time.Now().After(deadline) {
				return nil, context.DeadlineExceeded
			}
			return everyDomainsKey(ctx, name)
		}
		if got := scanWith(c, signedBy("watches.example", plain)); got.Signer == "" {
			t.Errorf("it is taken as unsigned: %v", got)
		}
		return
	}
	var printed strings.Builder
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.Stdout = append(os.Environ(), asChild+"=1"), &printed
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Or it would be hung up on, if our group lost its leader meanwhile.
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	if _, err := syscall.Wait4(cmd.Process.Pid, nil, syscall.WUNTRACED, nil); err != nil {
		t.Fatal(err)
	}
	time.Sleep(pause)
	if err := cmd.Process.Signal(syscall.SIGCONT); err != nil {
		t.Fatal(err)
	}
	if err := cmd.Wait(); err != nil {
		t.Errorf("%v:\n%s", err, &printed)
	}
}
