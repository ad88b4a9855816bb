package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/roster"
)

func upCommand() *cobra.Command {
	o := cluster.Options{Partitions: cluster.None}
	var epoch, window time.Duration
	cmd := &cobra.Command{
		Use:   "up --nodes N --dir D",
		Short: "Run a local network of real nodes until SIGINT or SIGTERM",
		Long: "Run a local network of real nodes until SIGINT or SIGTERM.\n\n" +
			"When all are ready it writes D/cluster.json, with each node's API, process id, folder,\n" +
			"and the command that starts it again. It does not restart a node that dies.",
		Example: "  tallylab up --nodes 24 --dir /tmp/net",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			h := &o.Header
			h.Epoch, h.Window, h.Epochs = epoch.Seconds(), window.Seconds(), 1
			h.Popular, h.Rare = workload.Thresholds(h.Nodes, h.Popular, h.Rare)
			return up(cmd, o)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Header.Nodes, "nodes", 24, "number of peers")
	flags.StringVar(&o.Dir, "dir", "", "folder for the nodes' folders and logs (required)")
	flags.DurationVar(&epoch, "epoch", 10*time.Second, "length of an epoch")
	flags.Var((*roster.WindowFlag)(&window), "window", windowHelp)
	flags.Float64Var(&o.Header.Popular, "popular", 0, popularHelp)
	flags.Float64Var(&o.Header.Rare, "rare", 0, rareHelp)
	flags.StringSliceVar(&o.Header.Schemes, "schemes", nil, "evidence that the network accepts: stamp (the default), claim, or both")
	flags.StringToIntVar(&o.Header.CustomSizes, "size", nil, sizeHelp)
	flags.Uint64Var(&o.Header.Seed, "seed", 1, "seed of the keys, which are therefore not secret")
	flags.StringSliceVar(&o.Hosts, "hosts", nil, "IPv4 addresses of the machines, if the network spans several")
	flags.IntVar(&o.HostIndex, "host-index", 0, "which of --hosts this machine is, from 0")
	flags.TimeVar(&o.Start, "start", time.Time{}, []string{time.RFC3339}, "when epoch 1 begins, in RFC 3339; needed with --hosts")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}

func up(cmd *cobra.Command, o cluster.Options) (err error) {
	ctx, out := cmd.Context(), cmd.OutOrStdout()
	o.CaughtUp = true
	c, err := cluster.Start(ctx, o)
	if ctx.Err() != nil && err != nil {
		return nil // Being told to stop is how this command ends.
	} else if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, c.Close()) }()
	if err := c.WriteManifest(); err != nil {
		return err
	}
	g, nodes, first := c.Genesis(), o.Header.Nodes, o.HostIndex
	fmt.Fprintf(out, "%d nodes are ready. Epochs last %v, and a listing takes %d holders.\n", nodes, g.Epoch, c.Roster().Sizes.Threshold())
	fmt.Fprintf(out, "They are described in %s. To deliver a message to one:\n\n", filepath.Join(o.Dir, cluster.ManifestFile))
	fmt.Fprintf(out, "  tallylab stamp --dir %s --node %d $(echo spam | sha256sum | cut -c-64) |\n", o.Dir, first)
	fmt.Fprintf(out, "    curl -H 'Content-Type: application/json' -d @- %s/v1/observations\n\nCtrl-C stops them all.\n", c.API(first))
	<-ctx.Done()
	return nil
}
