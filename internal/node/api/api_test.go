package api

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

var update = flag.Bool("update", false, "rewrite docs/openapi.json")

func stale(f *fake)      { f.standing.HeardUntil = time.Second }
func noEpoch(f *fake)    { f.standing = peer.Standing{} }
func overloaded(f *fake) { f.observeErr = peer.ErrOverloaded }
func diskFailed(f *fake) { f.diskErr = peer.ErrDisk }

func doubting(f *fake) {
	f.List().SetDoubt(list.Doubt{Why: "a jury is not at work", Of: func(item evidence.Item) bool { return item.Scheme() == evidence.Stamp }})
}

const observeA = `{"observations":[{"fingerprint":"$A","evidence":"b2s="}]}`

var calls = []struct {
	name    string
	given   func(*fake)
	request string
	code    int
	want    string // a part of the answer
}{
	{"listed", nil, "GET /v1/items/$A", 200, `{"epoch":7,"stale":false,"fingerprint":"$A","scheme":"stamp","status":"popular","count":9,"counted_in":6}`},
	{"not listed", nil, "GET /v1/items/$C", 200, `"status":"not_popular"}`},
	{"schemes are apart", nil, "GET /v1/items/$A?scheme=claim", 200, `"scheme":"claim","status":"not_popular"}`},
	{"stale does not guess", stale, "GET /v1/items/$A", 200, `"status":"stale"}`},
	{"no epoch", noEpoch, "GET /v1/items/$A", 503, `{"epoch":0,"stale":true,"error":"this node has no epoch yet"}`},
	{"no epoch, no such path", noEpoch, "GET /v2", 503, "no epoch"},
	{"not hex", nil, "GET /v1/items/xyz", 400, "not whole bytes in hex"},
	{"too short", nil, "GET /v1/items/aabb", 400, "16 to 64 bytes, not 2"},
	{"too long", nil, "GET /v1/items/$A$A$A$A$A", 400, "16 to 64 bytes, not 80"},
	{"unknown scheme", nil, "GET /v1/items/$A?scheme=rumour", 400, "no scheme"},
	{"no such path", nil, "GET /v2/items", 404, "openapi.json"},
	{"unclean path", nil, "GET /v1//popular", 404, "openapi.json"},
	{"wrong method", nil, "GET /v1/observations", 405, "takes POST"},

	{"listed, in doubt", doubting, "GET /v1/items/$A", 200, `"stale":false,"fingerprint":"$A","scheme":"stamp","status":"popular"`},
	{"not listed, in doubt", doubting, "GET /v1/items/$C", 200, `"stale":true,"fingerprint":"$C","scheme":"stamp","status":"stale"}`},
	{"beside the doubt", doubting, "GET /v1/items/$C?scheme=claim", 200, `"stale":false,"fingerprint":"$C","scheme":"claim","status":"not_popular"}`},
	{"batch in doubt", doubting, `POST /v1/lookups {"fingerprints":["$A","$C"]}`, 200, `"stale":true,"results":[{"fingerprint":"$A","scheme":"stamp","status":"popular"`},
	{"page in doubt", doubting, "GET /v1/popular", 200, `"stale":true,"items":[{`},
	{"search in doubt", doubting, "GET /v1/search", 200, `"stale":true`},
	{"changes in doubt", doubting, "GET /v1/changes", 200, `"stale":true`},
	{"not ready in doubt", doubting, "GET /v1/ready", 503, "a jury is not at work"},

	{"certificate", stale, "GET /v1/items/$A/certificate", 200, `"fingerprint":"$A","scheme":"stamp","count":9,"counted_in":6,"status":"popular","network"`},
	{"head, unknown", nil, "GET /v1/head?digest=$A$B", 404, "no head aaaaaaaa"},
	{"head, malformed", nil, "GET /v1/head?digest=$A", 400, "64 hex digits, not 32"},
	{"certificate, lost", nil, "GET /v1/items/$B/certificate", 404, "ask another node"},
	{"certificate, in doubt", doubting, "GET /v1/items/$C/certificate", 404, `"stale":true`},
	{"certificate, not listed", nil, "GET /v1/items/$C/certificate", 404, "not on this node's list"},

	{"batch", nil, `POST /v1/lookups {"fingerprints":["zz","$B"]}`, 200, `in hex"},{"fingerprint":"$B","scheme":"stamp","status":"popular","count":4`},
	{"batch too long", nil, `POST /v1/lookups {"fingerprints":[` + strings.Repeat(`"",`, maxBatch) + `""]}`, 413, "at most 10000"},
	{"batch of an unknown scheme", nil, `POST /v1/lookups {"fingerprints":[],"scheme":"x"}`, 400, "no scheme"},

	{"observe", nil, "POST /v1/observations " + observeA, 200, `"status":"popular","count":9,"counted_in":6,"report_epoch":7}`},
	{"observe when stale", stale, "POST /v1/observations " + observeA, 200, `"status":"stale","report_epoch":7}`},
	{"observe nothing", nil, `POST /v1/observations {"observations":[]}`, 200, `"results":[]`},
	{"observe until saved", nil, "POST /v1/observations?wait=saved " + observeA, 200, `"state":"saved"`},
	{"observe, never saved", nil, `POST /v1/observations?wait=saved {"observations":[{"fingerprint":"$C","evidence":"b2s="}]}`, 200, `"state":"pending"`},
	{"bad ones fail alone", nil, `POST /v1/observations {"observations":[7,{"fingerprint":7},{"fingerprint":"$A","evidence":"!"},{"fingerprint":"$A"},{"fingerprint":"$C","scheme":"claim"}]}`, 200,
		`[{"error":"the observation cannot be a JSON number"},{"error":"\"fingerprint\" cannot be a JSON number"},` +
			`{"fingerprint":"$A","error":"the observation is malformed: illegal base64 data at input byte 0"},{"fingerprint":"$A","error":"forged"},` +
			`{"fingerprint":"$C","scheme":"claim","status":"not_popular","report_epoch":7}]`},
	{"all refused", nil, `POST /v1/observations {"observations":[{"fingerprint":"$A"}]}`, 200, "forged"},
	{"not JSON", nil, "POST /v1/observations {", 400, "the body is malformed"},
	{"no observations", nil, "POST /v1/observations {}", 400, `should be {\"observations\"`},
	{"body too large", nil, "POST /v1/observations " + strings.Repeat(" ", maxJSONBytes+1), 413, "the body is over"},
	{"unknown wait", nil, "POST /v1/observations?wait=soon " + observeA, 400, "none, disk or saved"},
	{"overloaded", overloaded, "POST /v1/observations " + observeA, 429, "try again"},
	{"disk failed", diskFailed, "POST /v1/observations " + observeA, 507, "disk"},
	{"not waiting for the disk", diskFailed, "POST /v1/observations?wait=none " + observeA, 200, "report_epoch"},

	{"first page", nil, "GET /v1/popular?limit=1", 200, `"items":[{"fingerprint":"$A","scheme":"stamp","count":9,"counted_in":6,"status":"popular"}],"next":"stamp:$A"}`},
	{"last page", nil, "GET /v1/popular?limit=1&after=stamp:$A", 200, `"items":[{"fingerprint":"$B","scheme":"stamp","count":4,"counted_in":7,"status":"popular"}]}`},
	{"past the end", nil, "GET /v1/popular?after=$B", 200, `"items":[]}`},
	{"stale page", stale, "GET /v1/popular", 200, `"stale":true,"items":[{`},
	{"bad page", nil, "GET /v1/popular?after=1", 400, "after should be"},
	{"search", nil, "GET /v1/search?limit=1", 200, `"items":[{"fingerprint":"$A","scheme":"stamp","count":9,"counted_in":6,"status":"popular"}],"matches":2}`},
	{"search for digits", stale, "GET /v1/search?q=BBb", 200, `"stale":true,"items":[{"fingerprint":"$B","scheme":"stamp","count":4,"counted_in":7,"status":"popular"}],"matches":1}`},
	{"search in a scheme", nil, "GET /v1/search?scheme=claim", 200, `"items":[],"matches":0}`},
	{"search for words", nil, "GET /v1/search?q=a+cab", 400, "in hex"},
	{"load", nil, "GET /v1/load", 200, `"samples":[{"uptime_s":5,`},
	{"no cursor", nil, "GET /v1/changes?wait=1s", 200, `"reset":true,"items":[]`},
	{"another process's cursor", nil, "GET /v1/changes?cursor=OTHER-0-7-false", 200, `"reset":true,"items":[]`},
	{"bad wait", nil, "GET /v1/changes?wait=1", 400, "such as 1s"},

	{"report", nil, "GET /v1/reports/$A", 200, `"receipts":[{"member":1,"signature":"f0"}],"inclusion":{"digests":["d1` + strings.Repeat("00", 31) + `"],"index":0,"leaves":1,"path":[],"root":"`},
	{"no report", nil, "GET /v1/reports/$A?epoch=6", 404, "no report"},
	{"bad epoch", nil, "GET /v1/reports/$A?epoch=-1", 400, "whole number"},
	{"tally", nil, "GET /v1/items/$A/tally", 200, `"tally_epoch":7,"roster_version":2,"nonce":"0000000000000000","count":1,"committee":[1],"tallies":[{"member":1,"count":1,"signature":"f0"}],"holders":[3],"reports":[{"holder":3,"evidence":"b2s="}]`},
	{"tally without a majority", nil, "GET /v1/items/$B/tally", 200, `"count":null`},
	{"tally too old", nil, "GET /v1/items/$A/tally?epoch=1", 404, "not kept"},

	{"no such roster", nil, "GET /v1/roster?version=9", 404, "no roster version 9"},
	{"no such roster, and no epoch", noEpoch, "GET /v1/roster?version=9", 404, "no roster version 9"},
	{"not a roster", nil, "POST /v1/roster x", 400, "not a roster"},
	{"status", stale, "GET /v1/status", 200, `"why":"most neighbours are silent"`},
	{"status without an epoch", noEpoch, "GET /v1/status", 503, `"neighbours":[1,2],"links":2`},
	{"ready", nil, "GET /v1/ready", 200, `{"epoch":7,"stale":false}`},
	{"not ready yet", noEpoch, "GET /v1/ready", 503, "no epoch yet"},
	{"not ready when stale", stale, "GET /v1/ready", 503, "most neighbours are silent"},
	{"not ready without a disk", diskFailed, "GET /v1/ready", 503, "disk has failed"},
	{"queues", nil, "GET /v1/status", 200, `"queues":[{"name":"reports","waiting":2,"bytes":300,"dropped":4}]`},
	{"queues as metrics", nil, "GET /metrics", 200, "counter\ntallyfold_queue_dropped_total{queue=\"reports\"} 4\n"},
	{"metrics", noEpoch, "GET /metrics", 200, "# TYPE tallyfold_bans_total counter\ntallyfold_bans_total 1\n"},
}

