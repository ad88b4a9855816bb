package judge

import (
	"encoding/hex"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/copies"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/onsite"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// world is a relay with a network, whose one request to clear has enough askers.
type world struct {
	Alone
	*Judge
	t       *testing.T
	listed  map[string]bool
	request []string
	stale   bool
	now     time.Time
}

func newWorld(t *testing.T) *world {
	w := &world{Judge: newJudge(t), t: t, listed: map[string]bool{}, now: time.Now()}
	w.Site, w.Copies = rulestest.Must(onsite.Open(filepath.Join(t.TempDir(), onsite.ReportsFile), onsite.Rules{})), copies.New(t.TempDir())
	return w
}

func (w *world) WasCleared(key []byte) bool { return slices.Contains(w.request, string(key)) }
func (w *world) WasListed(key []byte) bool  { return w.listed[string(key)] }

func (w *world) ClearedBy(key []byte, fit func([]string) bool) bool {
	return w.WasCleared(key) && fit(w.request)
}

func (w *world) LookUp(_ string, key []byte) client.Verdict {
	if w.stale {
		return client.Verdict{Status: client.Stale}
	}
	return client.Verdict{Status: lo.Ternary(w.WasListed(key), client.Popular, client.NotPopular), Cleared: w.WasCleared(key)}
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) report(m client.Message, by client.Reporter) {
	r := client.SpamReport{Reporter: by, Message: m}
	_, keys := w.Denounce(r, w.now)
	w.must(w.NoteReport(r, keys, false, w.now))
}

func (w *world) withdraw(m client.Message) {
	if ended := rulestest.Must(w.Withdraw(operator, &m, nil, w.now)); len(ended) == 0 {
		w.t.Error("nothing was withdrawn")
	}
}

// list has the network list the keys that two copies share.
func (w *world) list(one, another client.Message) {
	for _, key := range SpamPlanFor(one, false, &w.Stock).Report {
		w.listed[string(key)] = slices.ContainsFunc(SpamPlanFor(another, false, &w.Stock).Report, func(k []byte) bool { return string(k) == string(key) })
	}
}

// clearFile asks as `tallyfold clear FILE` does.
func (w *world) clearFile(m client.Message) {
	words := m.Keys[0].Fingerprint
	for _, key := range append(SpamPlanFor(m, false, &w.Stock).Own, words, fingerprint.NarrowKey(words)) {
		w.request = append(w.request, string(key))
	}
}

func (w *world) deliver(m client.Message, id string, to ...string) client.Finding {
	m.QueueID, m.Recipients = id, to
	return rulestest.Must(w.Judge.Judge(w, m, w.now))
}

func (w *world) review(id string) client.Copy {
	found := rulestest.Must(w.Copies.Find(client.CopyQuery{})).Copies
	record, _ := lo.Find(found, func(r copies.Record) bool { return r.QueueID == id })
	return w.Review(w, record, w.now)
}

var operator = client.Reporter{By: client.ByOperator}

func linking(site string, reader int) client.Message {
	return message(fmt.Sprintf("%s https://%s/give?reader=%d", campaigned, site, reader), "")
}

func tenUsers() []string {
	return lo.Times(10, func(i int) string { return fmt.Sprint("user", i, "@site.example") })
}

func TestAnEarlierCopyASavedOneAndANewOneGetOneVerdict(t *testing.T) {
	news, phish := linking("parish.example", 1), linking("thief.example", 1)
	signed := message(campaigned, "club.example")
	signed.Signers, signed.ListID, signed.ListSigned, signed.Client = []string{"club.example"}, "walks.club.example", true, "192.0.2.7"
	reported := func(m client.Message) func(*world) { return func(w *world) { w.report(m, operator) } }
	allowing := func(entry string) func(*world) {
		return func(w *world) { w.report(signed, operator); w.must(w.Allowed.Add(entry)) }
	}
	type story struct {
		m           client.Message
		then        func(*world)
		status, now string
	}
	stories := map[string]story{
		"it is reported":           {news, reported(news), client.Spam, client.Spam},
		"another reader's is":      {news, reported(linking("parish.example", 2)), client.Spam, client.Spam},
		"another sender is spared": {signed, allowing("sender bram@club.example"), client.Spam, client.Spam},
		"its sender is made known": {signed, func(w *world) {
			w.report(signed, operator)
			w.must(w.Senders.Edit([]client.SenderEdit{{Domain: "club.example", Rule: client.RuleKnown}}))
		}, client.Known, client.NotSpam},
		"it is reported and cleared": {news, func(w *world) { w.report(news, operator); w.clearFile(news) }, client.Cleared, client.NotSpam},
		"that, and the node is stale": {news, func(w *world) {
			w.report(news, operator)
			w.clearFile(news)
			w.stale = true
		}, client.Stale, ""},
		"another reader's is cleared, it is bulk, and the node is stale": {news, func(w *world) {
			w.deliver(news, "", tenUsers()...)
			w.report(linking("parish.example", 3), operator)
			w.clearFile(linking("parish.example", 2))
			w.stale = true
		}, client.Stale, ""},
		"it is a phish of cleared mail, reported here": {phish, func(w *world) { w.clearFile(news); w.report(phish, operator) }, client.Spam, client.Spam},
		"its template is listed": {phish, func(w *world) {
			w.clearFile(news)
			w.list(linking("thief.example", 2), linking("thief.example", 3))
		}, client.Spam, client.Spam},
		"the template of cleared mail is listed": {linking("parish.example", 9), func(w *world) {
			w.clearFile(news)
			w.list(linking("parish.example", 2), linking("parish.example", 3))
		}, client.Cleared, client.NotSpam},
		"a phish of it is reported": {news, func(w *world) { w.clearFile(news); w.report(phish, operator) }, client.Cleared, client.NotSpam},
		"it is withdrawn by another reader's copy": {news, func(w *world) {
			w.report(linking("parish.example", 2), operator)
			w.withdraw(news)
		}, client.NotPopular, client.NotSpam},
		"it is withdrawn while the node is stale": {news, func(w *world) {
			w.report(news, operator)
			w.stale = true
			w.withdraw(news)
		}, client.Stale, client.NotSpam},
		"that, but the network had listed it": {news, func(w *world) {
			w.report(news, operator)
			w.list(news, news)
			w.stale = true
			w.withdraw(news)
		}, client.Stale, ""},
		"ten users have it": {news, func(w *world) { w.deliver(news, "", tenUsers()...) }, client.Related, ""},
		"one of them reports it": {news, func(w *world) {
			w.deliver(news, "", tenUsers()...)
			w.report(news, client.Reporter{User: "ada"})
		}, client.Popular, ""},
		"it leaves for ten strangers": {news, func(w *world) {
			letter := news
			letter.Outgoing = true
			w.deliver(letter, "", tenUsers()...)
		}, client.NotPopular, ""},
	}
	unread := message(campaigned+"\nRef: 0123456789abcdef0123456789abcdef01234567\n", "")
	stories["it was not all read, and is reported"] = story{unread, reported(unread), client.Spam, client.Spam}
	shared, _ := fingerprint.SpamKeys(signed)
	for _, entry := range []string{
		"sender ADA@club.example", "spoofable-sender *@club.example", "sender ada@*.example", "signer club.example", "list-id walks.club.example",
		"spoofable-list-id *.club.example", "recipient reader@site.example", "client 192.0.2.0/24", "fingerprint " + hex.EncodeToString(shared),
	} {
		stories["the list gains "+entry] = story{signed, allowing(entry), client.Allowed, client.NotSpam}
	}
	stories["the list gains an entry that no hash can match"] = story{signed, allowing("sender a*@club.example"), client.Allowed, ""}

	for _, name := range slices.Sorted(maps.Keys(stories)) {
		w, s := newWorld(t), stories[name]
		s.m.Recipients = []string{"Reader@site.example"}
		w.deliver(s.m, "EARLY", s.m.Recipients...)
		s.then(w)
		saved, _ := w.Forecast(w, s.m, w.now)
		early, late := w.review("EARLY"), w.deliver(s.m, "LATE", s.m.Recipients...)
		if late.Status != s.status || saved != late || early.Now != s.now || early.SpamBy != nil && early.SpamBy.Fingerprint != late.Fingerprint {
			t.Errorf("if %s, want %s and %q:\n a new one gets %+v\n a saved one %+v\n and the earlier one is %+v", name, s.status, s.now, late, saved, early)
		}
	}
}

func TestACopyThatTheSiteScoredAtAStaleNodeIsUnjudged(t *testing.T) {
	w, m := newWorld(t), message(campaigned, "")
	w.report(m, client.Reporter{User: "ada"})
	for i, stale := range []bool{false, true} {
		w.stale = stale
		id := fmt.Sprint(i)
		if f := w.deliver(m, id); f.Status != client.Related || w.review(id).Unjudged() != stale || w.Counters()["mail_stale"] != uint64(i) {
			t.Errorf("stale is %v: it gets %+v, and is noted as %+v", stale, f, w.review(id))
		}
	}
}

func TestACopyKeepsNobodysName(t *testing.T) {
	w := newWorld(t)
	w.deliver(message(campaigned, "club.example"), "A", "reader@site.example")
	parts := rulestest.Must(w.Copies.Parts(0))
	if kept := string(rulestest.Must(w.Copies.Read(parts[0]))); strings.Contains(kept, "ada@") || strings.Contains(kept, "reader@") {
		t.Error(kept)
	}
}
