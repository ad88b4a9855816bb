package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/live"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// matrix plays one workload after another.
type matrix struct {
	workload.Options
	schemes  []string
	machines int
	out      string
}

func matrixCommand() *cobra.Command {
	var m matrix
	cmd := &cobra.Command{
		Use:   "matrix [WORKLOAD...]",
		Short: "Play each built-in workload under each scheme, on real processes",
		Long: `Play each built-in workload, or those named, under each scheme on real processes, and print
a line for each run. The exit code is 0 only if every run checked every promise and broke none.`,
		Example:   "  tallylab matrix --nodes 200\n  tallylab matrix hostile partition --nodes 36 --machines 3",
		ValidArgs: workload.Names(),
		Args:      cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, names []string) error {
			if len(names) == 0 {
				names = workload.Names()
			}
			return m.run(cmd.Context(), cmd.OutOrStdout(), names)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&m.Nodes, "nodes", workload.DefaultNodes, "number of peers")
	flags.DurationVar(&m.Epoch, "epoch", workload.DefaultEpoch, "length of an epoch")
	flags.IntVar(&m.Epochs, "epochs", 0, "number of epochs (default: each workload's, 4 to 6)")
	flags.Uint64Var(&m.Seed, "seed", 1, "the seed of every trace")
	flags.StringSliceVar(&m.schemes, "schemes", []string{"stamp", "claim"}, "the evidence to play each under")
	flags.IntVar(&m.machines, "machines", 1, "play as so many machines would, each on a loopback address")
	flags.StringVar(&m.out, "out", "out/matrix", "`folder` for each run's history, verdict and report")
	return cmd
}

func (m matrix) run(ctx context.Context, out io.Writer, names []string) error {
	if m.machines < 1 || m.machines > 250 {
		return fmt.Errorf("--machines is %d; it must be from 1 to 250", m.machines)
	}
	defer live.HoldBack(m.Nodes)()
	fmt.Fprintln(out, "workload      scheme  items  flag p99  saved p99  CPU %  kB/s   MiB  busy %  verdict")
	failed := 0
	for _, name := range names {
		for _, m.Scheme = range m.schemes {
			res, err := m.play(ctx, name)
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			verdict := "kept"
			if err != nil {
				verdict, _, _ = strings.Cut("FAILED: "+err.Error(), "\n")
				failed++
			}
			fmt.Fprintf(out, "%-13s %-6s %s  %s\n", name, m.Scheme, figures(res), verdict)
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d runs failed; see %s", failed, m.out)
	}
	return nil
}

func figures(res *check.Result) string {
	if res == nil {
		res = new(check.Result)
	}
	s, busy := res.Summary, 0.0
	if len(res.Machines) > 0 {
		busy = 100 * res.Machines[0].Busy
	}
	return fmt.Sprintf("%6d %9.2f %10.2f %6.1f %5.0f %5.0f %7.0f",
		s.Checked.Listed, s.FlagS.P99, s.SavedS.P99, s.CPUPercent.Mean, s.RxKBPerS.Mean, s.RSSMiB.Mean, busy)
}

// play makes one run, and leaves its files in a folder of its own.
func (m matrix) play(ctx context.Context, name string) (*check.Result, error) {
	dir := filepath.Join(m.out, name+"-"+m.Scheme)
	var hosts []string
	for block := rand.IntN(256); m.machines > 1 && len(hosts) < m.machines; {
		hosts = append(hosts, fmt.Sprintf("127.254.%d.%d", block, len(hosts)+1)) // No cluster leases 127.254.
	}
	paths, errs := make([]string, m.machines), make([]error, m.machines)
	var machines sync.WaitGroup
	for i := range m.machines {
		paths[i] = filepath.Join(dir, fmt.Sprint("history-", i))
		machines.Go(func() { errs[i] = m.playShare(ctx, name, cluster.Options{Hosts: hosts, HostIndex: i}, paths[i]) })
	}
	machines.Wait()
	runErr := errors.Join(errs...)
	h, err := history.ReadRun(paths...)
	if err != nil {
		return nil, errors.Join(runErr, err)
	}
	res := check.Run(h)
	var verdict strings.Builder
	_ = res.Print(&verdict) // A Builder never fails.
	if runErr != nil {
		fmt.Fprintln(&verdict, runErr)
	}
	err = os.WriteFile(filepath.Join(dir, "verdict"), []byte(verdict.String()), 0o644)
	return res, errors.Join(runErr, res.Err(), err, writeReport(filepath.Join(dir, "report.html"), h, res))
}

func (m matrix) playShare(ctx context.Context, name string, o cluster.Options, path string) error {
	m.Share = trace.Share{Machine: o.HostIndex, Of: len(o.Hosts)}
	w, err := workload.New(name, m.Options)
	if err != nil {
		return err
	}
	file, err := createHistory(filepath.Split(path))
	if err != nil {
		return err
	}
	next, stop := w.Lines()
	defer stop()
	o.Header = w.Header
	_, err = live.Run(ctx, live.Options{Cluster: o, Next: next, History: file})
	return errors.Join(err, file.Close())
}
