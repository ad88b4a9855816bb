package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/sim"
	"tallyfold.org/tallyfold/internal/node/thrift"
)

const (
	// soakGCPercent trades memory for speed: each run is small, and makes much garbage.
	soakGCPercent = 400
	// seedBytes is about the heap that one run then takes.
	seedBytes = 256 << 20
)

func soakCommand() *cobra.Command {
	var from, seeds, replay uint64
	var limit time.Duration
	var out string
	var reckless, rosters, likeInit bool
	cmd := &cobra.Command{
		Use:   "soak",
		Short: "Simulate many random traces, and print the replay command of any failure",
		Long: `Simulate a random small trace for each seed, with liars, faults and mishaps, on
every core. A seed fails if it breaks a promise or a peer panics. One seed need
not test every promise, but together they must.

The seed also draws the kind of network: its scheme, whether it samples, its hops
and juries, and whether its hardware is slow or starved.`,
		Example: "  tallylab soak --seeds 200\n  tallylab soak --replay 137 --out seed-137",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, run, command := cmd.Context(), sim.RunSeed, "tallylab soak"
			if likeInit && rosters {
				run, command = sim.RunInitRosterSeed, command+" --init --rosters"
			} else if reckless {
				run, command = sim.RunRecklessSeed, command+" --reckless"
			} else if rosters {
				run, command = sim.RunRosterSeed, command+" --rosters"
			} else if likeInit {
				run, command = sim.RunInitSeed, command+" --init"
			}
			if cmd.Flags().Changed("replay") {
				return simulate(cmd, out, func() (*history.History, error) { return run(ctx, replay) })
			}
			if limit > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, limit)
				defer cancel()
			}
			debug.SetGCPercent(soakGCPercent)
			thrift.UseHugePages(int(min(seeds, uint64(runtime.GOMAXPROCS(0)))) * seedBytes)
			totals := &soakTotals{out: cmd.OutOrStdout(), command: command, began: time.Now(), checked: map[check.Key]int{}, violations: map[check.Key]int{}}
			sim.Soak(ctx, from, seeds, run, totals.add, totals.stopped)
			return errors.Join(totals.conclude(), context.Cause(cmd.Context()))
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&from, "from", 1, "the first `seed`")
	flags.Uint64Var(&seeds, "seeds", 10000, "how many seeds to run")
	flags.DurationVar(&limit, "for", 0, "stop after this long, even with seeds left")
	flags.Uint64Var(&replay, "replay", 0, "run this one `seed`, and write its history and report")
	flags.StringVar(&out, "out", "", "with --replay, the "+outHelp)
	// This gains the hardest small networks. It is off because a few of them fail by luck alone, as N33 and N51 do.
	// Turn it on to look for bugs that only those have. See journal/bugs/liars-surround-a-few-of-a-sparse-network.md.
	flags.BoolVar(&reckless, "reckless", false, "give every sparse network 20 links and a third of liars, though luck may then break a promise")
	// This gains eleven times as many roster changes. It is off because those seeds take twice as long, and tests name the others.
	// Turn it on after changing how versions take over. See journal/rosters-in-traces.md.
	flags.BoolVar(&rosters, "rosters", false, "give every seed roster changes, and not one in eleven")
	// No seed draws a window or the default trust, since that would change the seeds that tests name.
	flags.BoolVar(&likeInit, "init", false, "give every seed the claims and the trust of 'tallyfold init', and a window of an hour")
	cmd.MarkFlagsMutuallyExclusive("reckless", "rosters")
	cmd.MarkFlagsMutuallyExclusive("reckless", "init")
	return cmd
}

type soakTotals struct {
	out   io.Writer
	began time.Time
	// command replays a seed, given --replay.
	command string

	mu                  sync.Mutex
	runs, failed        int
	checked, violations map[check.Key]int
}

func (t *soakTotals) add(seed uint64, h *history.History, err error) {
	const announceEvery = 500 // seeds
	res := new(check.Result)
	if err == nil {
		if res = check.Run(h); len(res.Violations) > 0 {
			err = fmt.Errorf("%s: %s", res.Violations[0].Key, res.Violations[0].Text)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, k := range check.Keys {
		t.checked[k] += res.Summary.Checked.Of(k)
		t.violations[k] += res.Summary.Violations.Of(k)
	}
	if err != nil {
		t.failed++
		fmt.Fprintf(t.out, "FAILED %v\n  replay%s: %s --replay %d\n", err, atCommit(), t.command, seed)
	}
	if t.runs++; t.runs%announceEvery == 0 {
		fmt.Fprintln(t.out, t.progress())
	}
}

func (t *soakTotals) stopped(seed uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fmt.Fprintf(t.out, "seed %d was still running\n  replay%s: %s --replay %d\n", seed, atCommit(), t.command, seed)
}

func (t *soakTotals) progress() string {
	return fmt.Sprintf("%d seeds in %v, %d failed", t.runs, time.Since(t.began).Round(time.Second), t.failed)
}

func (t *soakTotals) conclude() (err error) {
	for _, k := range check.Keys {
		fmt.Fprintf(t.out, "%-10s %12d cases %6d violations  %s\n", k, t.checked[k], t.violations[k], k.Claim())
		if t.checked[k] == 0 {
			err = fmt.Errorf("no seed tested %s; run more of them", k)
		}
	}
	fmt.Fprintln(t.out, t.progress())
	if t.failed > 0 {
		return fmt.Errorf("%d of %d seeds failed", t.failed, t.runs)
	}
	return err
}

// atCommit names this program's commit, if it knows it: a seed replays only there.
func atCommit() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				return fmt.Sprintf(" at commit %.7s", s.Value)
			}
		}
	}
	return ""
}
