package watch

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

// node answers each call with one of its fields.
type node struct {
	changes client.Changes
	lookups client.Results
	copies  client.Copies
	refuses int // the code for copies, if not 0
}

func (n *node) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/v1/mail/copies" && n.refuses != 0 {
		w.WriteHeader(n.refuses)
	}
	json.NewEncoder(w).Encode(map[string]any{
		"/v1/changes": n.changes, "/v1/lookups": n.lookups, "/v1/mail/copies": n.copies, "/v1/status": client.Status{Schemes: []string{"claim"}},
	}[r.URL.Path])
}

func change(epoch uint64, key string, statuses ...string) (c client.Changes) {
	for _, status := range statuses {
		c.Items = append(c.Items, client.Entry{Fingerprint: key, Scheme: "claim", Status: status, Count: map[string]int{client.Popular: 9, client.Reported: 4}[status]})
	}
	c.Epoch = epoch
	return c
}

func TestEachListingIsToldOnceAndOnlyOnACurrentNodesWord(t *testing.T) {
	n := &node{changes: client.Changes{Reset: true, Standing: client.Standing{Epoch: 1}}}
	for _, c := range []struct{ id, status, key, scoredBy string }{
		{"early", client.NotPopular, "aa", ""}, {"weak", client.Reported, "aa", "aa"}, {"marked", client.Popular, "aa", "aa"},
		{"hinted", client.Related, "bb", "aa"}, {"missed", client.NotPopular, "cc", ""},
	} {
		n.copies.Copies = append(n.copies.Copies, client.Copy{Delivery: client.Delivery{QueueID: c.id}, Status: c.status, Keys: []string{c.key}, ScoredBy: c.scoredBy})
	}
	server := httptest.NewServer(n)
	defer server.Close()
	w := Watcher{Node: client.New(server.URL, nil)}
	memory := func(v client.Verdict) {
		v.Fingerprint = "cc"
		n.lookups.Results, w.gap.nextTry = []client.Result{{Verdict: v}}, time.Time{}
	}
	for _, step := range []struct {
		name string
		do   func()
		want string
	}{
		{"the start", func() {}, ""},
		{"reported", func() { n.changes = change(1, "aa", client.Reported) }, "aa reported early"},
		{"popular, at a stale node", func() { n.changes = change(1, "aa", client.Popular); n.changes.Stale = true }, "failed"},
		{"its disk fails", func() { n.changes.Stale, n.refuses = false, http.StatusInsufficientStorage }, "failed"},
		{"popular", func() { n.refuses = 0 }, "aa popular early weak"},
		{"recounted", func() { n.changes = change(2, "aa", client.Popular) }, ""},
		{"withdrawn at once", func() { n.changes = change(2, "bb", client.Popular, client.NotPopular) }, ""},
		{"fetching, after an outage", func() { n.changes = change(9, "bb", client.Popular); memory(client.Verdict{MemoryUnread: true}) }, "bb popular hinted"},
		{"fetched", func() { memory(client.Verdict{Remembered: &client.Memory{}}) }, "cc remembered missed"},
		{"nothing new", func() { memory(client.Verdict{Remembered: &client.Memory{}}) }, ""},
		{"cleared in another outage", func() { n.changes.Epoch = 20; memory(client.Verdict{Cleared: true, Remembered: &client.Memory{}}) }, ""},
	} {
		step.do()
		events, err := w.poll(t.Context())
		var got []string
		if err != nil {
			got = append(got, "failed")
		}
		for _, e := range events {
			got = append(got, e.Fingerprint, e.Status)
			for _, c := range e.Copies {
				got = append(got, c.QueueID)
			}
		}
		if strings.Join(got, " ") != step.want {
			t.Errorf("%s: told %v (%v), want %q", step.name, got, err, step.want)
		}
	}
	n.changes, n.refuses = change(9, "dd", client.Popular), http.StatusForbidden
	if err := w.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "403") {
		t.Errorf("a refusal gives %v", err)
	}
}

func TestAClearingNamesNoCopyThatItLeavesOut(t *testing.T) {
	e := Event{Kind: Cleared, Fingerprint: "aa"}
	for _, covered := range []bool{true, false} {
		if e.concerns(client.Copy{Keys: []string{"aa", "bb"}, ScoredBy: "aa", Exempt: covered}) != covered {
			t.Errorf("want %v", covered)
		}
	}
}
