package live

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// TestResume runs three machines' shares on loopback. One dies in the middle of
// the trace, losing the end of its history, and is resumed.
func TestResume(t *testing.T) { testResume(t, history.Restart) }

func TestResumeOnANewDisk(t *testing.T) { testResume(t, history.Wipe) }

func testResume(t *testing.T, back string) {
	t.Parallel()
	const epoch = 8 * time.Second
	w, err := workload.New("steady", workload.Options{Nodes: 12, Epoch: epoch, Epochs: 2, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	network := cluster.Options{Header: w.Header, Bin: clustertest.Bin(t), Start: time.Now().Truncate(time.Second)}
	for host, block := 1, rand.IntN(250); host <= 3; host++ {
		network.Hosts = append(network.Hosts, fmt.Sprintf("127.253.%d.%d", block, host))
	}
	death := network.Start.Add(2*epoch + flushEvery + 3*time.Second)

	// share returns what a machine had flushed by the time that it ended.
	share := func(ctx context.Context, o cluster.Options, earlier *history.History) *history.History {
		next, stop := w.Lines()
		defer stop()
		file := &mortalFile{ctx: ctx}
		if _, err := Run(ctx, Options{Cluster: o, Next: next, History: file, Earlier: earlier}); err != nil && ctx.Err() == nil {
			t.Error(err)
		}
		h, err := history.Read(&file.written)
		if err != nil {
			t.Error(err)
		}
		return h
	}
	parts := make([]*history.History, len(network.Hosts)+1)
	var machines sync.WaitGroup
	for i := range network.Hosts {
		o := network
		o.HostIndex, o.Dir = i, t.TempDir()
		machines.Go(func() {
			var earlier *history.History
			if i == len(network.Hosts)-1 {
				ctx, cancel := context.WithDeadline(t.Context(), death)
				defer cancel()
				earlier = share(ctx, o, nil)
				if parts[i+1] = earlier; back == history.Wipe {
					o.Dir = t.TempDir()
				}
			}
			parts[i] = share(t.Context(), o, earlier)
		})
	}
	if machines.Wait(); t.Failed() {
		return
	}
	h, err := history.Merge(parts...)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(h.Faults, func(f history.Fault) bool { return f.Kind == back && len(f.Peers) == 4 && f.Began < 3*epoch }) {
		t.Errorf("the machine's %s is not among the faults: %v", back, h.Faults)
	}
	res := check.Run(h)
	if s := res.Summary; res.Err() != nil {
		t.Errorf("checked %+v, and found %v: %v", s.Checked, res.Violations, res.Err())
	}
}

// TestALostMachine runs three of four machines' shares. The other never starts.
func TestALostMachine(t *testing.T) {
	t.Parallel()
	w, err := workload.New("steady", workload.Options{Nodes: 16, Epoch: 8 * time.Second, Epochs: 1, Rate: 4, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	network := cluster.Options{Header: w.Header, Bin: clustertest.Bin(t), Start: time.Now().Truncate(time.Second)}
	for host, block := 1, rand.IntN(250); host <= 4; host++ {
		network.Hosts = append(network.Hosts, fmt.Sprintf("127.252.%d.%d", block, host))
	}
	h, err := history.ReadRun(playShares(t, w, network, len(network.Hosts)-1)...)
	if err != nil {
		t.Fatal(err)
	}
	if verdict := check.Run(h).Verdict(check.NotListed); verdict != check.Untested {
		t.Errorf("without the trace, promise 2 is %s", verdict)
	}

	var text bytes.Buffer
	if err := w.WriteTrace(&text); err != nil {
		t.Fatal(err)
	}
	lines, err := trace.NewReader(&text)
	if err == nil {
		err = h.AddLostMail(lines)
	}
	if err != nil {
		t.Fatal(err)
	}
	res := check.Run(h)
	if s := res.Summary; len(res.Violations) > 0 || s.LostPeers != 4 || s.Checked.Listed == 0 || res.Verdict(check.NotListed) != check.Kept {
		t.Errorf("lost %d peers, checked %+v, and found %v", s.LostPeers, s.Checked, res.Violations)
	}
}

// playShares runs those of the first few machines, and returns their histories' files.
func playShares(t *testing.T, w *workload.Workload, network cluster.Options, shares int) (paths []string) {
	var machines sync.WaitGroup
	for i := range shares {
		o := network
		o.HostIndex, o.Dir = i, t.TempDir()
		file, err := os.Create(filepath.Join(o.Dir, "history"))
		if err != nil {
			t.Fatal(err)
		}
		paths = append(paths, file.Name())
		machines.Go(func() {
			next, stop := w.Lines()
			defer stop()
			_, err := Run(t.Context(), Options{Cluster: o, Next: next, History: file})
			if err = errors.Join(err, file.Close()); err != nil {
				t.Error(err)
			}
		})
	}
	if machines.Wait(); t.Failed() {
		t.FailNow()
	}
	return paths
}

// mortalFile takes no more once its context has ended.
type mortalFile struct {
	ctx     context.Context
	written bytes.Buffer
}

func (f *mortalFile) Write(p []byte) (int, error) {
	if err := f.ctx.Err(); err != nil {
		return 0, err
	}
	return f.written.Write(p)
}
