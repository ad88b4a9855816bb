package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
)

// upNetwork is `tallylab up`, seen as an outside tool sees it.
type upNetwork struct {
	cluster.Manifest
	t        *testing.T
	lab, dir string
	up       *exec.Cmd
}

func startUp(t *testing.T) *upNetwork {
	n := &upNetwork{t: t, lab: filepath.Join(clustertest.Bin(t), "tallylab"), dir: t.TempDir()}
	n.up = n.spawn(n.lab, "up", "--nodes", "8", "--dir", n.dir)
	n.await("cluster.json appears", func() bool {
		text, err := os.ReadFile(filepath.Join(n.dir, "cluster.json"))
		return err == nil && json.Unmarshal(text, &n.Manifest) == nil
	})
	return n
}

func (n *upNetwork) spawn(command ...string) *exec.Cmd {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stderr = n.t.Output()
	if err := cmd.Start(); err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() {
		cmd.Process.Signal(syscall.SIGTERM)
		cmd.Wait()
	})
	return cmd
}

func (n *upNetwork) await(what string, holds func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			n.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// ended also holds for a zombie, which a container may have nobody to reap.
func ended(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err != nil || strings.Contains(string(stat), ") Z ")
}

func TestUpStampAndRestart(t *testing.T) {
	t.Parallel()
	n, spam := startUp(t), strings.Repeat("5a", 32)
	for i := range 5 {
		var body client.Observations
		text, err := exec.Command(n.lab, "stamp", "--dir", n.dir, "--node", strconv.Itoa(i), spam).Output()
		if err != nil || json.Unmarshal(text, &body) != nil {
			t.Fatalf("stamp printed %q: %v", text, err)
		}
		if answer, err := client.New(n.Nodes[i].API, nil).Observe(t.Context(), body.Observations, client.WaitDisk); err != nil || answer.Results[0].Error != "" {
			t.Fatalf("node %d answered %+v, %v", i, answer, err)
		}
	}
	last := n.Nodes[7]
	lists := func() bool {
		item, _ := client.New(last.API, nil).Lookup(t.Context(), spam, "")
		return item.Status == client.Popular
	}
	n.await("the item is listed", lists)

	if err := syscall.Kill(last.PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	n.await("up has reaped the node", func() bool { return syscall.Kill(last.PID, 0) != nil })
	n.spawn(last.Command...)
	n.await("the restarted node lists the item", lists)
}

func TestUpLeavesNoProcess(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			n := startUp(t)
			syscall.Kill(n.Nodes[0].PID, syscall.SIGSTOP)
			n.up.Process.Signal(signal)
			if err := n.up.Wait(); err != nil && signal != syscall.SIGKILL {
				t.Errorf("up ended with %v", err)
			}
			for _, node := range n.Nodes {
				n.await("node "+node.Dir+" has ended", func() bool { return ended(node.PID) })
			}
		})
	}
}
