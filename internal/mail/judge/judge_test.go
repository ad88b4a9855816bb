package judge

import (
	"encoding/hex"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/history"
	"tallyfold.org/tallyfold/internal/mail/known"
)

// fakeNetwork names an item by its scheme and its one-letter key, as "claim:a".
type fakeNetwork struct {
	schemes, listed, remembered string
	stale, unread               bool
	reported, kept              []string
}

func (n *fakeNetwork) Schemes() []string { return strings.Fields(n.schemes) }

func (n *fakeNetwork) Observe(observations []client.Observation) (failures []error) {
	failures = make([]error, len(observations))
	for i, o := range observations {
		if key, _ := hex.DecodeString(o.Fingerprint); string(o.Evidence) == "forged" {
			failures[i] = errors.New("forged")
		} else {
			n.reported = append(n.reported, o.Scheme+":"+string(key))
		}
	}
	return failures
}

func (n *fakeNetwork) Read(read func()) { read() }

func (n *fakeNetwork) LookUp(scheme string, key []byte) client.Verdict {
	v := client.Verdict{Scheme: scheme, Fingerprint: string(key), Status: client.NotPopular}
	switch name := scheme + ":" + string(key); {
	case n.stale:
		v.Status = client.Stale
	case slices.Contains(strings.Fields(n.listed), name):
		v.Status = client.Popular
	case slices.Contains(strings.Fields(n.remembered), name):
		v.Remembered = &client.Memory{AgeSeconds: 60}
	default:
		v.MemoryUnread = n.unread
	}
	return v
}

func (n *fakeNetwork) Keep(scheme string, key []byte) {
	n.kept = append(n.kept, scheme+":"+string(key))
}

func newJudge(t testing.TB) *Judge {
	allowed, err := allow.Open(filepath.Join(t.TempDir(), allow.FileName), slog.New(slog.DiscardHandler))
	senders, err2 := known.Open(filepath.Join(t.TempDir(), known.FileName))
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	return &Judge{Allowed: allowed, Senders: senders}
}

// from returns a message with two keys.
func from(address string, aligned bool, stamp []byte) client.Message {
	return client.Message{From: address, Aligned: aligned, Keys: []client.Key{
		{Fingerprint: []byte("a"), Stamp: stamp}, {Fingerprint: []byte("b"), Stamp: stamp},
	}}
}

func TestFindings(t *testing.T) {
	j := newJudge(t)
	err := errors.Join(j.Allowed.Add("sender ada@shop.example"), j.Senders.Edit([]client.SenderEdit{{Domain: "club.example", Rule: client.RuleKnown}}))
	if err != nil {
		t.Fatal(err)
	}
	const claims, stamps, both = "claim:a claim:b", "stamp:a stamp:b", "stamp claim"
	stranger, stamped, forged := from("x@y.example", false, nil), from("x@y.example", false, []byte("ok")), from("x@y.example", false, []byte("forged"))
	for name, tc := range map[string]struct {
		network        fakeNetwork
		message        client.Message
		want, reported string
	}{
		"not listed":          {fakeNetwork{schemes: "claim"}, stranger, "not_popular claim:a", claims},
		"any key will do":     {fakeNetwork{schemes: "claim", listed: "claim:b"}, stranger, "popular claim:b", claims},
		"remembered":          {fakeNetwork{schemes: "claim", remembered: "claim:b"}, stranger, "remembered claim:b", claims},
		"listed is graver":    {fakeNetwork{schemes: both, remembered: "stamp:a", listed: "claim:b"}, stranger, "popular claim:b", claims},
		"a stamp comes first": {fakeNetwork{schemes: "claim stamp", listed: "claim:a stamp:b"}, stamped, "popular stamp:b", stamps + " " + claims},
		"a refused stamp":     {fakeNetwork{schemes: both}, forged, "not_popular stamp:a", claims},
		"no gateway":          {fakeNetwork{schemes: "stamp", listed: "stamp:a"}, stranger, "popular stamp:a", ""},
		"stale":               {fakeNetwork{schemes: "claim", stale: true}, stranger, "stale claim:a", claims},
		"a slow disk":         {fakeNetwork{schemes: "claim", unread: true}, stranger, "stale claim:a", claims},
		"listed all the same": {fakeNetwork{schemes: "claim", unread: true, listed: "claim:b"}, stranger, "popular claim:b", claims},
		"no keys":             {fakeNetwork{schemes: "claim"}, client.Message{}, "uncounted :", ""},
		"a known sender":      {fakeNetwork{schemes: "claim", listed: claims}, from("x@club.example", true, nil), "known :", ""},
		"its forged address":  {fakeNetwork{schemes: "claim", listed: claims}, from("x@club.example", false, nil), "popular claim:a", claims},
		"allowed":             {fakeNetwork{schemes: "claim", listed: claims}, from("ada@shop.example", true, nil), "allowed claim:a", claims},
	} {
		f, _ := j.Judge(&tc.network, tc.message, time.Now())
		got, reported := f.Status+" "+f.Scheme+":"+f.Fingerprint, strings.Join(tc.network.reported, " ")
		if got != tc.want || reported != tc.reported || f.Marked() != (f.Score > 0) {
			t.Errorf("%s: %+v, and reported %q; want %q and %q", name, f, reported, tc.want, tc.reported)
		}
		if kept := strings.Join(tc.network.kept, " "); kept != tc.network.remembered {
			t.Errorf("%s: kept %q", name, kept)
		}
	}
	if c := j.Counters(); c["mail_checked"] != 14 || c["mail_marked"] != 7 || c["mail_exempt"] != 2 {
		t.Errorf("counted %v", c)
	}
}

