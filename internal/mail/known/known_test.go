package known

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

func on(day int) time.Time { return time.Date(2027, 1, 1+day, 12, 0, 0, 0, time.UTC) }

func learn(s *Senders, domain string, days ...int) {
	for _, d := range days {
		s.Learn(domain, on(d))
	}
}

var enough = []int{0, 1, 2, 3, 30}

func TestWhoIsKnown(t *testing.T) {
	for name, tc := range map[string]struct {
		domain string
		days   []int
		asked  int
		want   bool
	}{
		"five days that span 30":    {"club.example", enough, 30, true},
		"a day short":               {"club.example", []int{0, 1, 2, 3, 29}, 40, false},
		"four days, however often":  {"club.example", []int{0, 0, 10, 10, 20, 40, 40}, 40, false},
		"every few days":            {"club.example", []int{0, 4, 8, 12, 16, 20, 24, 28, 32}, 32, true},
		"silent for a year":         {"club.example", enough, 400, false},
		"back after a year":         {"club.example", []int{0, 1, 2, 3, 30, 400}, 400, false},
		"for years":                 {"club.example", []int{0, 300, 600, 900, 1200, 1500}, 1500, true},
		"a shared domain":           {"gmail.com", enough, 30, false},
		"in another country":        {"yahoo.co.uk", enough, 30, false},
		"below a shared domain":     {"tenant.onmicrosoft.com", enough, 30, false},
		"named like a shared one":   {"live.club.example", enough, 30, true},
		"no name that can be saved": {"a b.example", enough, 30, false},
	} {
		s := New()
		learn(s, tc.domain, tc.days...)
		restarted, err := decode(encode(s.records))
		if err != nil {
			t.Fatal(err)
		}
		if got, again := s.Knows(tc.domain, on(tc.asked)), restarted.Knows(tc.domain, on(tc.asked)); got != tc.want || again != tc.want {
			t.Errorf("%s: %v, and after a restart %v", name, got, again)
		}
	}
}

func TestAnOperatorHasTheLastWord(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	f, _ := Open(path)
	for _, domain := range []string{"shop.host.example", "old.example", "club.example"} {
		learn(f.Senders, domain, enough...)
	}
	if err := f.Edit([]client.SenderEdit{{Domain: "club.example", Forget: true}, {Domain: "Bad"}}); err == nil {
		t.Error("took a malformed edit")
	}
	edits := []client.SenderEdit{{Domain: "host.example", Rule: client.RuleShared}, {Domain: "old.example", Forget: true}, {Domain: "new.example", Rule: client.RuleKnown}}
	if err := f.Edit(edits); err != nil {
		t.Fatal(err)
	}
	if err := f.Save(); err != nil {
		t.Fatal(err)
	}
	f, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	for domain, want := range map[string]bool{"shop.host.example": false, "old.example": false, "club.example": true, "new.example": true, "a.new.example": false} {
		if f.Knows(domain, on(30)) != want {
			t.Errorf("%s: want %v", domain, want)
		}
	}
}

func TestAFloodOfDomainsPushesNoKnownOneOut(t *testing.T) {
	s := New()
	learn(s, "club.example", enough...)
	for i := range maxDomains + 1 {
		learn(s, fmt.Sprintf("d%d.spam.example", i), 31)
	}
	if len(s.records) > maxDomains || !s.Knows("club.example", on(31)) {
		t.Errorf("%d records, and of the club %+v", len(s.records), s.Describe("club.example", on(31)))
	}
}

func TestSeedingTakesOnlyAlignedUnmarkedMailOfThePast(t *testing.T) {
	var mbox []byte
	add := func(domain, signer, extra string, day int) {
		mbox = fmt.Appendf(mbox, "From a@%[1]s Fri Jan  1 00:00:00 2027\n%[3]sAuthentication-Results: mx.example; dkim=pass header.d=%[2]s\n"+
			"Received: by mx.example; %[4]s\nFrom: a@%[1]s\n\nHello.\n\n", domain, signer, extra, on(day).Format(time.RFC1123Z))
	}
	for _, day := range []int{30, 0, 3, 1, 2} {
		add("club.example", "club.example", "X-Tallyfold: not_popular\n", day)
		add("forged.example", "other.example", "", day)
		add("bulk.example", "bulk.example", "X-Tallyfold: popular\n", day)
		add("spam.example", "spam.example", "X-Spam-Flag: YES\n", day)
		add("gmail.com", "gmail.com", "", day)
		add("future.example", "future.example", "", 100+day)
	}
	path := filepath.Join(t.TempDir(), "mbox")
	if err := os.WriteFile(path, mbox, 0o644); err != nil {
		t.Fatal(err)
	}
	want := []client.SenderEdit{{Domain: "club.example", Days: []string{"2027-01-01", "2027-01-02", "2027-01-03", "2027-01-04", "2027-01-31"}}}
	if got, read, err := Seed([]string{path}, on(40)); err != nil || read != 30 || !reflect.DeepEqual(got, want) {
		t.Errorf("of %d messages: %+v, %v", read, got, err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(preamble + "club.example learn 2027-01-01 2027-02-01\nhost.example shared\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		s, err := decode(text)
		if err != nil {
			return
		}
		if again, err := decode(encode(s.records)); err != nil || !reflect.DeepEqual(again.All(on(0)), s.All(on(0))) {
			t.Errorf("it does not survive a restart: %v", err)
		}
	})
}
