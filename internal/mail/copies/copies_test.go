package copies

import (
	"fmt"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func key(i int) string { return fmt.Sprintf("%040x", i) }

// receive adds messages, which have so many different keys in turn.
func receive(l *Log, from, to, keys int) {
	for i := from; i < to; i++ {
		id := client.Delivery{Server: "mx.example.org", QueueID: fmt.Sprint(i), MessageID: fmt.Sprintf("<%032d@sender.example>", i)}
		l.Begin()(Record{Copy: client.Copy{Delivery: id, At: time.Now(), Status: client.NotPopular, Keys: []string{key(i % keys)}}})
		if i%500 == 0 {
			rulestest.Must(l.Parts(0))
		}
	}
}

func find(l *Log, keys ...string) (ids []string) {
	for q := (client.CopyQuery{Fingerprints: keys}); ; {
		page := rulestest.Must(l.Find(q))
		for _, c := range page.Copies {
			ids = append(ids, c.QueueID)
		}
		if q.From = page.Next; page.Next == 0 {
			return ids
		}
	}
}

func TestCopiesAreFoundAcrossPartsPagesAndRestarts(t *testing.T) {
	dir := t.TempDir()
	l := New(dir)
	receive(l, 0, 7000, 3000)
	if got := fmt.Sprint(find(l, key(1001), key(5))); got != "[5 1001 3005 4001 6005]" {
		t.Errorf("found %s", got)
	}
	receive(l, 7000, 7002, 3000) // In a part that has an index.
	for _, l := range []*Log{l, New(dir)} {
		if got := fmt.Sprint(find(l, key(1001)), len(find(l))); got != "[1001 4001 7001] 7002" {
			t.Errorf("found %s", got)
		}
	}
}

func TestAMessageThatIsBeingLookedUpIsWaitedFor(t *testing.T) {
	l, found := New(t.TempDir()), make(chan []string, 1)
	add := l.Begin()
	go func() { found <- find(l, key(1)) }()
	for len(found) == 0 && l.judging.TryRLock() {
		l.judging.RUnlock()
	}
	add(Record{Copy: client.Copy{Delivery: client.Delivery{QueueID: "A"}, ScoredBy: key(1)}})
	if ids := <-found; len(ids) != 1 {
		t.Errorf("found %v", ids)
	}
}

func BenchmarkFind(b *testing.B) {
	for _, messages := range []int{1000, 250_000} {
		dir := b.TempDir()
		l := New(dir)
		receive(l, 0, messages, messages/3)
		for name, log := range map[string]func() *Log{"first": func() *Log { return New(dir) }, "later": func() *Log { return l }} {
			b.Run(fmt.Sprint(messages, "/", name), func(b *testing.B) {
				find(l, key(0))
				for b.Loop() {
					find(log(), key(77))
				}
			})
		}
	}
}

func TestAQuarterOfAMillionUsualMessagesFit(t *testing.T) {
	l := New(t.TempDir())
	id := client.Delivery{Server: "mx.relay5.example", QueueID: "4C1F62A0B31", MessageID: "<20270109070000.0123456789AB@mail.sender.example>"}
	m := client.Message{From: "news@sender.example", Recipients: []string{"ada@relay5.example"}, Client: "198.51.100.77"}
	l.Begin()(Record{Copy: client.Copy{Delivery: id, Status: client.Stale, Keys: []string{key(1), key(2), key(3)}}, Trace: allow.List{}.Trace(m)})
	if size := len(rulestest.Must(l.Read(rulestest.Must(l.Parts(0))[0]))); 250_000*size > budgetBytes {
		t.Errorf("one takes %d bytes", size)
	}
	receive(l, 0, 3, 3)
	if found := rulestest.Must(l.Find(client.CopyQuery{Unjudged: true})); len(found.Copies) != 1 {
		t.Errorf("these are unjudged: %v", found.Copies)
	}
}

func TestThatACopyWasExemptOutlastsARestart(t *testing.T) {
	dir := t.TempDir()
	l := New(dir)
	receive(l, 0, 2, 2)
	if err := l.TrackExempt([]client.Copy{{Keys: []string{key(1)}, Exempt: true}}); err != nil || len(find(l)) != 2 {
		t.Fatalf("the copies are %q (%v)", find(l), err)
	}
	l = New(dir)
	found := lo.Map(rulestest.Must(l.Find(client.CopyQuery{})).Copies, func(r Record, _ int) client.Copy { return r.Copy })
	if err := l.TrackExempt(found); err != nil || found[0].WasExempt || !found[1].WasExempt {
		t.Errorf("found %+v (%v)", found, err)
	}
}
