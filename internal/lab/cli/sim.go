package cli

import (
	"cmp"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/sim"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

func simCommand() *cobra.Command {
	var o sim.Options
	var out string
	var limits trace.Limits
	var perMachine int
	var starve []time.Duration
	cmd := &cobra.Command{
		Use:   "sim TRACE",
		Short: "Play a trace in the simulator, and check the promises",
		Long: `Do what run does, with the same peers, liars and checker, on a simulated clock,
network and disks. The seed draws the delays, losses and clock errors, and the
same trace and seed replay exactly.

Nodes are charged CPU time for what they do. With --cores or --speed that work
takes simulated time, so a node with too much of it runs late. Limits given here
replace all those of the trace's header.`,
		Example: `  tallylab trace hostile --nodes 48 --rate 1 | tallylab sim - --seed 7
  tallylab trace steady --nodes 48 | tallylab sim - --per-machine 48 --cores 2 --speed 0.1
  tallylab trace steady --nodes 48 --epochs 6 | tallylab sim - --starve 20s,50s`,
		Args: oneTrace,
		RunE: func(cmd *cobra.Command, args []string) error {
			if o.Starve = starve != nil; o.Starve && len(starve) != 2 {
				return errors.New("--starve takes two times, such as 10s,30s")
			}
			return withTrace(cmd, args[0], func(lines *trace.Reader) error {
				if err := lines.Header.Serves(trace.Share{}); err != nil {
					return err
				}
				o.Header, o.Next, o.Progress = lines.Header, lines.Next, progress(cmd)
				o.Header.PerMachine = cmp.Or(perMachine, o.Header.PerMachine)
				o.Header.Limits = cmp.Or(limits, o.Header.Limits)
				if o.Starve {
					o.Header.Overload = &trace.Overload{From: starve[0].Seconds(), To: starve[1].Seconds()}
				}
				return simulate(cmd, out, func() (*history.History, error) { return sim.Run(cmd.Context(), o) })
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "", outHelp)
	flags.Uint64Var(&o.Seed, "seed", 1, "decides all that the trace leaves to chance")
	flags.BoolVar(&o.Mishaps, "mishaps", false, "add a few one-way cuts, wrong clocks, and failing, damaged or old disks")
	flags.IntVar(&perMachine, "per-machine", 0, "nodes that share one machine's cores and disk (default: the trace's, or 1)")
	flags.IntVar(&limits.Cores, "cores", 0, "cores of a machine")
	flags.Float64Var(&limits.Speed, "speed", 0, "of a core, where 1 is the core on which costs were measured")
	flags.Float64Var(&limits.SyncsPerS, "syncs", 0, "syncs a second that a machine's disk can do")
	flags.Float64Var(&limits.DiskMiBPerS, "disk-mib", 0, "MiB a second that a machine's disk can write")
	flags.Float64Var(&limits.MbitPerS, "mbit", 0, "Mbit a second of each node, each way")
	flags.DurationSliceVar(&starve, "starve", nil, "declare an overload between two `times`, and give honest nodes a third of the CPU that they need meanwhile")
	flags.BoolVar(&o.Calm, "calm", false, "no loss, no wrong clocks and hardly any delay, as among processes on one machine")
	flags.BoolVar(&o.Sites, "sites", false, "three sites, with a round trip of 100 ms and 1% loss between them, and no other weather")
	cmd.MarkFlagsMutuallyExclusive("calm", "sites")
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
