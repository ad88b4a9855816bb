package cli

import (
	"bytes"
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/report"
)

func checkCommand() *cobra.Command {
	var reportPath, faultsPath, tracePath string
	cmd := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check the promises against a saved history",
		Long: `Check the promises against the history that a run saved. Give one file for each
machine that took part. One whose file is missing or ends early counts as lost: its
peers are unreachable, and their mail is in doubt. The last line is the run's summary,
in JSON. The exit code is 0 only if every promise was checked and none was broken.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			h, err := history.ReadRun(paths...)
			if err != nil {
				return err
			}
			if err := addFaults(h, faultsPath); err != nil {
				return err
			}
			if tracePath != "" {
				if err := withTrace(cmd, tracePath, h.AddLostMail); err != nil {
					return err
				}
			}
			return judge(cmd.OutOrStdout(), h, reportPath)
		},
	}
	cmd.Flags().StringVar(&reportPath, "report", "", "also write an HTML report to this `file`")
	cmd.Flags().StringVar(&faultsPath, "faults", "", "a `file` of faults that the lab did not impose itself; see docs/lab.md")
	cmd.Flags().StringVar(&tracePath, "trace", "", "the run's trace, a `file` or -, which says what lost machines may have been delivered")
	return cmd
}

func addFaults(h *history.History, path string) error {
	if path == "" {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return h.AddFaults(file)
}

// judge checks a history, prints the verdict, and writes the report unless its
// path is empty. It fails unless every promise was checked and kept.
func judge(out io.Writer, h *history.History, reportPath string) error {
	res := check.Run(h)
	return errors.Join(res.Print(out), res.Err(), writeReport(reportPath, h, res))
}

func writeReport(path string, h *history.History, res *check.Result) error {
	if path == "" {
		return nil
	}
	var page bytes.Buffer
	if err := report.Write(&page, h, res); err != nil {
		return err
	}
	return os.WriteFile(path, page.Bytes(), 0o644)
}
