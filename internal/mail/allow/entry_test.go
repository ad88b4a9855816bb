package allow

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

func TestAnEntryThatCannotMatchIsRefusedWithItsCause(t *testing.T) {
	for line, cause := range map[string]string{
		"signer d=bank.example":                 `"=" does not belong`,
		`signer "bank.example"`:                 `"\"" does not belong`,
		"signer 'bank.example'":                 `"'" does not belong`,
		"signer https://bank.example/":          `":" does not belong`,
		`signer bank\.example`:                  `"\\" does not belong`,
		"signer bank.example#ours":              `"#" does not belong`,
		"signer bank.example\u200b":             `"\u200b" does not belong`,
		"signer .bank.example":                  "is empty",
		"signer s1._domainkey.bank.example":     "names a key",
		"signer ｂank.example":                   "no registered domain",
		"signer b\xfccher.example":              "not UTF-8",
		`sender "news@bank.example"`:            `"\"" does not belong`,
		`sender "news"@bank.example`:            `"\"" does not belong`,
		"sender “news@bank.example”":            `"“" does not belong`,
		"sender mailto:news@bank.example":       `"mailto:" does not belong`,
		"sender .*@bank.example":                `".*" does not belong`,
		"spoofable-sender (news@bank.example)":  `")" does not belong`,
		"recipient SMTP:abuse@relay.example":    `":" does not belong`,
		"recipient ada%a.example@relay.example": `"%" does not belong`,
		"list-id [news.lists.example]":          `"[" does not belong`,
		`spoofable-list-id "news.example"`:      `"\"" does not belong`,
	} {
		_, err := Parse([]byte("# Ours.\n" + line))
		if err == nil || !strings.HasPrefix(err.Error(), "line 2: ") || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want %s", line, err, cause)
		}
	}
}

func TestEitherSpellingOfADomainMatchesTheOther(t *testing.T) {
	for _, written := range []string{"bücher.example", "BÜCHER.example", "bu\u0308cher.example", "xn--bcher-kva.example", "bü*.example"} {
		for domain, want := range map[string]bool{"bücher.example": true, "XN--bcher-kva.example": true, "bucher.example": false} {
			for line, m := range map[string]client.Message{
				"signer ":                {Signers: []string{domain}},
				"sender Über@":           {From: "Über@" + domain, Aligned: true},
				"spoofable-sender news@": {From: "news@" + domain},
				"list-id news.":          {ListID: "news." + domain, ListSigned: true},
				"recipient abuse@":       {Recipients: []string{"Abuse@" + domain}},
			} {
				list, err := Parse([]byte(line + written))
				if _, got := list.Match(m); err != nil || got != want {
					t.Errorf("%s%s allows %s: %v (%v)", line, written, domain, got, err)
				}
			}
		}
	}
}

func TestAnAdditionDoesNotSpoilAListInUTF16(t *testing.T) {
	const saved = "\xff\xfe#\x00\n\x00"
	path := filepath.Join(t.TempDir(), FileName)
	if err := os.WriteFile(path, []byte(saved), 0o644); err != nil {
		t.Fatal(err)
	}
	f, err := Open(path, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	err = f.Add("signer bank.example")
	if left, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), "save it as UTF-8") || string(left) != saved {
		t.Errorf("got %v, and left %q", err, left)
	}
}
