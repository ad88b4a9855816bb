package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/sim"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

func simCommand() *cobra.Command {
	var o sim.Options
	var out string
	cmd := &cobra.Command{
		Use:   "sim TRACE",
		Short: "Play a trace in the simulator, and check the promises",
		Long: `Do what run does, with the same peers, liars and checker, on a simulated clock,
network and disks. The seed draws the delays, losses and clock errors, and the
same trace and seed replay exactly.`,
		Example: "  tallylab trace hostile --nodes 48 --rate 1 | tallylab sim - --seed 7",
		Args:    oneTrace,
		RunE: func(cmd *cobra.Command, args []string) error {
			return withTrace(cmd, args[0], func(lines *trace.Reader) error {
				o.Header, o.Next, o.Progress = lines.Header, lines.Next, progress(cmd)
				return simulate(cmd, out, func() (*history.History, error) { return sim.Run(cmd.Context(), o) })
			})
		},
	}
	cmd.AddCommand(largeCommand(), plotCommand(), calibrateCommand())
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "", outHelp)
	flags.Uint64Var(&o.Seed, "seed", 1, "decides all that the trace leaves to chance")
	flags.BoolVar(&o.Mishaps, "mishaps", false, "add a few one-way cuts, wrong clocks, and failing, damaged or old disks")
	flags.Float64Var(&o.Patient, "patient", 0, "the share of nodes whose links outlast a cut of 20 s, as on Linux 6.15")
	return cmd
}

// simulate runs a simulation, saves its history in dir, and judges it.
func simulate(cmd *cobra.Command, dir string, run func() (*history.History, error)) error {
	file, err := createHistory(dir, "history")
	if err != nil {
		return err
	}
	defer file.Close()
	h, err := run()
	if h != nil {
		err = errors.Join(err, history.Write(file, h))
	}
	return conclude(cmd, file, h, err)
}
