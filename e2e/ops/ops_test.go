//go:build mail

package ops

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

const (
	contrib = "../../contrib/"
	peers   = 5
	// patience is only ever used up by a test that fails.
	patience = 2 * time.Minute
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

// run returns all that a program printed, and fails the test if the program fails.
func run(t *testing.T, stdin string, command ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Stdin = strings.NewReader(stdin)
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", strings.Join(command, " "), err, output)
	}
	return string(output)
}

func eventually(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", patience, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func start(t *testing.T) *cluster.Cluster {
	t.Helper()
	c, err := cluster.Start(t.Context(), cluster.Options{
		Header: trace.Header{Nodes: peers, Epoch: 120, Epochs: 1, Popular: 5.0 / peers, Rare: 2.0 / peers, Schemes: []string{"claim"}},
		Bin:    clustertest.Bin(t), Partitions: cluster.None,
	})
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(c.Deaths(), c.Close())) })
	clustertest.ShowLogsOnFailure(t, c.Dir())
	return c
}

// listSomething has every node claim one item, and waits until node 0 lists it.
func listSomething(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	spam := []client.Observation{{Fingerprint: strings.Repeat("ab", 20)}}
	eventually(t, func() (err error) {
		var got client.Results
		for i := peers - 1; i >= 0 && err == nil; i-- {
			got, err = client.New(c.API(i), nil).Observe(t.Context(), spam, client.WaitDisk)
		}
		if err == nil && got.Results[0].Status != client.Popular {
			err = errors.New("the item is " + got.Results[0].Status)
		}
		return err
	})
}
