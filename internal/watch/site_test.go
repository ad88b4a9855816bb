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

// reporter is a node whose site has reported one key.
type reporter struct {
	copies      []client.Copy
	unavailable uint64
}

func (n *reporter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	spam := client.LocalSpam{Cursor: "1"}
	if r.FormValue("cursor") != spam.Cursor {
		spam.Keys = []string{"aa"}
	}
	json.NewEncoder(w).Encode(map[string]any{
		"/v1/mail/local": spam, "/v1/mail/copies": client.Copies{Copies: n.copies},
		"/v1/status": client.Status{Counters: map[string]uint64{"mail_unavailable": n.unavailable}},
	}[r.URL.Path])
}

func TestEachUnmarkedCopyOfTheSitesOwnSpamIsNamedOnce(t *testing.T) {
	spam := func(id, status string) client.Copy {
		return client.Copy{
			Delivery: client.Delivery{QueueID: id}, At: time.Now(), Status: status, Keys: []string{"aa"},
			Now: client.Spam, SpamBy: &client.Finding{Fingerprint: "aa", Local: true},
		}
	}
	allowed := spam("allowed", client.NotPopular)
	allowed.Now, allowed.SpamBy, allowed.Exempt = client.NotSpam, nil, true
	n := &reporter{copies: []client.Copy{allowed, spam("early", client.NotPopular), spam("marked", client.Spam)}}
	server := httptest.NewServer(n)
	defer server.Close()
	w := Watcher{Node: client.New(server.URL, nil)}
	for _, step := range []struct {
		do   func()
		want string
	}{
		{func() {}, "early"},
		{func() { n.copies, n.unavailable = append(n.copies, spam("missed", client.Unavailable)), 1 }, "missed"},
		{func() { n.copies[0] = spam("allowed", client.NotPopular) }, "allowed"},
		{func() { n.copies = append(n.copies, spam("cleared", client.Cleared)); w.site.cursor = "" }, "cleared"},
		{func() {}, ""},
	} {
		step.do()
		w.site.nextTry = time.Time{}
		events, err := w.pollSite(t.Context())
		var named []string
		for _, e := range events {
			for _, c := range e.Copies {
				named = append(named, c.QueueID)
			}
		}
		if strings.Join(named, " ") != step.want || err != nil {
			t.Errorf("it names %q, want %q (%v)", named, step.want, err)
		}
	}
}
