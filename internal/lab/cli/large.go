package cli

import (
	"encoding/json"
	"errors"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/scale"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

// A large simulation collects its garbage seldom, until it nears 24 GiB.
const largeGCPercent, largeMemory = 400, 20 << 30

func largeCommand() *cobra.Command {
	var story scale.Story
	var o scale.Options
	cmd := &cobra.Command{
		Use:   "large [TRACE]",
		Short: "Simulate a slice of a network of up to 400,000 peers",
		Long: `Play a slice of a large network's committees, with their jury and all their
holders, and print the outcome and each role's load as JSON. Without a trace it
plays the story of docs/scale.md, in which a third of the peers lie.`,
		Example: "  tallylab sim large --peers 10000 > 10000.json",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			debug.SetGCPercent(largeGCPercent)
			debug.SetMemoryLimit(largeMemory)
			o.Progress = progress(cmd)
			show := func(r *scale.Result, err error) error {
				if err != nil {
					return err
				}
				return errors.Join(json.NewEncoder(cmd.OutOrStdout()).Encode(r), r.Err())
			}
			if len(args) == 0 {
				return show(scale.Run(cmd.Context(), story, o))
			}
			return withTrace(cmd, args[0], func(lines *trace.Reader) error {
				return show(scale.Replay(cmd.Context(), lines.Header, lines.Next, o))
			})
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Slice, "slice", 8, "how many committees to play")
	flags.DurationVar(&o.Reach, "reach", scale.WideArea, "half the longest delay between two peers")
	flags.Uint64Var(&o.Seed, "seed", 1, "decides all that is left to chance")
	flags.IntVar(&story.Peers, "peers", 400_000, "the size of the network")
	flags.DurationVar(&story.Epoch, "epoch", 5*time.Minute, "the length of an epoch")
	flags.IntVar(&story.Epochs, "epochs", 3, "how many epochs have mail; two more are watched")
	flags.IntVar(&story.Items, "items", 50_000, "popular items an epoch, in the whole network")
	flags.IntVar(&story.Fakes, "fakes", 10_000, "made-up items that each liar claims in an epoch")
	flags.StringVar((*string)(&story.Focus), "focus", string(scale.Whole), "whole, courts (a panel's and the jury's full load) or margins (items near the thresholds)")
	return cmd
}
