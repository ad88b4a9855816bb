package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/node"
)

func newRun() *cobra.Command {
	var (
		dir   string
		level slog.Level
		opts  node.Options
	)
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Run a node",
		Long: `Run the node whose folder is --dir, until SIGINT or SIGTERM.

SIGHUP makes it read its keys/ and shares/ again.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			opts.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
			return node.Run(cmd.Context(), dir, opts)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", ".", "the node's folder")
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	cmd.Flags().BoolVar(&opts.Profile, "pprof", false, "serve profiles under /debug/pprof/, beside the API (or set "+node.ProfileEnv+")")
	return cmd
}
