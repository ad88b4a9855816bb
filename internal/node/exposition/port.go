package exposition

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"tallyfold.org/tallyfold/internal/node/access"
)

const (
	maxScrapers = 16
	slowScraper = 30 * time.Second
)

// Port has only GET /metrics. The zero Port is closed.
type Port struct {
	Listener net.Listener
	Gate     access.Gate
}

// Serve answers with what describe adds, and the process's metrics, until ctx is done. A closed port returns at once.
func (p Port) Serve(ctx context.Context, describe func(*Text)) error {
	if p.Listener == nil {
		return nil
	}
	started, mux := time.Now(), http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) {
		var text Text
		describe(&text)
		text.AddProcess(started)
		w.Header().Set("Content-Type", ContentType)
		w.Write(text)
	})
	server := &http.Server{Handler: mux, ReadTimeout: slowScraper, WriteTimeout: slowScraper, MaxHeaderBytes: 8 << 10}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := p.Gate.Serve(server, p.Listener, maxScrapers); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
