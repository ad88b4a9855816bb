package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/home"
)

// A stranger with no token opens idle connections to a port, more than the node has
// descriptors, keeps them over the end of an epoch, and leaves. The node must work meanwhile, and afterwards.
func TestStrangersCannotMakeTheDiskFail(t *testing.T) {
	t.Run("api", func(t *testing.T) { besiege(t, 2048, func(c home.Config) string { return c.API }) })
	t.Run("link", func(t *testing.T) { besiege(t, 1024, func(c home.Config) string { return c.Listen }) })
}

func besiege(t *testing.T, descriptors uint64, port func(home.Config) string) {
	const token, childEnv = "a-token-that-no-stranger-has", "TALLYFOLD_TEST_NODE_DIR"
	if dir := os.Getenv(childEnv); dir != "" {
		syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptors, Max: descriptors})
		t.Fatal(Run(context.Background(), dir, Options{Log: slog.New(slog.DiscardHandler)}))
	}
	tr := newTrial(t, 5*time.Second, 0)
	dir := home.NodeDir(tr.dir, 0)
	config, err := home.ReadConfig(dir)
	tr.must(err)
	config.APITokenFile = "api.token"
	tr.must(os.WriteFile(filepath.Join(dir, config.APITokenFile), []byte(token), 0o600))
	tr.must(home.WriteConfig(dir, config))
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childEnv+"="+dir)
	tr.must(child.Start())
	defer child.Wait()
	defer child.Process.Kill()
	tr.start(1, 2, 3, 4)
	owner := tr.client(0).WithToken(token)
	tr.until("node 0 to be ready", func() bool { return owner.Ready(t.Context()) == nil })

	var held []net.Conn
	for range descriptors + 50 {
		if conn, err := net.DialTimeout("tcp", port(config), time.Second); err == nil {
			held = append(held, conn)
		}
	}
	time.Sleep(time.Second) // It accepts them.
	if open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", child.Process.Pid)); uint64(len(open)) > descriptors/2 {
		t.Errorf("the stranger has made the node open %d of its %d descriptors", len(open), descriptors)
	}
	tr.awaitEpoch(tr.Genesis.EpochAt(time.Now()) + 1)
	time.Sleep(4 * time.Second) // The epoch's first update comes.
	besieged, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := owner.Observe(besieged, []client.Observation{{Fingerprint: trialPrint}}, client.WaitDisk); err != nil {
		t.Errorf("while the stranger is there: %v", err)
	}
	for _, conn := range held {
		conn.Close()
	}

	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		if _, err = owner.Observe(t.Context(), []client.Observation{{Fingerprint: trialPrint}}, client.WaitDisk); err == nil {
			return
		}
	}
	t.Errorf("15 s after the stranger left: %v", err)
}
