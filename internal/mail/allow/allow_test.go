package allow

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const example = `# Wanted bulk mail
fingerprint 30313233343536373839616263646566
signer Shop.example   # receipts
sender news@mail.club.example
spoofable-sender cron@old.example
`

func TestMatch(t *testing.T) {
	list, err := Parse([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	const news = "news@mail.club.example"
	for name, tc := range map[string]struct {
		mail Mail
		want string
	}{
		"nothing known":           {Mail{}, ""},
		"one of its fingerprints": {Mail{Fingerprints: [][]byte{[]byte("another"), []byte("0123456789abcdef")}}, KindFingerprint},
		"a signer":                {Mail{Signers: []string{"relay.example", "SHOP.example"}}, KindSigner},
		"below a signer":          {Mail{Signers: []string{"tenant.shop.example"}}, ""},
		"a signer's address":      {Mail{From: "sales@shop.example"}, ""},
		"a sender, signed":        {Mail{From: news, Signers: []string{"mail.club.example"}}, KindSender},
		"signed from above":       {Mail{From: news, Signers: []string{"club.example"}}, KindSender},
		"signed from below":       {Mail{From: news, Signers: []string{"x.mail.club.example"}}, ""},
		"signed by a lookalike":   {Mail{From: news, Signers: []string{"lub.example"}}, ""},
		"a sender, unsigned":      {Mail{From: news}, ""},
		"a sender's colleague":    {Mail{From: "ads@mail.club.example", Signers: []string{"club.example"}}, ""},
		"a spoofable sender":      {Mail{From: "Cron@old.example"}, KindSpoofable},
	} {
		if got, ok := list.Match(tc.mail); got != tc.want || ok != (got != "") {
			t.Errorf("%s: matched %q, %v; want %q", name, got, ok, tc.want)
		}
	}
}

func TestABadLineIsNamed(t *testing.T) {
	for _, line := range []string{
		"example.org", "signer a.example b.example", "signer *.example.org", "signer .example.org",
		"sender @example.org", "sender example.org", "fingerprint abcd", "from a@example.org",
	} {
		if _, err := Parse([]byte("\n" + line)); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%q: %v", line, err)
		}
	}
}

func TestAFileFollowsGoodEdits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), FileName)
		f, err := Open(path, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		for _, step := range []struct {
			text    string
			entries int
		}{{example, 4}, {"a mistake", 4}, {"signer example.org", 1}} {
			if err := os.WriteFile(path, []byte(step.text), 0o644); err != nil {
				t.Fatal(err)
			}
			time.Sleep(checkEvery)
			if got := len(f.List()); got != step.entries {
				t.Errorf("after writing %q: %d entries, want %d", step.text, got, step.entries)
			}
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(example))
	f.Fuzz(func(t *testing.T, text []byte) {
		list, _ := Parse(text)
		if kind, ok := list.Match(Mail{Fingerprints: [][]byte{nil}, Signers: []string{""}}); ok {
			t.Errorf("a %s entry allows a message of which nothing is known", kind)
		}
	})
}
