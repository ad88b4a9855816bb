package service

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// The paths that only authorities may call. The first ends in a version, and the second in a digest.
const (
	councilPath = remote.Prefix + "/council/"
	recordsPath = remote.Prefix + "/records/"
	statusPath  = remote.Prefix + "/status" // only with the authority's own key
)

// A version's signatures come last, so it is held whole before it is known to be true. Of those
// over smallVersion bytes, only maxUploads may be on their way at once, and one from each member.
const (
	smallVersion = 16 << 10
	maxUploads   = 32
)

// serve answers until ctx is done.
func (s *service) serve(ctx context.Context) error {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+remote.HelloPath, s.hello)
	mux.HandleFunc("GET "+remote.GenesisPath, func(w http.ResponseWriter, _ *http.Request) { w.Write(s.Genesis.Encode()) })
	mux.HandleFunc("GET "+remote.ChainPath, s.giveChain)
	mux.HandleFunc("GET "+remote.VersionsPath+"{version}", s.giveVersion)
	mux.HandleFunc("POST "+remote.VersionsPath, s.takeVersion)
	mux.HandleFunc("POST "+remote.SealPath, s.takeSeal)
	mux.HandleFunc("GET "+councilPath+"{version}", s.forAuthorities(s.giveState))
	mux.HandleFunc("GET "+recordsPath+"{digest}", s.forAuthorities(s.giveRecord))
	mux.HandleFunc("GET "+remote.PleaPath, s.givePlea)
	mux.HandleFunc("GET "+statusPath, s.giveStatus)
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			s.door.used(r, s.isAuthority(caller(r)))
			mux.ServeHTTP(w, r)
		}),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       withGuest,
		ReadHeaderTimeout: remote.Timeout, ReadTimeout: 4 * remote.Timeout, WriteTimeout: remote.TransferTimeout,
		IdleTimeout: remote.Timeout + 2*s.poll, MaxHeaderBytes: 4 << 10,
		ErrorLog: slog.NewLogLogger(s.log.Handler(), slog.LevelDebug), // Strangers could fill the log.
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(s.door); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func caller(r *http.Request) sig.PublicKey { return remote.KeyOf(r.TLS) }

func versionIn(r *http.Request) uint64 {
	version, _ := strconv.ParseUint(r.PathValue("version"), 10, 64)
	return version
}

func (s *service) isAuthority(key sig.PublicKey) bool {
	return slices.Contains(s.Policy().Authorities, key)
}

func (s *service) isKnown(key sig.PublicKey) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.base == nil {
		return false
	}
	_, enrolled := s.base.Find(key)
	return enrolled || slices.Contains(s.base.Policy.Authorities, key)
}

func (s *service) forAuthorities(handle http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !s.isAuthority(caller(r)) {
			http.Error(w, "this is only for authorities", http.StatusForbidden)
			return
		}
		handle(w, r)
	}
}

// giveChain writes from memory that all callers share, so a slow one costs only its connection.
func (s *service) giveChain(w http.ResponseWriter, r *http.Request) {
	if chain := s.Chain(); chain != nil {
		_ = chain.Send(w) // The caller has gone.
	} else {
		http.NotFound(w, r)
	}
}

func (s *service) giveVersion(w http.ResponseWriter, r *http.Request) {
	if chain := s.Chain(); chain != nil && chain.Difference(versionIn(r)) != nil {
		w.Write(chain.Difference(versionIn(r)))
	} else {
		http.NotFound(w, r)
	}
}

func (s *service) takeVersion(w http.ResponseWriter, r *http.Request) {
	if !s.isKnown(caller(r)) {
		http.Error(w, "this is only for members", http.StatusForbidden)
		return
	}
	if r.ContentLength < 0 || r.ContentLength > smallVersion {
		if !s.beginUpload(caller(r)) {
			http.Error(w, "too many large versions are on their way; try again later", http.StatusTooManyRequests)
			return
		}
		defer s.endUpload(caller(r))
		guestOf(r).Allow(2 * roster.MaxDifference) // With room for the framing.
	}
	difference, err := io.ReadAll(http.MaxBytesReader(w, r.Body, roster.MaxDifference))
	var next *roster.Roster
	if err == nil {
		next, err = s.Chain().Rebuild(difference) // This is cheap unless the authorities signed it.
	}
	if err == nil {
		err = s.AddRoster(next)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}

// takeSeal is for a member that is too far ahead to bring the next version.
func (s *service) takeSeal(w http.ResponseWriter, r *http.Request) {
	if !s.isKnown(caller(r)) {
		http.Error(w, "this is only for members", http.StatusForbidden)
		return
	}
	encoded, _ := io.ReadAll(http.MaxBytesReader(w, r.Body, roster.MaxSealSize)) // A part of one does not decode.
	seal, err := roster.DecodeSeal(encoded)
	if err == nil {
		err = s.Chain().CheckLater(seal)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if seal.Version > s.behind {
		s.behind = seal.Version
		s.log.Warn("members have a later roster, so this authority signs nothing; copy rosters/ from one of them, and restart", "version", seal.Version)
	}
}

// isBehind says that the version on which it would vote has been made already.
func (s *service) isBehind() bool { return s.base != nil && s.behind > s.base.Roster.Version }

func (s *service) beginUpload(from sig.PublicKey) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.uploading[from] || len(s.uploading) == maxUploads {
		return false
	}
	s.uploading[from] = true
	return true
}

func (s *service) endUpload(from sig.PublicKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.uploading, from)
}

// giveState answers 404 if it has nothing new on that version.
func (s *service) giveState(w http.ResponseWriter, r *http.Request) {
	var state []byte
	s.mu.Lock()
	if c := s.session; c != nil && c.version == versionIn(r) && c.shownTag != r.FormValue("unless") {
		state = c.shown
	}
	s.mu.Unlock()
	if state == nil {
		http.NotFound(w, r)
		return
	}
	w.Write(state)
}

func (s *service) giveStatus(w http.ResponseWriter, r *http.Request) {
	if caller(r) != s.key.Public() {
		http.Error(w, "this is only for the authority's operator", http.StatusForbidden)
		return
	}
	w.Write(encode(s.status(time.Now())))
}
