package watch

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

// keeper is a node with one key, whose feed follows its list. Its epochs last a minute.
type keeper struct {
	client.Standing
	listed, changed, cleared bool
	memory                   *client.Memory
	copies                   []client.Copy
}

func (k *keeper) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	entry, verdict := client.Entry{Fingerprint: "aa", Scheme: "claim"}, client.Verdict{Fingerprint: "aa", Status: client.NotPopular, Remembered: k.memory}
	page, changes := client.Page{Standing: k.Standing}, client.Changes{Standing: k.Standing, Cursor: "1", Reset: r.FormValue("cursor") == ""}
	if k.listed {
		entry.Status, entry.Count, entry.Cleared, verdict.Status = client.Popular, 9, k.cleared, client.Popular
		page.Items = append(page.Items, entry)
	}
	if k.changed && !changes.Reset {
		changes.Items = append(changes.Items, entry)
	}
	var clearings client.Clearings
	if k.cleared {
		clearings.Clearings = append(clearings.Clearings, client.Clearing{Fingerprint: "aa"})
	}
	json.NewEncoder(w).Encode(map[string]any{
		"/v1/changes": changes, "/v1/popular": page, "/v1/clearings": clearings, "/v1/mail/copies": client.Copies{Copies: k.copies},
		"/v1/lookups": client.Results{Results: []client.Result{{Verdict: verdict}}},
		"/v1/status":  client.Status{Schemes: []string{"claim"}, EpochSeconds: 60, Counters: map[string]uint64{"mail_unavailable": uint64(len(k.copies))}},
	}[r.URL.Path])
}

func (k *keeper) list(listed bool) { k.listed, k.changed, k.memory = listed, true, &client.Memory{} }

func (k *keeper) deliver(ago time.Duration) {
	k.copies = append(k.copies, client.Copy{At: time.Now().Add(-ago), Status: client.Stale, Keys: []string{"aa"}})
}

func TestNoCopyThatWentUnmarkedIsPassedOver(t *testing.T) {
	listing := func(k *keeper) { k.list(true) }
	cut := func(k *keeper) { k.Stale = true }
	mailInACut := func(k *keeper) { k.deliver(0); cut(k) }
	heal := func(k *keeper) { k.Stale = false }
	for name, story := range map[string]struct {
		steps []func(*keeper)
		want  string // the events that have copies
	}{
		"it comes while the node is stale": {[]func(*keeper){listing, mailInACut, heal}, "popular"},
		"its listing lapses and is made again": {[]func(*keeper){listing, mailInACut, func(k *keeper) {
			k.Epoch += 9
			k.list(true)
			heal(k)
		}}, "popular"},
		"its listing lapses": {[]func(*keeper){listing, mailInACut, func(k *keeper) {
			k.Epoch++
			k.list(false)
			k.memory.AgeSeconds = 4*60 - 1
			heal(k)
		}}, "remembered"},
		"it is listed two epochs after its count": {[]func(*keeper){mailInACut, func(k *keeper) {
			k.Epoch += 2
			k.memory = &client.Memory{AgeSeconds: 3*60 - 1}
			heal(k)
		}}, "remembered"},
		"it is listed while it is cleared": {[]func(*keeper){
			func(k *keeper) { k.deliver(time.Hour); k.cleared = true }, listing, func(k *keeper) { k.cleared = false },
		}, "popular"},
		"its listing lapses while it is cleared": {[]func(*keeper){
			func(k *keeper) { k.deliver(time.Hour); k.cleared, k.memory = true, &client.Memory{AgeSeconds: 3000} }, func(k *keeper) { k.cleared = false },
		}, "remembered"},
		"the cut ends before the watcher asks again": {[]func(*keeper){listing, func(k *keeper) { mailInACut(k); heal(k) }}, "popular"},
		"its listing lapsed long ago":                {[]func(*keeper){func(k *keeper) { k.memory = &client.Memory{AgeSeconds: 86400} }, mailInACut, heal}, "remembered"},
		"it is allowed since":                        {[]func(*keeper){func(k *keeper) { k.deliver(time.Hour); k.copies[0].Exempt = true }, listing}, ""},
		"a few reports made it related": {[]func(*keeper){func(k *keeper) {
			k.copies = []client.Copy{{Status: client.Related, Keys: []string{"aa"}, ScoredBy: "aa"}}
		}, listing}, "popular"},
		"the milter sends it after its listing is told": {[]func(*keeper){listing, func(k *keeper) { k.deliver(0) }}, "popular"},
		"the milter has kept it since before the watcher began": {[]func(*keeper){listing, func(k *keeper) {
			k.deliver(time.Hour)
			k.copies[0].NotedAt = time.Now()
		}}, "popular"},
		"an old one is not told twice": {[]func(*keeper){func(k *keeper) { k.deliver(time.Hour) }, listing, cut, heal}, "popular"},
	} {
		t.Run(name, func(t *testing.T) {
			k := &keeper{Standing: client.Standing{Epoch: 1}}
			server := httptest.NewServer(k)
			defer server.Close()
			w := Watcher{Node: client.New(server.URL, nil)}
			var told []string
			for _, step := range append([]func(*keeper){heal}, story.steps...) {
				step(k)
				for range 2 {
					events, err := w.poll(t.Context())
					if (err != nil) != k.Stale {
						t.Fatalf("the node is stale: %v; the error is %v", k.Stale, err)
					}
					k.changed = k.changed && k.Stale
					for _, e := range events {
						if len(e.Copies) > 0 {
							told = append(told, e.Status)
						}
					}
				}
			}
			if got := strings.Join(told, " "); got != story.want {
				t.Errorf("it tells of the copy as %q, want %q", got, story.want)
			}
		})
	}
}

