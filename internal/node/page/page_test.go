package page

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestServing(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle(Index, Status())
	mux.Handle(Assets, Status())
	for _, tc := range []struct {
		path        string
		code        int
		contentType string
	}{
		{"/", 200, "text/html"},
		{"/page/status.js", 200, "text/javascript"},
		{"/page/base.css", 200, "text/css"},
		{"/page/icon.svg", 200, "image/svg+xml"},
		{"/page/missing.js", 404, "text/plain"},
		{"/page/..%2fshared%2fbase.css", 404, "text/plain"},
	} {
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, tc.path, nil))
		if got := w.Header().Get("Content-Type"); w.Code != tc.code || !strings.HasPrefix(got, tc.contentType) {
			t.Errorf("%s: got %d, %s", tc.path, w.Code, got)
		}
		if w.Code == http.StatusOK && w.Header().Get("Content-Security-Policy") != policy {
			t.Errorf("%s came without the policy", tc.path)
		}
	}
}
