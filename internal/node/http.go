package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"time"

	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/api"
	"tallyfold.org/tallyfold/internal/node/thrift"
	"tallyfold.org/tallyfold/internal/rules"
)

const (
	maxHeaderBytes = 16 << 10
	// slowClient is how long a client may take over a request, or stay idle, besides a pause of the node.
	slowClient = 2 * time.Minute
	// drain is long enough for a tick and a sync, so that an observation in
	// progress gets its answer. Longer waits are then cut short.
	drain = 500 * time.Millisecond
)

var errStopping = fmt.Errorf("this node is stopping: %w", context.Canceled)

// serve answers clients until ctx is done. A limit that ran out during a pause would close connections with mail
// unread in them, so it allows for as long a pause as mail can outlast. The gate turns idle clients out when it needs room.
func serve(ctx context.Context, clients net.Listener, gate access.Gate, handler http.Handler, epoch time.Duration, log *slog.Logger) error {
	waits, cutShort := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cutShort(errStopping)
	server := &http.Server{
		Handler: handler, BaseContext: func(net.Listener) context.Context { return api.BaseContext(waits) },
		MaxHeaderBytes: maxHeaderBytes, ReadTimeout: slowClient + rules.Hold*epoch,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelError),
	}
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- gate.Serve(server, thrift.Listener{Listener: clients}, api.Connections()) }()
	select {
	case err := <-failed:
		return fmt.Errorf("serving the API: %w", err)
	case <-ctx.Done():
	}
	defer time.AfterFunc(drain, func() { cutShort(errStopping) }).Stop()
	patience, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*drain)
	defer cancel()
	_ = server.Shutdown(patience) // Close ends whatever is left.
	return nil
}

func withProfiles(api http.Handler) http.Handler {
	runtime.MemProfileRate = 512 << 10
	mux := http.NewServeMux()
	mux.Handle("/", api)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
