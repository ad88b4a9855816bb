package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/live"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

func runCommand() *cobra.Command {
	var o cluster.Options
	var out string
	var resume, timed bool
	cmd := &cobra.Command{
		Use:   "run TRACE",
		Short: "Play a trace on real processes, and check the promises",
		Long: `Play a trace (a file, or - for standard input) on real processes, watch for two
more epochs, audit, and check the promises. The last line is the run's summary,
in JSON. The exit code is 0 only if every promise was checked and none was broken.

With --hosts, this machine runs and records only its share of the network, and
checks nothing: give all the machines' histories to ` + "`tallylab check`.",
		Example: "  tallylab trace churn --nodes 48 | tallylab run - --out churn",
		Args:    oneTrace,
		RunE: func(cmd *cobra.Command, args []string) error {
			return withTrace(cmd, args[0], func(lines *trace.Reader) error { return runLive(cmd, lines, o, out, resume, timed) })
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "", outHelp)
	flags.StringVar(&o.Dir, "dir", "", "keep the nodes' folders and logs in this `folder`")
	flags.StringSliceVar(&o.Hosts, "hosts", nil, "IPv4 `addresses` of the machines that share the network")
	flags.IntVar(&o.HostIndex, "host-index", 0, "this machine's place among --hosts, from 0")
	flags.TimeVar(&o.Start, "start", time.Time{}, []string{time.RFC3339}, "when epoch 1 begins, in RFC 3339; the same on every machine (default: as soon as all machines are there)")
	flags.BoolVar(&resume, "resume", false, "take up this machine's share again after a crash; give the same trace and flags")
	flags.BoolVar(&timed, "timed", false, "also record where the time goes, for 'tallylab time'")
	return cmd
}

// earlierHistory reads what a machine recorded before it died, and names its next file.
func earlierHistory(o cluster.Options, out, name string) (_ *history.History, next string, err error) {
	if len(o.Hosts) <= 1 || o.Dir == "" || out == "" {
		return nil, "", errors.New("--resume needs the --hosts, --dir and --out of the run that died")
	}
	first := filepath.Join(out, name)
	resumed, _ := filepath.Glob(first + ".*")
	h, err := history.ReadFiles(append([]string{first}, resumed...)...)
	return h, fmt.Sprintf("%s.%d", name, len(resumed)+1), err
}

func runLive(cmd *cobra.Command, lines *trace.Reader, o cluster.Options, out string, resume, timed bool) (err error) {
	if err := lines.Header.Serves(trace.Share{Machine: o.HostIndex, Of: len(o.Hosts)}); err != nil {
		return err
	}
	name, shared := "history", len(o.Hosts) > 1
	if shared {
		name = fmt.Sprintf("history-%d", o.HostIndex)
	}
	var earlier *history.History
	if resume {
		if earlier, name, err = earlierHistory(o, out, name); err != nil {
			return err
		}
	}
	file, err := createHistory(out, name)
	if err != nil {
		return err
	}
	defer file.Close()

	o.Header = lines.Header
	announce := progress(cmd)
	announce(fmt.Sprintf("starting a network of %d nodes", o.Header.Nodes))
	undo := live.HoldBack(o.Header.Nodes / max(1, len(o.Hosts)))
	h, err := live.Run(cmd.Context(), live.Options{Cluster: o, Next: lines.Next, History: file, Earlier: earlier, Timed: timed, Progress: announce})
	undo()
	if shared && h != nil {
		fmt.Fprintf(cmd.OutOrStdout(), "%s is this machine's history; give every machine's to `tallylab check`\n", file.Name())
		return err
	}
	return conclude(cmd, file, h, err)
}
