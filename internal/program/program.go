// Package program is what tallyfold and tallylab have in common as processes:
// how they take signals, report an error and exit.
package program

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// ErrTemporary ends a program with the code by which a mail server knows to keep a message: EX_TEMPFAIL.
var ErrTemporary = errors.New("send it again later")

const exitTemporary = 75

// Run runs the command that the process's arguments name, and returns its
// exit code. SIGINT and SIGTERM cancel the command's context.
func Run(name, purpose string, commands ...*cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.

	root := &cobra.Command{Use: name, Short: purpose, Version: Version(), SilenceUsage: true, SilenceErrors: true}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		if strings.Contains(err.Error(), "time: ") { // The flag's own error, which has no type.
			return fmt.Errorf("%w; give days, hours, minutes or seconds, such as 7d or 90m", err)
		}
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	root.AddCommand(commands...)
	allowDays(root)
	defer flushLog(root)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintf(root.ErrOrStderr(), "%s: %v\n", name, err)
		if errors.Is(err, ErrTemporary) {
			return exitTemporary
		}
		return 1
	}
	return 0
}
