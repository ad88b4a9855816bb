package cli

import (
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/node"
)

// runMemoryBytes has the collector keep a node that liars have filled within a machine of 2 GiB. By default garbage would double it.
const runMemoryBytes = 1600 << 20

func newRun() *cobra.Command {
	var (
		dir  string
		opts node.Options
	)
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Run a node",
		Long: `Run the node whose folder is --dir, until SIGINT or SIGTERM.

SIGHUP makes it read its keys/ again.`,
		Args: cobra.NoArgs,
	}
	log := newLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		opts.Log = log.logger(cmd.ErrOrStderr())
		if os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(runMemoryBytes)
		}
		return node.Run(cmd.Context(), dir, opts)
	}
	cmd.Flags().StringVar(&dir, "dir", ".", "the node's folder")
	cmd.Flags().BoolVar(&opts.Profile, "pprof", false, "serve profiles under /debug/pprof/, beside the API (or set "+node.ProfileEnv+")")
	return cmd
}
