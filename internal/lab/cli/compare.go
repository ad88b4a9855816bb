package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/compare"
)

func compareCommand() *cobra.Command {
	var o compare.Options
	var harms bool
	cmd := &cobra.Command{
		Use:   "compare",
		Short: "Run Tallyfold, pyzord and Rspamd's fuzzy storage side by side",
		Long: "Run Tallyfold, pyzord and Rspamd's fuzzy storage side by side.\n\n" +
			"They take turns under the same checks, and then meet liars and a dead server. Each turn goes to\n" +
			"standard error as JSON, and the tables to standard output. It fails if any answer was wrong.\n" +
			"It needs Debian's pyzor, python3-gdbm, python3-redis, rspamd and redis-server.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runComparison(cmd, o, harms) },
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Cores, "cores", min(max(runtime.NumCPU()/4, 1), 4), "cores for each server, with its database")
	flags.IntVar(&o.Rounds, "rounds", 3, "turns for each server")
	flags.DurationVar(&o.Length, "length", 5*time.Second, "length of each load")
	flags.BoolVar(&harms, "harms", true, "also try liars and a dead server")
	return cmd
}

func runComparison(cmd *cobra.Command, o compare.Options, withHarms bool) error {
	var turns []compare.Turn
	progress, out := json.NewEncoder(cmd.ErrOrStderr()), cmd.OutOrStdout()
	err := compare.Speed(cmd.Context(), o, func(t compare.Turn) {
		turns = append(turns, t)
		_ = progress.Encode(t) // The tables matter more.
	})
	if err != nil {
		return err
	}
	compare.PrintTurns(out, turns)
	if withHarms {
		harms, err := compare.Harms(cmd.Context(), o)
		if err != nil {
			return err
		}
		fmt.Fprintln(out)
		compare.PrintHarms(out, harms)
	}
	if slices.ContainsFunc(turns, func(t compare.Turn) bool { return t.Wrong > 0 }) {
		return errors.New("some answers were wrong")
	}
	return nil
}
