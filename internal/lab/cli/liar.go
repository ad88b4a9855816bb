package cli

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/liar/process"
	"tallyfold.org/tallyfold/internal/program"
)

func liarCommand() *cobra.Command {
	var dir, den string
	cmd := &cobra.Command{
		Use:   "liar --dir FOLDER --den FOLDER",
		Short: "Run a node that lies",
		Long: `Run a node that follows the protocol until an attack in the den names it.
` + "`tallylab run`" + ` starts one for each of a trace's liars, unless it may host them.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return process.Run(cmd.Context(), dir, den, program.OpenLog(cmd, func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, nil) }))
		},
	}
	cmd.Flags().StringVar(&dir, "dir", ".", "the node's folder")
	cmd.Flags().StringVar(&den, "den", "den", "the folder that the liars share")
	return cmd
}

func liarsCommand() *cobra.Command {
	var dir, den string
	cmd := &cobra.Command{
		Use:    "liars --dir FOLDER --den FOLDER NODE...",
		Short:  "Host many liars, for the lab that is at the other end of standard input",
		Hidden: true,
		Args:   cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) (err error) {
			liars := make([]int, len(args))
			for i, arg := range args {
				if liars[i], err = strconv.Atoi(arg); err != nil {
					return fmt.Errorf("%q is not a node's number", arg)
				}
			}
			control, err := net.FileConn(os.Stdin)
			if err != nil {
				return fmt.Errorf("%w; only `tallylab run` can use this command", err)
			}
			return process.Serve(control, dir, den, liars)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", ".", "the network's folder")
	cmd.Flags().StringVar(&den, "den", "den", "the folder that the liars share")
	return cmd
}
