package history

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

func mark(id, status, subject string, at time.Time) client.Mark {
	return client.Mark{
		Finding: client.Finding{Status: status, Score: 1, Fingerprint: "0f8c37511d7311fb3ebd7a2ec1f3d8703825a78c"}, At: at,
		Delivery: client.Delivery{Server: "mx.example.org", QueueID: id, MessageID: "<" + id + "@shop.example>"},
		From:     "news@shop.example", Subject: subject, Recipients: []string{"ada@example.org", id + "@example.org"},
	}
}

func TestASearchFindsAWeekAfterARestart(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	l := New(dir)
	l.Add(mark("Q1", client.Spam, "Too old", now.Add(-maxAge-time.Minute)))
	l.Add(mark("Q2", client.Spam, `Été "sale"`, now.Add(-maxAge+time.Minute)))
	for range 2000 { // They fill several parts.
		l.Add(mark("QF", client.Related, "Filler", now))
		if _, err := l.Parts(0); err != nil {
			t.Fatal(err)
		}
	}
	l.Add(mark("Q3", client.Related, "A popular sale", now))
	for q, want := range map[Query]string{
		{Limit: 2}:                          "Q3 QF true",
		{Limit: 2, OnlyMarks: true}:         "Q2 false",
		{Limit: 2, Words: "SALE"}:           "Q3 Q2 false",
		{Limit: 1, Words: "sale"}:           "Q3 true",
		{Limit: 2, Words: ` éTÉ  "sale" `}:  "Q2 false",
		{Limit: 2, Words: "q2@example.org"}: "Q2 false",
		{Limit: 2, Words: "old"}:            "false",
		{Limit: 2, Words: "recipients"}:     "false",
	} {
		_, _ = l.Parts(0) // It writes what is left. A failure shows in the search.
		found, more, err := New(dir).Search(q, now)
		var got []string
		for _, m := range found {
			got = append(got, m.QueueID)
		}
		if text := strings.Join(append(got, fmt.Sprint(more)), " "); text != want || err != nil {
			t.Errorf("%+v finds %s (%v), want %s", q, text, err, want)
		}
	}
}

// BenchmarkSearch finds nothing in the fullest history.
func BenchmarkSearch(b *testing.B) {
	l := New(b.TempDir())
	for i := range 250_000 {
		if l.Add(mark(fmt.Sprintf("%010X", i), client.Spam, "Every watch in our warehouse is yours", time.Now())); i%400 == 0 {
			_, _ = l.Parts(0) // A failure shows in the search.
		}
	}
	for b.Loop() {
		if found, _, err := l.Search(Query{Words: "bram@example.org", Limit: 100}, time.Now()); len(found) > 0 || err != nil {
			b.Fatal(found, err)
		}
	}
}
