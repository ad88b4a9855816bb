package api

import (
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/verdict"
)

func TestWhatWasPopularIsStillFlaggedWhileCountingIsBehind(t *testing.T) {
	for name, lag := range map[string]func(*fake){
		"no pulse":          func(f *fake) { f.standing.CurrentUntil, f.standing.Head = -1, &verdict.Head{Made: time.Hour} },
		"a missed deadline": func(f *fake) { f.standing.Behind = true },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPleader(t)
			p.local.Past.Note(stamped(0xcc), time.Now().Add(-time.Hour))
			p.expect(t, clearA, 200, `"cleared":true`)
			lag(p.fake)
			for request, want := range map[string]string{
				"GET /v1/items/$B":                              `"status":"stale","remembered":{`,
				"GET /v1/items/$C":                              `"status":"stale","remembered":{"age_s":360`,
				"GET /v1/items/" + strings.Repeat("dd", 16):     `"status":"stale"}`,
				`POST /v1/mail {"keys":[{"fingerprint":"$B"}]}`: `"status":"remembered","score":2,`,
				`POST /v1/mail {"keys":[{"fingerprint":"$A"}]}`: `"status":"cleared"`,
			} {
				if got := p.call(request).Body.String(); !strings.Contains(got, want) || !strings.Contains(got, `"stale":true`) || strings.Contains(got, `"count"`) {
					t.Errorf("%s: %s", request, got)
				}
			}
			p.standing.HeardUntil = -1
			p.expect(t, "GET /v1/items/$B", 200, `"status":"stale"}`)
		})
	}
}
