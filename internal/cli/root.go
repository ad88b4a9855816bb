// Package cli holds tallyfold's commands, one in each file.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// commands lists the constructor of each command.
var commands = []func() *cobra.Command{
	newKeygen,
	newInit,
	newInstall,
	newRun,
	newObserve,
	newCheck,
	newPopular,
	newExplain,
	newVerify,
	newStatus,
	newRoster,
	newCeremony,
}

// Main runs the command that the process's arguments name, and returns its
// exit code. SIGINT and SIGTERM cancel the command's context.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.

	if err := newRoot().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "tallyfold:", err)
		return 1
	}
	return 0
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:           "tallyfold",
		Short:         "A peer-to-peer network that tells which items are widespread, though a third of its peers lie",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	for _, command := range commands {
		root.AddCommand(command())
	}
	return root
}
