package cli

import (
	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/node"
)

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
		opts.Log = log.open(cmd)
		return node.Run(cmd.Context(), dir, opts)
	}
	cmd.Flags().StringVar(&dir, "dir", ".", "the node's folder")
	cmd.Flags().BoolVar(&opts.Profile, "pprof", false, "serve profiles under /debug/pprof/, beside the API (or set "+node.ProfileEnv+")")
	return cmd
}
