package judge

import (
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/mail/copies"
)

// allowThen requires that an earlier copy is spam, and that some entries allow its message. It returns what the copy then is.
func (w *world) allowThen(m client.Message, c copies.Record, entries ...string) string {
	w.t.Helper()
	before := w.Review(w, c, w.now).Now
	for _, entry := range entries {
		w.must(w.Allowed.Add(entry))
	}
	if f, _ := w.Forecast(w, m, w.now); before != client.Spam || f.Status != client.Allowed {
		w.t.Fatalf("the copy was %q, and a new one is %s", before, f.Status)
	}
	return w.Review(w, c, w.now).Now
}

func (w *world) hintEntry(m client.Message) string {
	hint, _ := lo.First(lo.Intersect(inHex(w.suitFor(m, w.now).spam.Hints), inHex(SpamPlanFor(m, false, &w.Stock).Report)))
	return "fingerprint " + hint
}

func TestAReportedCopyIsNoSpamOnceItsHintIsAllowed(t *testing.T) {
	w, m := newWorld(t), message(campaigned, "")
	c := w.copyWith(m, client.Finding{Status: client.NotPopular}, w.now)
	w.report(m, operator)
	w.must(w.Allowed.Add("fingerprint " + hex.EncodeToString(nameByHeader(m)))) // It allows nothing.
	if now := w.allowThen(m, c, w.hintEntry(m)); now == client.Spam {
		t.Error("it is spam")
	}
}

func TestACopyWithNoTraceIsNoSpamIfAnEntryMayAllowIt(t *testing.T) {
	w, m := newWorld(t), message(campaigned, "")
	m.From = "news@club.example"
	old := copies.Record{Copy: w.copyWith(m, client.Finding{Status: client.NotPopular}, w.now).Copy}
	w.report(m, operator)
	w.must(w.Allowed.Add("fingerprint " + hex.EncodeToString(nameByHeader(m)))) // That needs no trace.
	if now := w.allowThen(m, old, "spoofable-sender "+m.From); now != "" {
		t.Errorf("it is %s", now)
	}
}

func TestACopyIsNoSpamThoughTooLittleIsKeptToMatchItsEntry(t *testing.T) {
	if knownbug.Open(t, "X406", `^it is spam, though its (hint is|recipients are) allowed$`) {
		return
	}
	m := message(campaigned, "")
	m.Recipients = lo.Times(21, func(i int) string { return fmt.Sprint("user", i, "@site.example") })
	for what, entries := range map[string][]string{
		"hint is":        {newWorld(t).hintEntry(m)},
		"recipients are": lo.Map(m.Recipients, func(address string, _ int) string { return "recipient " + address }),
	} {
		w := newWorld(t)
		c := w.copyWith(m, client.Finding{Status: client.NotPopular}, w.now)
		w.list(m, m)
		if w.allowThen(m, c, entries...) == client.Spam {
			t.Errorf("it is spam, though its %s allowed", what)
		}
	}
}
