package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/liar/process"
)

func liarCommand() *cobra.Command {
	var dir, den string
	cmd := &cobra.Command{
		Use:   "liar --dir FOLDER --den FOLDER",
		Short: "Run a node that lies",
		Long: `Run a node that follows the protocol until an attack in the den names it.
` + "`tallylab run`" + ` starts one for each of a trace's liars.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return process.Run(cmd.Context(), dir, den, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
		},
	}
	cmd.Flags().StringVar(&dir, "dir", ".", "the node's folder")
	cmd.Flags().StringVar(&den, "den", "den", "the folder that the liars share")
	return cmd
}
