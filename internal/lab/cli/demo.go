package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/lab/demo"
)

func demoCommand() *cobra.Command {
	var o demo.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a spam campaign being flagged by a few dozen real nodes",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.Out, o.Live = os.Stdout, isTerminal(os.Stdout)
			err := demo.Run(cmd.Context(), o)
			if cmd.Context().Err() != nil {
				fmt.Println("\nStopped, and so are all the nodes.")
				return nil
			}
			return err
		},
	}
	cmd.Flags().IntVar(&o.Nodes, "nodes", 36, "number of nodes")
	return cmd
}

func isTerminal(f *os.File) bool {
	_, err := unix.IoctlGetWinsize(int(f.Fd()), unix.TIOCGWINSZ)
	return err == nil && os.Getenv("TERM") != "dumb"
}