func TestCalls(t *testing.T) {
	for _, tc := range calls {
		t.Run(tc.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFake()
				if tc.given != nil {
					tc.given(f)
				}
				w := f.call(tc.request)
				if want := fingerprints.Replace(tc.want); w.Code != tc.code || !strings.Contains(w.Body.String(), want) {
					t.Errorf("got %d %s\nwant %d with %s", w.Code, w.Body, tc.code, want)
				}
				checkAnswer(t, w)
			})
		})
	}
}

// checkAnswer checks what holds for every answer.
func checkAnswer(t *testing.T, w *httptest.ResponseRecorder) {
	t.Helper()
	if w.Code == http.StatusOK && (w.Header().Get("Content-Type") == metricsType || bytes.Contains(w.Body.Bytes(), []byte(`"openapi": `))) {
		return
	}
	var body struct {
		Epoch *uint64
		Stale *bool
		Error string
	}
	if err := json.Unmarshal(w.Body.Bytes(), &body); err != nil || body.Epoch == nil || body.Stale == nil {
		t.Fatalf("answer %d lacks its epoch or stale: %s", w.Code, w.Body)
	}
	if (w.Code == http.StatusOK) != (body.Error == "") || w.Code == http.StatusInternalServerError {
		t.Fatalf("answer %d with error %q", w.Code, body.Error)
	}
	if w.Code == http.StatusTooManyRequests && w.Header().Get("Retry-After") == "" {
		t.Fatal("a 429 without Retry-After")
	}
}

