package program

import (
	"io"
	"log/slog"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/program/aside"
)

// lastLinesPatience is how long a program that has ended waits for the reader of its log.
const lastLinesPatience = 2 * time.Second

// OpenLog is for a command that runs until it is stopped. From now on, whatever becomes of the reader of standard error
// neither holds the program up nor ends it.
func OpenLog(cmd *cobra.Command, newHandler func(io.Writer) slog.Handler) *slog.Logger {
	signal.Ignore(syscall.SIGPIPE) // Go raises it for standard error even if it was ignored at the start.
	var log *slog.Logger
	lines := aside.New(cmd.ErrOrStderr(), func(lines int) { log.Warn("the log was read too slowly, and has lost lines", "lines", lines) })
	cmd.Root().SetErr(lines)
	log = slog.New(newHandler(lines))
	slog.SetDefault(log) // For libraries.
	return log
}

func flushLog(root *cobra.Command) {
	if lines, ok := root.ErrOrStderr().(*aside.Writer); ok {
		lines.Flush(lastLinesPatience)
	}
}
