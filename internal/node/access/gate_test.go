package access

import (
	"encoding/base64"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const token = "0123456789abcdefghijklmn"

func TestGate(t *testing.T) {
	office := Networks{netip.MustParsePrefix("192.0.2.0/24")}
	plain, listed := Gate{Address: "127.0.0.1:7401"}, Gate{Allowed: office, Address: "mx.example.org:7401"}
	locked := Gate{Token: token, Allowed: office, Address: ":7401"}
	const local, colleague, stranger = "127.0.0.1:9", "192.0.2.5:9", "198.51.100.5:9"
	for _, tc := range []struct {
		name                      string
		gate                      Gate
		from, host, authorization string
		want                      int
	}{
		{"loopback", plain, local, "127.0.0.1:7401", "", 200},
		{"IPv6", plain, "[::1]:9", "[::1]", "", 200},
		{"localhost", plain, local, "localhost:7401", "", 200},
		{"HTTP/1.0 has no host", plain, local, "", "", 200},
		{"rebinding", plain, local, "evil.example:7401", "", 403},
		{"rebinding, like an address", plain, local, "127.0.0.1.evil.example", "", 403},
		{"no token is not an empty token", plain, stranger, "127.0.0.1", "Bearer ", 403},
		{"on the list", listed, colleague, "192.0.2.1:7401", "", 200},
		{"by its own name", listed, colleague, "MX.example.org:7401", "", 200},
		{"rebinding in the office", listed, colleague, "evil.example:7401", "", 403},
		{"off the list", listed, stranger, "192.0.2.1:7401", "", 403},
		{"token", locked, stranger, "any.example", "Bearer " + token, 200},
		{"a browser's token", locked, stranger, "any.example", "Basic " + base64.StdEncoding.EncodeToString([]byte("me:"+token)), 200},
		{"part of the token", locked, stranger, "192.0.2.1", "Bearer " + token[1:], 401},
		{"the list still holds", locked, colleague, "192.0.2.1", "", 200},
		{"a proxy on loopback", locked, local, "127.0.0.1", "", 401},
	} {
		r, w := httptest.NewRequest("GET", "/", nil), httptest.NewRecorder()
		r.RemoteAddr, r.Host = tc.from, tc.host
		r.Header.Set("Authorization", tc.authorization)
		served := false
		tc.gate.Wrap(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served = true })).ServeHTTP(w, r)
		if w.Code != tc.want || served != (tc.want == 200) {
			t.Errorf("%s: got %d %s, want %d", tc.name, w.Code, w.Body, tc.want)
		}
	}
}

func TestReadToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	for contents, good := range map[string]bool{token + "\n": true, "": false, "secret": false, token + "\n" + token: false} {
		if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
		got, err := ReadToken(path)
		if good && got != token || !good && (err == nil || !strings.Contains(err.Error(), "make one with")) {
			t.Errorf("%q gave %q, %v", contents, got, err)
		}
	}
}

func TestAPortForProgramsServesAListedOneByAnyName(t *testing.T) {
	for _, tc := range []struct {
		from, header string
		want         int
	}{
		{"192.0.2.5:9", "Accept", 200},
		{"192.0.2.5:9", "Origin", 403},
		{"192.0.2.5:9", "Accept-Language", 403},
		{"127.0.0.1:9", "Accept", 403},
	} {
		var log strings.Builder
		gate := Gate{Allowed: Networks{netip.MustParsePrefix("192.0.2.0/24")}, ForPrograms: true, Log: slog.New(slog.NewTextHandler(&log, nil))}
		r, w := httptest.NewRequest("GET", "http://mx1.relay.example:7403/", nil), httptest.NewRecorder()
		r.RemoteAddr, r.Header[tc.header] = tc.from, []string{""}
		gate.Wrap(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(w, r)
		explained := strings.Contains(w.Body.String(), "--allow-from") && strings.Contains(log.String(), "mx1.relay.example")
		if w.Code != tc.want || explained != (tc.want == 403) {
			t.Errorf("%+v: got %d %s, and logged %q", tc, w.Code, w.Body, &log)
		}
	}
}