func FuzzRequest(f *testing.F) {
	for _, tc := range calls {
		if len(tc.request) < 1000 {
			parts := append(strings.SplitN(fingerprints.Replace(tc.request), " ", 3), "")
			f.Add(parts[0] == http.MethodPost, parts[1], []byte(parts[2]))
		}
	}
	f.Add(false, "/v1/roster", []byte{})
	f.Fuzz(func(t *testing.T, post bool, target string, body []byte) {
		u, err := url.ParseRequestURI(target)
		if err != nil {
			return // net/http refuses it before the API sees it.
		}
		if u.Path == "/" || strings.HasPrefix(u.Path, "/page/") {
			return // The status page is not JSON.
		}
		r := httptest.NewRequest(map[bool]string{false: http.MethodGet, true: http.MethodPost}[post], "/", bytes.NewReader(body))
		r.URL = u
		synctest.Test(t, func(t *testing.T) {
			w := httptest.NewRecorder()
			newFake().handler.ServeHTTP(w, r)
			if u.Path == "/v1/roster" && !post && w.Code == http.StatusOK && w.Header().Get("Content-Type") == binaryType {
				return // A roster is downloaded as it was signed.
			}
			checkAnswer(t, w)
		})
	})
}

func TestFollowingChanges(t *testing.T) {
	add := func(f *fake) { f.list.Add(list.Entry{Item: stamped(0xcc), Count: 5, CountedIn: 7}) }
	overrun := func(f *fake) {
		for count := range 100_000 {
			f.list.Add(list.Entry{Item: stamped(0xcc), Count: count, CountedIn: 7})
		}
	}
	for _, tc := range []struct {
		name            string
		before, waiting func(*fake) // between two requests, and a second into the later one
		took            time.Duration
		want            string
	}{
		{"nothing", nil, nil, 5 * time.Second, `"reset":false,"items":[]`},
		{"an entry before", add, nil, 0, `"items":[{"fingerprint":"$C","scheme":"stamp","count":5,"counted_in":7,"status":"popular"}]`},
		{"an entry while waiting", nil, add, time.Second, `"count":5`},
		{"an entry dropped", func(f *fake) { f.list.Expire(7) }, nil, 0, `"fingerprint":"$A","scheme":"stamp","count":0`},
		{"stale before", stale, nil, 0, `"stale":true`},
		{"a new epoch before", func(f *fake) { f.standing.Epoch++ }, nil, 0, `"epoch":8`},
		{"fallen behind", overrun, nil, 0, `"reset":true,"items":[]`},
	} {
		t.Run(tc.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFake()
				var first client.Changes
				if err := json.Unmarshal(f.call("GET /v1/changes").Body.Bytes(), &first); err != nil {
					t.Fatal(err)
				}
				if tc.before != nil {
					tc.before(f)
				}
				if tc.waiting != nil {
					time.AfterFunc(time.Second, func() { tc.waiting(f); close(f.changed) })
				}
				start := time.Now()
				got := f.call("GET /v1/changes?wait=5s&cursor=" + first.Cursor).Body.String()
				if took := time.Since(start); took != tc.took || !strings.Contains(got, fingerprints.Replace(tc.want)) {
					t.Errorf("after %v: %s\nwant %s after %v", took, got, tc.want, tc.took)
				}
			})
		})
	}
}

