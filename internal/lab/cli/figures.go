package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/scale"
	"tallyfold.org/tallyfold/internal/lab/scale/figure"
)

func plotCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "plot DIR RESULT...",
		Short:   "Write tables and plots of large simulations into a folder",
		Example: "  tallylab sim plot docs/scale docs/scale/*.json",
		Args:    cobra.MinimumNArgs(3),
		RunE: func(_ *cobra.Command, args []string) (err error) {
			results := make([]*scale.Result, len(args)-1)
			for i, path := range args[1:] {
				if results[i], err = readResult(path); err != nil {
					return err
				}
			}
			files, err := figure.Files(results)
			for name, text := range files {
				if err := os.WriteFile(filepath.Join(args[0], name), []byte(text), 0o644); err != nil {
					return err
				}
			}
			return err
		},
	}
}

func calibrateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "calibrate RESULT HISTORY...",
		Short: "Set a large simulation beside real processes on the same trace",
		Example: `  tallylab run t.jsonl --out real
  tallylab sim large t.jsonl --reach 0 > t.json
  tallylab sim calibrate t.json real/history`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			result, err := readResult(args[0])
			if err != nil {
				return err
			}
			h, err := history.ReadFiles(args[1:]...)
			if err != nil {
				return err
			}
			table, err := figure.Calibrate(result, h)
			fmt.Fprint(cmd.OutOrStdout(), table)
			return err
		},
	}
}

func readResult(path string) (*scale.Result, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(scale.Result)
	if err := json.Unmarshal(text, r); err != nil || len(r.Loads) == 0 {
		return nil, fmt.Errorf("%s is not what `tallylab sim large` prints", path)
	}
	return r, nil
}
