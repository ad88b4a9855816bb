package allow

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/client"
)

const example = `# Wanted bulk mail
fingerprint 30313233343536373839616263646566
signer Shop.example   # receipts
sender news@mail.club.example
sender *@*.school.example
spoofable-sender cron@old.example
list-id *.lists.example
spoofable-list-id chess.old.example
recipient abuse@*
client 192.0.2.0/24
client 2001:db8::7
`

func TestMatch(t *testing.T) {
	list, err := Parse([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	type m = client.Message
	const news = "news@mail.club.example"
	for name, tc := range map[string]struct {
		message m
		want    string
	}{
		"nothing known":        {m{}, ""},
		"one of its keys":      {m{Keys: []client.Key{{Fingerprint: []byte("another")}, {Fingerprint: []byte("0123456789abcdef")}}}, KindFingerprint},
		"a signer":             {m{Signers: []string{"relay.example", "shop.example"}}, KindSigner},
		"below a signer":       {m{Signers: []string{"tenant.shop.example"}}, ""},
		"a signer's address":   {m{From: "sales@shop.example"}, ""},
		"a sender, aligned":    {m{From: news, Aligned: true}, KindSender},
		"a sender, unaligned":  {m{From: news, Signers: []string{"other.example"}}, ""},
		"a sender's colleague": {m{From: "ads@mail.club.example", Aligned: true}, ""},
		"a wildcard":           {m{From: "head@north.school.example", Aligned: true}, KindSender},
		"a dot is only a dot":  {m{From: "head@north-school.example", Aligned: true}, ""},
		"a longer name":        {m{From: "head@north.school.example.test", Aligned: true}, ""},
		"a spoofable sender":   {m{From: "cron@old.example"}, KindSpoofableSender},
		"a list, signed":       {m{ListID: "go.lists.example", ListSigned: true}, KindListID},
		"a list, unsigned":     {m{ListID: "go.lists.example"}, ""},
		"a spoofable list":     {m{ListID: "chess.old.example"}, KindSpoofableListID},
		"every recipient":      {m{Recipients: []string{"Abuse@a.example", "abuse@b.example"}}, KindRecipient},
		"one recipient of two": {m{Recipients: []string{"abuse@a.example", "ada@a.example"}}, ""},
		"a client's network":   {m{Client: "::ffff:192.0.2.9"}, KindClient},
		"a client":             {m{Client: "2001:db8::7"}, KindClient},
		"another client":       {m{Client: "192.0.3.9"}, ""},
	} {
		if got, ok := list.Match(tc.message); got != tc.want || ok != (got != "") {
			t.Errorf("%s: matched %q, %v; want %q", name, got, ok, tc.want)
		}
	}
}

func TestABadLineIsNamed(t *testing.T) {
	for _, line := range []string{
		"example.org", "signer a.example b.example", "signer .example.org", "list-id <a.example>", "client 192.0.2.*",
		"sender @example.org", "sender example.org", "recipient ada", "fingerprint abcd", "from a@example.org",
	} {
		if _, err := Parse([]byte("\n" + line)); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%q: %v", line, err)
		}
	}
}

func TestASenderCannotWriteAWiderEntry(t *testing.T) {
	for _, from := range []string{"", "*@bank.example", "a@*", "a@b.example\nsigner c.example", "a@b.example #@c.example", "#a@b.example", "a@ban\u212a.example"} {
		if line, ok := SenderEntry(from, true); ok {
			t.Errorf("%q gives the entry %q", from, line)
		}
	}
	if line, _ := SenderEntry("a@b.example", false); line != "spoofable-sender a@b.example" {
		t.Errorf("an unsigned sender's entry is %q", line)
	}
}

func TestAnAdditionKeepsWhatTheOperatorWrote(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	f, err := Open(path, slog.New(slog.DiscardHandler))
	if err := errors.Join(err, os.WriteFile(path, []byte("signer a.example # no newline"), 0o644)); err != nil {
		t.Fatal(err)
	}
	if err := f.Add("signer b.example\n# more"); err == nil {
		t.Error("added two lines")
	}
	if err := f.Add("signer b.example"); err != nil || f.List().Len() != 2 {
		t.Errorf("%d entries, %v", f.List().Len(), err)
	}
	if text, _ := os.ReadFile(path); string(text) != "signer a.example # no newline\nsigner b.example\n" {
		t.Errorf("the file has %q", text)
	}
}

func TestAFileFollowsGoodEdits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), FileName)
		f, err := Open(path, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		go f.Follow(t.Context())
		for _, step := range []struct {
			text    string
			entries int
		}{{example, 10}, {"a mistake", 10}, {"signer example.org", 1}} {
			if err := os.WriteFile(path, []byte(step.text), 0o644); err != nil {
				t.Fatal(err)
			}
			time.Sleep(checkEvery)
			if got := f.List().Len(); got != step.entries {
				t.Errorf("after writing %q: %d entries, want %d", step.text, got, step.entries)
			}
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(example))
	f.Fuzz(func(t *testing.T, text []byte) {
		list, _ := Parse(text)
		if kind, ok := list.Match(client.Message{Keys: []client.Key{{}}, Signers: []string{""}, Aligned: true, ListSigned: true}); ok {
			t.Errorf("a %s entry allows a message of which nothing is known", kind)
		}
	})
}

func TestAWildcardMatchesWithinAnInternationalLabel(t *testing.T) {
	for pattern, want := range map[string]bool{
		"*@*bücher.example": true, "*@bücher*.example": true, "*@bücher.example": true, "*@xn--bcher-kva.example": true,
		"*@xn--*": true, "*@xn--bcher-kva*.example": true, "*@*kva.example": false, "*@*bächer.example": false,
	} {
		list, err := Parse([]byte("spoofable-sender " + pattern))
		if _, got := list.Match(client.Message{From: "news@xn--bcher-kva.example"}); err != nil || got != want {
			t.Errorf("%s matches: %v (%v)", pattern, got, err)
		}
	}
}
