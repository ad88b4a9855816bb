package cli

import (
	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/timing"
)

func timeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "time HISTORY...",
		Short: "Say where the time of a run went",
		Long: `Print, as Markdown, how long popular items took over each phase of their way, how
the nodes spent their time, and what the slowest items and nodes had in common.
Give the history of a run with --timed, or one for each of its machines.`,
		Example: "  tallylab trace siege --nodes 48 | tallylab run - --timed --out siege\n  tallylab time siege/history",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			h, err := history.ReadRun(paths...)
			if err != nil {
				return err
			}
			return timing.Write(cmd.OutOrStdout(), h, check.Times(h))
		},
	}
}