func TestAWatcherThatStartsInAnOutageCatchesUp(t *testing.T) {
	k := &keeper{Standing: client.Standing{Epoch: 1, Stale: true}}
	k.deliver(time.Hour)
	server := httptest.NewServer(k)
	defer server.Close()
	w := Watcher{Node: client.New(server.URL, nil)}
	if _, err := w.poll(t.Context()); err == nil {
		t.Fatal("it believed a stale node")
	}
	k.Standing, k.memory = client.Standing{Epoch: 9}, &client.Memory{}
	if events, err := w.poll(t.Context()); len(events) != 1 || len(events[0].Copies) != 1 {
		t.Errorf("it tells %v (%v)", events, err)
	}
}

func TestAClearingNamesTheCopiesThatAnotherKeyMarked(t *testing.T) {
	k := &keeper{Standing: client.Standing{Epoch: 1}, cleared: true, copies: []client.Copy{
		{Status: client.NotPopular, Keys: []string{"aa", "bb"}, Exempt: true},
		{Status: client.Spam, Keys: []string{"aa", "bb"}, ScoredBy: "bb", Exempt: true},
		{Status: client.Spam, Keys: []string{"aa", "cc"}, ScoredBy: "cc"}, // It has other links, and stays spam.
	}}
	server := httptest.NewServer(k)
	defer server.Close()
	w := Watcher{Node: client.New(server.URL, nil)}
	if events, err := w.poll(t.Context()); len(events) != 1 || len(events[0].Copies) != 1 || events[0].Copies[0].ScoredBy != "bb" {
		t.Errorf("it tells %v (%v)", events, err)
	}
}

func TestACopyIsNamedOnceItsAllowEntryIsRemoved(t *testing.T) {
	k := &keeper{listed: true, copies: []client.Copy{{At: time.Now().Add(-time.Hour), Status: client.NotPopular, Keys: []string{"aa"}}}}
	server := httptest.NewServer(k)
	defer server.Close()
	w := Watcher{Node: client.New(server.URL, nil)}
	for step, want := range []int{0, 0, 1, 0} {
		k.copies[0].Exempt, w.exempt.nextTry, w.gap.nextTry = step < 2, time.Time{}, time.Time{}
		events, err := w.poll(t.Context())
		for _, e := range events {
			want -= len(e.Copies)
		}
		if err != nil || want != 0 {
			t.Errorf("step %d: told %+v (%v)", step, events, err)
		}
	}
}

func TestAWatcherCatchesUpOnAClearingThatEndedWhileItWasStopped(t *testing.T) {
	k := &keeper{memory: &client.Memory{AgeSeconds: 86400}, copies: []client.Copy{{At: time.Now(), Status: client.Cleared, Keys: []string{"aa"}}}}
	server := httptest.NewServer(k)
	defer server.Close()
	w := Watcher{Node: client.New(server.URL, nil), Since: time.Now().Add(-time.Hour)}
	if events, err := w.poll(t.Context()); len(events) != 1 || len(events[0].Copies) != 1 {
		t.Errorf("it tells %v (%v)", events, err)
	}
}

func TestAGapClosesUnderASchemeThatWasVotedOut(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error":"this network has no such scheme"}`, http.StatusBadRequest)
	}))
	defer server.Close()
	g := gap{open: map[string][]string{"claim": {"aa"}}}
	if _, left, err := g.settle(t.Context(), client.New(server.URL, nil)); err != nil || len(left.open) > 0 {
		t.Errorf("%v is left (%v)", left.open, err)
	}
}

func TestAWatcherNamesACopyThatWasExemptForItsPredecessor(t *testing.T) {
	freed := client.Copy{At: time.Now().Add(-25 * time.Hour), Status: client.NotPopular, Keys: []string{"aa"}, WasExempt: true}
	server := httptest.NewServer(&keeper{memory: &client.Memory{AgeSeconds: 86400}, copies: []client.Copy{freed}})
	defer server.Close()
	w := Watcher{Node: client.New(server.URL, nil), Since: time.Now().Add(-time.Hour)}
	if events, err := w.poll(t.Context()); len(events) != 1 || len(events[0].Copies) != 1 {
		t.Errorf("it tells %v (%v)", events, err)
	}
}
