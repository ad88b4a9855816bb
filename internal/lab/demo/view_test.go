package demo

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestTheViewServesOnlyItsOwnPage(t *testing.T) {
	for _, tc := range []struct {
		name, method, url, site string
		want                    int
	}{
		{"by address", "GET", "http://127.0.0.1:7480/scene", "same-origin", http.StatusOK},
		{"by name", "GET", "http://localhost/", "none", http.StatusOK},
		{"its own control", "POST", "http://[::1]:7480/lie", "same-origin", http.StatusConflict},
		{"another site's form", "POST", "http://127.0.0.1:7480/lie", "cross-site", http.StatusForbidden},
		{"another port's form", "POST", "http://127.0.0.1:7480/lie", "same-site", http.StatusForbidden},
		{"another site's image", "GET", "http://127.0.0.1:7480/lie", "cross-site", http.StatusMethodNotAllowed},
		{"a name rebound to loopback", "POST", "http://evil.example:7480/lie", "same-origin", http.StatusForbidden},
	} {
		t.Run(tc.name, func(t *testing.T) {
			v := newView(&stage{relays: &relays{}, ctx: t.Context(), lying: true}, nil)
			w, r := httptest.NewRecorder(), httptest.NewRequest(tc.method, tc.url, nil)
			r.Header.Set("Sec-Fetch-Site", tc.site)
			v.handler().ServeHTTP(w, r)
			if w.Code != tc.want || v.touched() != (tc.want == http.StatusConflict) {
				t.Errorf("got %d, want %d; touched: %v", w.Code, tc.want, v.touched())
			}
		})
	}
}

func TestTheViewKeepsToLoopback(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "7480"} {
		if l, err := listen(address); err == nil {
			l.Close()
			t.Errorf("it listened at %q", address)
		}
	}
}