func TestANodeWithNoEpochTakesMail(t *testing.T) {
	for _, request := range []string{
		"POST /v1/observations " + observeA, "POST /v1/observations?wait=saved " + observeA, `POST /v1/mail {"keys":[{"fingerprint":"$A"}]}`,
	} {
		f := newFake()
		noEpoch(f)
		w := f.call(request)
		if w.Code != http.StatusServiceUnavailable || !f.accepted || !strings.Contains(w.Body.String(), "has taken") {
			t.Errorf("%s: got %d %s; taken: %v", request, w.Code, w.Body, f.accepted)
		}
		checkAnswer(t, w)
	}
}

func TestWebPagesCannotObserve(t *testing.T) {
	r := httptest.NewRequest(http.MethodPost, "/v1/observations", strings.NewReader(fingerprints.Replace(observeA)))
	r.Header.Set("Sec-Fetch-Site", "cross-site")
	w := httptest.NewRecorder()
	if newFake().handler.ServeHTTP(w, r); w.Code != http.StatusForbidden {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}

// It cannot read the answer, but can tell a 200 from a 404, and so whether this relay has had a message.
func TestWebPagesCannotProbe(t *testing.T) {
	for _, tc := range []struct {
		site, dest string
		refused    bool
	}{
		{"cross-site", "script", true}, {"same-site", "object", true}, {"cross-site", "iframe", true},
		{"cross-site", "document", false}, {"same-origin", "empty", false}, {"", "", false},
	} {
		r := httptest.NewRequest(http.MethodGet, "/v1/reports/"+strings.Repeat("ab", 16), nil)
		r.Header.Set("Sec-Fetch-Site", tc.site)
		r.Header.Set("Sec-Fetch-Dest", tc.dest)
		w := httptest.NewRecorder()
		if newFake().handler.ServeHTTP(w, r); (w.Code == http.StatusForbidden) != tc.refused {
			t.Errorf("%+v: got %d %s", tc, w.Code, w.Body)
		}
	}
}

// A browser sends no Sec-Fetch-Site to a plain address on a LAN, so it must be told to withhold the answer.
func TestBrowsersAreToldToKeepAnswersFromOtherSites(t *testing.T) {
	for _, request := range []string{"GET /v1/reports/$A", "GET /v1/reports/$C"} {
		if h := newFake().call(request).Header(); h.Get("Cross-Origin-Resource-Policy") != "same-origin" || h.Get("X-Frame-Options") != "DENY" {
			t.Errorf("%s: %v", request, h)
		}
	}
}

func TestOpenAPIIsCurrent(t *testing.T) {
	const path = "../../../docs/openapi.json"
	served := newFake().call("GET /v1/openapi.json").Body.Bytes()
	if *update {
		if err := os.WriteFile(path, served, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if committed, err := os.ReadFile(path); err != nil || !bytes.Equal(committed, served) {
		t.Errorf("docs/openapi.json is out of date (%v); run: go test ./internal/node/api -update", err)
	}
}

func BenchmarkLookups(b *testing.B) {
	const batch = 1000
	f := newFake()
	var request client.Lookups
	for i := range 50_000 {
		fingerprint := fmt.Sprintf("%064x", i)
		item, _ := f.handler.(*server).item(fingerprint, "")
		f.list.Add(list.Entry{Item: item, Count: 4, CountedIn: uint64(4 + i%4)})
		if i%(50_000/batch) == 0 {
			request.Fingerprints = append(request.Fingerprints, fingerprint)
		}
	}
	body, _ := json.Marshal(request)
	for b.Loop() {
		f.handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/lookups", bytes.NewReader(body)))
	}
	b.ReportMetric(float64(b.N*batch)/b.Elapsed().Seconds(), "lookups/s")
}

func TestATallyAskedWhileCutOffIsStale(t *testing.T) {
	f := newFake()
	f.standing.HeardUntil = 0
	f.meanwhile = func() { f.standing.HeardUntil = time.Hour }
	for _, want := range []string{`"stale":true`, `"stale":false`} {
		if got := f.call("GET /v1/items/$A/tally").Body.String(); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestATallyThatNoMajorityAnsweredIsStale(t *testing.T) {
	if got := newFake().call("GET /v1/items/$B/tally").Body.String(); !strings.Contains(got, `"stale":true`) {
		t.Errorf("got %s, which reads as if those were all the holders", got)
	}
}

func TestATallyThatNobodyAnsweredIsStale(t *testing.T) {
	if got := newFake().call("GET /v1/items/$C/tally").Body.String(); !strings.Contains(got, `"stale":true`) {
		t.Errorf("got %s, which reads as if the item had no holders", got)
	}
}
