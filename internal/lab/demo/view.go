package demo

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/page"
)

// abandonedAfter allows for a look at another tab, during which the view asks for nothing.
const abandonedAfter = 5 * time.Minute

var errTouched = errors.New("the browser has taken over")

//go:embed view
var viewFiles embed.FS

// view serves the live view. It has no password, so it keeps to loopback, and
// other sites' pages in the same browser can neither read it nor use its controls.
type view struct {
	stage    *stage
	browsers net.Listener
	lastSeen atomic.Pointer[time.Time]

	// untouched ends when a control is first used, as the story's checks then no longer hold.
	untouched context.Context
	touch     context.CancelCauseFunc
}

func listen(address string) (net.Listener, error) {
	if address = cmp.Or(address, "127.0.0.1:0"); access.Exposed(address) {
		return nil, fmt.Errorf("the live view has no password, so it cannot listen at %q; use one like 127.0.0.1:7480, and ssh -L from elsewhere", address)
	}
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another --listen", err)
	}
	return l, nil
}

func newView(s *stage, browsers net.Listener) *view {
	v := &view{stage: s, browsers: browsers}
	v.untouched, v.touch = context.WithCancelCause(s.ctx)
	return v
}

func (v *view) url() string { return "http://" + v.browsers.Addr().String() + "/" }

func (v *view) touched() bool { return errors.Is(context.Cause(v.untouched), errTouched) }

func (v *view) watched() bool {
	seen := v.lastSeen.Load()
	return seen != nil && time.Since(*seen) < abandonedAfter
}

// serve returns when the stage ends.
func (v *view) serve() {
	server := &http.Server{Handler: v.handler(), ReadTimeout: time.Minute}
	defer context.AfterFunc(v.stage.ctx, func() { server.Close() })()
	_ = server.Serve(v.browsers) // The story goes on without it.
}

func (v *view) handler() http.Handler {
	s, mux, files := v.stage, http.NewServeMux(), page.New(viewFiles, "view")
	mux.Handle(page.Index, files)
	mux.Handle(page.Assets, files)
	mux.HandleFunc("GET /scene", v.showScene)
	for name, control := range map[string]func() error{
		"campaign": s.startCampaign, "newsletter": s.sendNewsletter, "lie": s.lie, "cut": s.cut, "heal": s.heal,
	} {
		mux.HandleFunc("POST /"+name, func(w http.ResponseWriter, r *http.Request) {
			v.touch(errTouched)
			if err := control(); err != nil {
				writeJSON(w, http.StatusConflict, map[string]string{"error": err.Error()})
				return
			}
			v.showScene(w, r)
		})
	}
	return byLoopbackName(http.NewCrossOriginProtection().Handler(mux))
}

func (v *view) showScene(w http.ResponseWriter, _ *http.Request) {
	v.lastSeen.Store(new(time.Now()))
	writeJSON(w, http.StatusOK, v.stage.scene())
}

// byLoopbackName stops a site that points its own name at loopback, to be of our origin.
func byLoopbackName(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if host := (&url.URL{Host: r.Host}).Hostname(); access.Exposed(net.JoinHostPort(host, "0")) {
			http.Error(w, "ask for the live view as localhost, or by its address", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func writeJSON(w http.ResponseWriter, code int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body) // A failure means that the browser has left.
}
