package access

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"

	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/plaintext"
)

const (
	// minTokenBytes puts guessing out of reach, so that wrong tries need no limit.
	minTokenBytes = 20
	maxTokenBytes = 1 << 10
)

// ReadToken reads a file that holds a token on one line.
func ReadToken(path string) (string, error) {
	const fix = "make one with: (umask 077; head -c 24 /dev/urandom | base64 > %s)"
	data, err := disk.Read(path, maxTokenBytes)
	if err != nil {
		return "", fmt.Errorf("reading the token: %w; "+fix, err, path)
	}
	token := strings.TrimSpace(string(plaintext.Decode(data)))
	if len(token) < minTokenBytes || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", fmt.Errorf("a token is one word of %d characters or more; "+fix, minTokenBytes, path)
	}
	return token, nil
}

// Gate guards an HTTP port. It serves whoever shows the token or is on the list.
type Gate struct {
	// Token, if set, takes loopback off the list unless it is named there: a
	// proxy on this machine, or another of its users, then needs the token too.
	Token   string
	Allowed Networks
	// Address is where the port listens. Its host is a name that clients may use.
	Address string
	// ForPrograms says that the port has no pages, and can have no token.
	ForPrograms bool
	// Log, if set, is told of a client that is on the list and is refused. Strangers could fill it.
	Log *slog.Logger
}

// Wrap puts the gate before next.
func (g Gate) Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch admitted := g.admits(r); {
		case admitted && g.ownName(r.Host), g.listedProgram(r), g.shownToken(r):
			next.ServeHTTP(w, r)
		case g.Token != "":
			w.Header().Set("WWW-Authenticate", `Basic realm="tallyfold"`) // So that a browser asks.
			refuse(w, http.StatusUnauthorized, "this node wants its token: give --token-file or its --dir, or the header Authorization: Bearer TOKEN")
		case admitted:
			g.refuseName(w, r)
		default:
			refuse(w, http.StatusForbidden, "this node does not serve your address; add it to api_allow_from in node.toml")
		}
	})
}

// listedProgram may call the port by any name. Only a browser can be made to call it by an outsider's.
func (g Gate) listedProgram(r *http.Request) bool {
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // No network has the zero address.
	// A browser sends the first with every POST, and the second with any request. Some let a page change the User-Agent.
	browser := r.Header["Origin"] != nil || r.Header["Accept-Language"] != nil
	return g.ForPrograms && g.Allowed.names(from.Addr()) && !browser
}

func (g Gate) refuseName(w http.ResponseWriter, r *http.Request) {
	why := fmt.Sprintf("this node does not go by the name %.100q; use its IP address, or give it an api_token_file", r.Host)
	if g.ForPrograms {
		why = fmt.Sprintf("this port goes by the name %.100q only for a client in --allow-from that is no browser; use its IP address", r.Host)
	}
	if g.Log != nil {
		g.Log.Warn("refusing a request", "client", r.RemoteAddr, "error", why)
	}
	refuse(w, http.StatusForbidden, why)
}

func (g Gate) admits(r *http.Request) bool {
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // No network has the zero address.
	return g.admitsAddress(from.Addr())
}

func (g Gate) admitsAddress(from netip.Addr) bool {
	if g.Token != "" {
		return g.Allowed.names(from)
	}
	return g.Allowed.Admits(from)
}

// ownName stops DNS rebinding, where a web page's domain is made to resolve to
// the node, and the browser then takes the node for part of that page's site.
// An outsider can own neither an IP address as a name, nor a name without a dot.
func (g Gate) ownName(host string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	if _, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil || !strings.Contains(host, ".") {
		return true
	}
	own, _, _ := net.SplitHostPort(g.Address)
	return strings.EqualFold(host, own)
}

func (g Gate) shownToken(r *http.Request) bool {
	_, shown, basic := r.BasicAuth()
	if scheme, rest, _ := strings.Cut(r.Header.Get("Authorization"), " "); !basic && strings.EqualFold(scheme, "Bearer") {
		shown = rest
	}
	// Digests are of one length, so the time taken does not give the token's away.
	got, want := sha256.Sum256([]byte(shown)), sha256.Sum256([]byte(g.Token))
	return g.Token != "" && subtle.ConstantTimeCompare(got[:], want[:]) == 1
}

// refuse tells a stranger nothing of the node, not even its epoch.
func refuse(w http.ResponseWriter, code int, why string) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Connection", "close")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(map[string]string{"error": why}) // A failure means that the client has left.
}
