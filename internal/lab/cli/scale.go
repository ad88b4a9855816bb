package cli

import (
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/sim"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/roster"
)

func scaleCommand() *cobra.Command {
	var o sim.SliceOptions
	cmd := &cobra.Command{
		Use:   "scale WORKLOAD",
		Short: "Simulate a slice of a network that is too large to simulate whole",
		Long: `Run one jury and a few committees of a large network in the simulator, with a model
in place of all other peers, and print a line of JSON. docs/scale.md says what is modelled.
It fails if promise 2, 3 or 4 is broken. The workloads: ` + strings.Join(sim.SliceWorkloads, ", ") + ".",
		Example: "  tallylab scale failures --nodes 10000",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			o.Workload, o.Progress = args[0], progress(cmd)
			result, err := sim.RunSlice(cmd.Context(), o)
			if err != nil {
				return err
			}
			if len(result.Violations) > 0 {
				err = errors.New(strings.Join(result.Violations, "\n"))
			}
			return errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(result))
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Nodes, "nodes", 400_000, "peers on the roster, from 1,000")
	flags.Uint64Var(&o.Seed, "seed", 1, "decides all that is left to chance")
	flags.StringVar(&o.Scheme, "scheme", "", schemeHelp)
	flags.DurationVar(&o.Epoch, "epoch", 5*time.Minute, "length of an epoch; the first jury of each one runs")
	flags.Var((*roster.WindowFlag)(&o.Window), "window", windowHelp)
	flags.StringVar(&o.Trust, "trust", "", "with claims, 'default' for the trust of 'tallyfold init'")
	flags.BoolVar(&o.Traced, "traced", false, "have the campaigns of 'tallylab trace', and not the roster's planned listings")
	flags.Float64Var(&o.Fakes, "fakes", workload.DefaultJunk, "with claims, made-up items a second from each liar that does not run")
	flags.DurationVar(&o.From, "from", 0, "how far into the first epoch the peers start")
	flags.DurationVar(&o.For, "for", 40*time.Second, "how long audited campaigns go on; the run takes 25 s more")
	flags.DurationVar(&o.Overtime, "overtime", 0, "how much longer the run may go on, while a popular item is unlisted or miscounted")
	flags.IntVar(&o.Homes, "homes", 6, "committees that run so as to count audited campaigns")
	flags.Float64Var(&o.Junk, "junk", workload.DefaultJunk, "in the junk workloads, items a second to each liar")
	flags.StringToIntVar(&o.CustomSizes, "size", nil, "set one of the roster's sizes, as `NAME=N`, as in the command trace")
	flags.BoolVar(&o.Calm, "calm", false, "no loss, no wrong clocks and hardly any delay, as among processes on one machine")
	flags.BoolVar(&o.Sites, "sites", false, "three sites, with a round trip of 100 ms and 1% loss between them, and no other weather")
	cmd.MarkFlagsMutuallyExclusive("calm", "sites")
	return cmd
}