func TestAGatewaysCopyCountsUnderEverySchemeOfTheNetwork(t *testing.T) {
	for schemes, want := range map[string]string{"stamp": "stamp:a stamp:b", "stamp claim": "stamp:a stamp:b claim:a claim:b"} {
		network := fakeNetwork{schemes: schemes}
		_, err := newJudge(t).Judge(&network, from("x@y.example", false, []byte("ok")), time.Now())
		if got := strings.Join(network.reported, " "); got != want || err != nil {
			t.Errorf("under %q it reported %q, want %q: %v", schemes, got, want, err)
		}
	}
}

func TestOnlyAcceptedMailThatWasCheckedTeaches(t *testing.T) {
	for name, tc := range map[string]struct {
		network         fakeNetwork
		accepted, learn bool
	}{
		"unmarked":   {fakeNetwork{schemes: "claim"}, true, true},
		"refused":    {fakeNetwork{schemes: "claim"}, false, false},
		"listed":     {fakeNetwork{schemes: "claim", listed: "claim:a"}, true, true},
		"remembered": {fakeNetwork{schemes: "claim", remembered: "claim:a"}, true, true},
		"stale":      {fakeNetwork{schemes: "claim", stale: true}, true, false},
		"unread":     {fakeNetwork{schemes: "claim", unread: true}, true, false},
	} {
		j, now := newJudge(t), time.Now()
		for range 5 {
			now = now.AddDate(0, 0, 8)
			found, _ := j.Judge(&tc.network, from("x@club.example", true, nil), now)
			if tc.accepted {
				j.Accepted(client.Acceptance{Signer: "club.example", Status: found.Status}, now)
			}
		}
		if j.Senders.Knows("club.example", now) != tc.learn {
			t.Errorf("%s: want %v", name, tc.learn)
		}
	}
}

func TestAFamiliarSenderIsCountedApartFromItsClones(t *testing.T) {
	now := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	const never = -1
	for name, tc := range map[string]struct {
		domain  string
		daysAgo int // When it was accepted.
		named   bool
		listed  string
		score   float64
		counts  string
	}{
		"a stranger":             {"club.example", never, false, "claim:a", relatedScore, "claim:a claim:b"},
		"one that names itself":  {"club.example", never, true, "claim:a", relatedScore, "claim:a claim:b"},
		"accepted only today":    {"club.example", 0, true, "claim:a", relatedScore, "claim:a claim:b"},
		"accepted yesterday":     {"club.example", 1, true, "claim:a", 0, "claim:own"},
		"which is itself bulk":   {"club.example", 1, true, "claim:own", relatedScore, "claim:own"},
		"accepted two years ago": {"club.example", 730, false, "claim:a", relatedScore, "claim:a claim:b"},
		"a shared domain":        {"gmail.com", 1, true, "claim:a", relatedScore, "claim:a claim:b"},
	} {
		j, n, m := newJudge(t), &fakeNetwork{schemes: "claim", listed: tc.listed}, from("x@"+tc.domain, true, nil)
		m.Named, m.FamiliarKeys = tc.named, []client.Key{{Fingerprint: []byte("own")}}
		if tc.daysAgo != never {
			j.Senders.Learn(tc.domain, now.AddDate(0, 0, -tc.daysAgo))
		}
		if f, _ := j.Judge(n, m, now); f.Score != tc.score || f.Marked() || strings.Join(n.reported, " ") != tc.counts {
			t.Errorf("%s: %+v, and reported %q", name, f, n.reported)
		}
	}
}

func TestMarksAreFewAndSafeToShow(t *testing.T) {
	const maxMarks = 100
	j, m := newJudge(t), from("x@shop.example", false, nil)
	j.History = history.New(t.TempDir())
	latest := func() []client.Mark {
		marks, _, _ := j.Scored(history.Query{Limit: maxMarks, OnlyMarks: true}, time.Now())
		return marks
	}
	m.Subject = "\x1b[2J\u202e" + strings.Repeat("é", 1000)
	for range maxMarks + 1 {
		j.Judge(&fakeNetwork{schemes: "claim", listed: "claim:a"}, m, time.Now())
	}
	marks := latest()
	if len(marks) != maxMarks || marks[0].Number != maxMarks+1 || marks[0].Subject != " [2J "+strings.Repeat("é", maxShownRunes-5) || marks[0].Allowed {
		t.Fatalf("%d marks, the newest %+v", len(marks), marks[0])
	}
	if err := j.Allowed.Add(marks[0].Entry); err != nil || !latest()[0].Allowed {
		t.Errorf("%q does not allow its sender: %v", marks[0].Entry, err)
	}
}

func (*fakeNetwork) ClearedBy([]byte, func([]string) bool) bool { return true }
