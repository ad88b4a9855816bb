package cli

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/program"
)

// logFlags holds the flags of a command that runs until it is stopped.
type logFlags struct {
	level  slog.Level
	format logFormat
}

func newLogFlags(cmd *cobra.Command) *logFlags {
	f := &logFlags{}
	cmd.Flags().TextVar(&f.level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	cmd.Flags().TextVar(&f.format, "log-format", logFormat("text"), "the `format` of a line of the log: text (key=value) or json")
	completeWith(cmd, "log-level", "debug", "info", "warn", "error")
	completeWith(cmd, "log-format", "text", "json")
	return f
}

func (f *logFlags) open(cmd *cobra.Command) *slog.Logger { return program.OpenLog(cmd, f.handler) }

func (f *logFlags) handler(w io.Writer) slog.Handler {
	options := &slog.HandlerOptions{Level: f.level}
	if f.format == "json" {
		return slog.NewJSONHandler(w, options)
	}
	return slog.NewTextHandler(w, options)
}

type logFormat string

func (f logFormat) MarshalText() ([]byte, error) { return []byte(f), nil }

func (f *logFormat) UnmarshalText(text []byte) error {
	if *f = logFormat(text); *f != "text" && *f != "json" {
		return fmt.Errorf("use text or json, not %q", text)
	}
	return nil
}
