// Package api serves a node's HTTP API.
//
// Every JSON answer, errors included, has the node's epoch and whether it is
// stale; a node without an epoch answers 503. Lookups, pages and changes read
// only the published standing and the list, so they never wait for a tick.
//
// Who may call it is for package access to decide.
package api

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/node/page"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Node is the running peer behind the API. It is safe for concurrent use.
type Node interface {
	answer.Node
	// Policy returns that of the roster version in force.
	Policy() *genesis.Policy
	// Links returns the protocol version of each neighbour that has shown one, and how many followers are being served.
	Links() (protocols map[roster.ID]int, followers int)
	// Allowed says whether the operator's allow list has the fingerprint.
	Allowed(fingerprint []byte) bool
	// Changed is closed after the next change of the list, the epoch or staleness.
	Changed() <-chan struct{}

	// With lends the machine out between ticks.
	With(func(now clock.Time, m peer.Machine))
	// AwaitDurable returns once the log is on disk up to the mark.
	AwaitDurable(ctx context.Context, mark peer.Mark) error
	// Syncing returns for how long the sync that is under way has been so, or 0.
	Syncing() time.Duration
	// KeepRosters returns once the accepted rosters are on disk.
	KeepRosters() error
	Tally(ctx context.Context, item evidence.Item, epoch uint64) (peer.Tally, error)
	// Counters returns a new map of what the node counts outside the machine.
	Counters() map[string]uint64
	// Load returns a copy of its recent samples, oldest first.
	Load() []client.Sample
}

type server struct {
	// node and genesis are nil if it runs alone.
	node    Node
	genesis *genesis.Genesis
	local   Local
	mux     *http.ServeMux
	// A web page in the operator's browser can reach loopback too.
	origins http.CrossOriginProtection
	// process tells this process's cursors from an earlier one's.
	process  string
	started  time.Time
	calls    callCounts
	requests openRequests
	// certifying lets one call at a time search the log, which holds up the ticks.
	certifying chan struct{}
	// mailWaiting counts the sightings that calls have yet to give the peer.
	mailWaiting atomic.Int64
	// mailRefused points to why no key of the latest message was reported, which is nil if one was.
	mailRefused atomic.Pointer[error]
	// Of the messages that a member should have reported, so many had a key that counts, and so many none.
	mailCounted, mailNotCounted atomic.Uint64
}

// New returns the API of a node of the network that genesis describes.
func New(g *genesis.Genesis, node Node, local Local) http.Handler {
	return (&server{node: node, local: local, genesis: g}).mount(routes())
}

func (s *server) mount(routes []route) http.Handler {
	s.mux, s.process, s.started = http.NewServeMux(), rand.Text()[:12], time.Now()
	s.certifying = make(chan struct{}, 1)
	s.calls.maxWaiting = int64(Connections() * 4 / 5)
	methods := map[string][]string{}
	for _, r := range routes {
		s.mux.Handle(r.method+" "+r.path, s.serve(r))
		methods[r.path] = append(methods[r.path], r.method)
	}
	for path, allowed := range methods {
		s.mux.HandleFunc(path, s.wrongMethod(strings.Join(allowed, ", ")))
	}
	s.mux.Handle(page.Index, page.Status())
	s.mux.Handle(page.Assets, page.Status())
	s.mux.HandleFunc("/", s.wrongPath)
	return s
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// Browsers say who is asking only to loopback and over HTTPS. Elsewhere these make every answer to another site's page a failure.
	w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
	w.Header().Set("X-Frame-Options", "DENY")
	switch {
	case s.origins.Check(r) != nil || embedded(r):
		s.fail(w, refuse(http.StatusForbidden, "a web page of another origin may not call this API"))
	case !strings.HasPrefix(r.URL.Path, "/") || path.Clean(r.URL.Path) != r.URL.Path:
		s.wrongPath(w, r) // The mux would redirect, in HTML.
	default:
		s.mux.ServeHTTP(w, r)
	}
}

// embedded says whether a browser asks for another site's page, and not because a link was followed.
// Such a page could learn what this relay has seen from which requests fail, or set the node asking its peers.
func embedded(r *http.Request) bool {
	site := r.Header.Get("Sec-Fetch-Site")
	return (site == "cross-site" || site == "same-site") && r.Header.Get("Sec-Fetch-Dest") != "document"
}

// document is an answer that is not one of the client's JSON types.
type document struct {
	contentType string
	body        io.WriterTo
}

func (s *server) serve(rt route) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !rt.beforeEpoch && s.standing().Epoch == 0 {
			s.fail(w, peer.ErrNoEpoch)
			return
		}
		switch body, err := s.call(rt, r); {
		case err == nil:
			write(w, body)
		case rt.ownCodes:
			writeJSON(w, codeOf(err), client.Failure{Standing: s.standing(), Error: err.Error()})
		default:
			s.fail(w, err)
		}
	}
}

func write(w http.ResponseWriter, body any) {
	switch body := body.(type) {
	case document:
		w.Header().Set("Content-Type", body.contentType)
		_, _ = body.body.WriteTo(w) // A failure means that the client has left.
	case listing:
		body.write(w)
	case client.Status:
		if body.Epoch == 0 {
			writeJSON(w, http.StatusServiceUnavailable, body)
			return
		}
		writeJSON(w, http.StatusOK, body)
	default:
		writeJSON(w, http.StatusOK, body)
	}
}

func writeJSON(w http.ResponseWriter, code int, body any) {
	w.Header().Set("Content-Type", jsonType)
	if code == http.StatusTooManyRequests || code == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body) // A failure means that the client has left.
}

// standing is for an answer that has nothing from the list. Any other comes from [answer.Read].
func (s *server) standing() client.Standing {
	if s.alone() {
		return aloneStanding
	}
	return answer.Now(s.node).Standing
}

// fail answers with an error. Epoch 0 comes only with code 503, so that a
// client never takes it for an epoch that went backward.
func (s *server) fail(w http.ResponseWriter, err error) {
	standing := s.standing()
	if d, ok := errors.AsType[denial](err); ok {
		standing = d.standing
	}
	code, failure := codeOf(err), client.Failure{Standing: standing, Error: err.Error()}
	if standing.Epoch == 0 && !errors.Is(err, peer.ErrNoEpoch) {
		code, failure.Error = http.StatusServiceUnavailable, peer.ErrNoEpoch.Error()+"; also, "+err.Error()
	}
	if scored, ok := errors.AsType[scoredAnyway](err); ok && scored.finding.Local {
		failure.Finding = &scored.finding
	}
	writeJSON(w, code, failure)
}

func (s *server) wrongPath(w http.ResponseWriter, r *http.Request) {
	s.fail(w, refuse(http.StatusNotFound, "there is no %.100q; /v1/openapi.json lists the calls", r.URL.Path))
}

func (s *server) wrongMethod(allowed string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Allow", allowed)
		s.fail(w, refuse(http.StatusMethodNotAllowed, "this path takes %s, not %.20s", allowed, r.Method))
	}
}
