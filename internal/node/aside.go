package node

import (
	"context"
	"log/slog"
	"sync"
)

// maxLinesAside wait to be written. Further ones are dropped: a tick has a line or two for each epoch.
const maxLinesAside = 64

// logAside returns a logger that never waits. A line can take seconds to write, to a file on a busy disk or to
// a journal that is behind, and a tick that waited for it would make the node stale. finish writes what is left.
func logAside(log *slog.Logger) (_ *slog.Logger, finish func()) {
	h := &asideHandler{Handler: log.Handler()}
	return slog.New(h), h.writing.Wait
}

type asideHandler struct {
	slog.Handler
	writing sync.WaitGroup

	mu    sync.Mutex
	lines []slog.Record // The first is being written.
}

func (h *asideHandler) Handle(_ context.Context, line slog.Record) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.lines) == 0 {
		h.writing.Go(h.write)
	}
	if len(h.lines) < maxLinesAside {
		h.lines = append(h.lines, line.Clone())
	}
	return nil
}

func (h *asideHandler) write() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for ; len(h.lines) > 0; h.lines = h.lines[1:] {
		line := h.lines[0]
		h.mu.Unlock()
		_ = h.Handler.Handle(context.Background(), line) // There is nowhere else to say that it failed.
		h.mu.Lock()
	}
}
