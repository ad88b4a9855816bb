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
			if !cmd.Flags().Changed("stay") {
				o.Stay = o.Live
			}
			err := demo.Run(cmd.Context(), o)
			if cmd.Context().Err() != nil {
				fmt.Println("\nStopped, and so are all the nodes.")
				return nil
			}
			return err
		},
	}
	cmd.Flags().IntVar(&o.Nodes, "nodes", 36, "number of nodes")
	cmd.Flags().StringVar(&o.Listen, "listen", "", "the live view's `address`, on loopback (default: a free port)")
	cmd.Flags().BoolVar(&o.Stay, "stay", false, "keep the network running for the live view until Ctrl-C (default: on a terminal)")
	return cmd
}

func isTerminal(f *os.File) bool {
	_, err := unix.IoctlGetWinsize(int(f.Fd()), unix.TIOCGWINSZ)
	return err == nil && os.Getenv("TERM") != "dumb"
}
