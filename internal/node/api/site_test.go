package api

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/mail/onsite"
	"tallyfold.org/tallyfold/internal/network/genesis"
)

func TestASitesOwnEvidenceInEachKindOfNode(t *testing.T) {
	const (
		here, elsewhere = "127.0.0.1:5", "192.0.2.7:5"
		message         = `{"keys":[{"fingerprint":"$C"}],"exact":"$C","subject":"Sale"}`
	)
	for kind, handler := range map[string]func(*fake) http.Handler{
		"alone":    func(f *fake) http.Handler { return NewAlone(Local{Mail: f.local.Mail}) },
		"member":   func(f *fake) http.Handler { return f.handler },
		"follower": func(f *fake) http.Handler { f.local.OnlyFollows = true; return New(genesis.Defaults(), f, f.local) },
	} {
		f := newFakeIn(t.TempDir())
		f.local.Mail.Site, _ = onsite.Open(filepath.Join(t.TempDir(), onsite.ReportsFile), onsite.Rules{})
		api, local := handler(f), map[bool]string{true: `"],"local":true`, false: `"]}`}[kind != "member"]
		for _, step := range []struct{ from, request, want string }{
			{here, "POST /v1/mail " + message, `"status":"not_popular"`},
			{here, `POST /v1/mail/spam {"by":"neighbour","message":` + message + `}`, "a reporter is the operator"},
			{here, `POST /v1/mail/spam {"by":"trap","message":` + message + `}`, local},
			{here, "POST /v1/mail/forecast " + message, `"status":"spam","score":4`},
			{here, "GET /v1/mail/scored", `"marks":[]`},
			{here, "POST /v1/mail " + message, `"local":true`},
			{here, "GET /v1/mail/scored?q=sale", `"why":"Called spam here`},
			{elsewhere, "GET /v1/mail/scored", "only on the node's own machine"},
			{elsewhere, "GET /v1/mail/local/$C", "only on the node's own machine"},
			{elsewhere, "POST /v1/mail/forecast " + message, "only on the node's own machine"},
			{here, `POST /v1/mail/withdrawals {}`, `give either`},
			{here, `POST /v1/mail/withdrawals {"user":"ada","message":` + message + `}`, `"reports":[]`},
			{here, `POST /v1/mail/withdrawals {"by":"operator","message":` + message + `}`, `"reports":[{"by":"trap"`},
			{here, "POST /v1/mail " + message, `"status":"not_popular"`},
		} {
			parts := append(strings.SplitN(fingerprints.Replace(step.request), " ", 3), "")
			r, w := httptest.NewRequest(parts[0], parts[1], strings.NewReader(parts[2])), httptest.NewRecorder()
			r.RemoteAddr = step.from
			if api.ServeHTTP(w, r); !strings.Contains(w.Body.String(), step.want) {
				t.Errorf("%s: %s: %d %s; want %s", kind, step.request, w.Code, w.Body, step.want)
			}
		}
	}
}

// Such a node has no peer, which a call that was given to it by mistake would use.
func TestANodeThatIsAloneAnswersEveryCall(t *testing.T) {
	f := newFakeIn(t.TempDir())
	f.local.Mail.Site, _ = onsite.Open(filepath.Join(t.TempDir(), onsite.ReportsFile), onsite.Rules{})
	api := NewAlone(Local{Mail: f.local.Mail})
	for _, rt := range routes() {
		path := strings.NewReplacer("{fingerprint}", "$A", "{authority}", "$A").Replace(rt.path)
		r, w := httptest.NewRequest(rt.method, fingerprints.Replace(path), strings.NewReader(`{"fingerprints":[],"edits":[]}`)), httptest.NewRecorder()
		r.RemoteAddr = "127.0.0.1:5"
		if api.ServeHTTP(w, r); w.Code >= http.StatusInternalServerError || (w.Code == http.StatusConflict) != (rt.alone == nil) {
			t.Errorf("%s %s: %d %s", rt.method, rt.path, w.Code, w.Body)
		}
	}
}
