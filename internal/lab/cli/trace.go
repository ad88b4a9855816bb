package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/roster"
)

func traceCommand() *cobra.Command {
	var o workload.Options
	var liars float64
	var share string
	cmd := &cobra.Command{
		Use:       "trace NAME",
		Short:     "Print a built-in workload as a trace",
		Long:      "Print a built-in workload as a trace. All are built on the steady one.\n\n" + workloadTable(),
		Example:   "  tallylab trace hostile --nodes 48 --seed 7 | tallylab run -",
		ValidArgs: workload.Names(),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) != 1 {
				return fmt.Errorf("name one workload: %s", strings.Join(workload.Names(), ", "))
			}
			if cmd.Flags().Changed("liars") {
				o.Liars = &liars
			}
			if share != "" {
				var err error
				if o.Share, err = trace.ParseShare(share); err != nil {
					return err
				}
			}
			w, err := workload.New(args[0], o)
			if err != nil {
				return err
			}
			return w.WriteTrace(interruptible{cmd.Context(), cmd.OutOrStdout()})
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Nodes, "nodes", workload.DefaultNodes, "number of peers")
	flags.DurationVar(&o.Epoch, "epoch", workload.DefaultEpoch, "length of an epoch")
	flags.Var((*roster.WindowFlag)(&o.Window), "window", windowHelp)
	flags.IntVar(&o.Epochs, "epochs", 0, "number of epochs (default: the workload's, mostly 4 to 6)")
	flags.Uint64Var(&o.Seed, "seed", 1, "the same seed gives the same trace")
	flags.Float64Var(&o.Popular, "popular", 0, popularHelp)
	flags.Float64Var(&o.Rare, "rare", 0, rareHelp)
	flags.Float64Var(&o.Rate, "rate", workload.DefaultRate, "deliveries a second to the average peer")
	flags.Float64Var(&o.Junk, "junk", 0, "in the junk workloads, items a second to each liar (default 33; 14 in junk-paced)")
	flags.Float64Var(&o.Fakes, "fakes", 0, "made-up items a second from each liar that floods (default: 10,000 an epoch)")
	flags.StringVar(&o.Trust, "trust", "", "'default' for the trust of 'tallyfold init' (default: any claims, or one source, make an item popular)")
	flags.Float64Var(&liars, "liars", 0, "share of peers that lie, up to 0.5 (default: a third, but none in steady)")
	flags.StringToIntVar(&o.Sizes, "size", nil, sizeHelp)
	flags.IntVar(&o.Like, "like", 0, "take the shape and the load of a network of `N` peers")
	flags.StringVar(&o.As, "as", "", "with --like, whose load is as in that network: ordinary (the default) or juror")
	flags.StringVar(&o.Scheme, "scheme", "", schemeHelp)
	flags.StringVar(&share, "share", "", "print only what machine K of M needs, as `K/M`: for a run with --host-index K and M --hosts")
	return cmd
}

const (
	popularHelp = "share of honest peers from which an item must be listed (default 0.005; 5/N below 1,000 peers)"
	sizeHelp    = "set one of the roster's sizes, as `NAME=N`: hops, links, paths, committee_size, juries, jury_size, rate_ppm, need, sample..."
	schemeHelp  = "the network's evidence: stamp (the default) or claim"
	windowHelp  = "for how long copies count together, up to 7d (default: one epoch)"
	rareHelp    = "share of honest peers below which it must not be (default two fifths of --popular)"
)

func workloadTable() string {
	var rows []string
	for _, name := range workload.Names() {
		rows = append(rows, fmt.Sprintf("  %-13s %s", name, workload.About(name)))
	}
	return strings.Join(rows, "\n")
}

// interruptible lets Ctrl-C end a long stream of output.
type interruptible struct {
	ctx context.Context
	out io.Writer
}

func (w interruptible) Write(p []byte) (int, error) {
	if err := context.Cause(w.ctx); err != nil {
		return 0, err
	}
	return w.out.Write(p)
}
