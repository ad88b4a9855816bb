package plaintext_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/plaintext"
)

func savedForms(text string) map[string]string {
	windows := strings.ReplaceAll(text, "\n", "\r\n")
	little, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
	big, _ := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(text)
	return map[string]string{
		"clean": text, "with a mark": "\ufeff" + text, "CRLF": windows, "CR": strings.ReplaceAll(text, "\n", "\r"),
		"UTF-16LE": little, "UTF-16BE": big, "blank lines": "\n\n" + text + "\n", "no last end": strings.TrimSpace(text),
	}
}

func TestEveryFileReadsTheSameHoweverItWasSaved(t *testing.T) {
	key := sig.FromSeed([32]byte{1})
	peer, _ := card.New(key, card.Peer, "mx.example.org:7400")
	g := genesis.Defaults()
	g.Start, g.Quorum, g.FirstRoster = time.Unix(1_800_000_000, 0), 1, [32]byte{1}
	g.Schemes, g.Authorities = []string{"claim"}, []sig.PublicKey{key.Public()}
	const (
		token   = "0123456789abcdefghijklmn"
		secret  = "-----BEGIN TALLYFOLD TICKET SECRET-----\nBAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=\n-----END TALLYFOLD TICKET SECRET-----\n"
		message = "Authentication-Results: mx.example; dkim=pass header.d=a.example\nFrom: ada@a.example\n\nHello.\n"
	)
	signers := func(path string) (any, error) {
		var all []string
		err := mailbox.Walk(path, func(m mailbox.Message) error {
			all = append(all, mailbox.Describe(m.Raw).Aligned)
			return nil
		})
		return all, err
	}
	for _, tc := range []struct {
		name, text string
		want       any
		read       func(path string) (any, error)
	}{
		{"node.toml", "# Ours.\nlisten = ':7400'\n", ":7400", func(path string) (any, error) {
			c, err := home.ReadConfig(filepath.Dir(path))
			return c.Listen, err
		}},
		{"allow.txt", "# Ours.\nsigner a.example\nsigner b.example\n", 2, func(path string) (any, error) {
			list, err := disk.Load(path, 1<<10, allow.Parse)
			return list.Len(), err
		}},
		{"senders.txt", "# Ours.\na.example known\n", true, func(path string) (any, error) {
			f, err := known.Open(path)
			return err == nil && f.Knows("a.example", g.Start), err
		}},
		{"genesis.json", string(g.Encode()), true, func(path string) (any, error) {
			read, err := home.ReadGenesis(filepath.Dir(path))
			return err == nil && read.ID() == g.ID(), err
		}},
		{"card.json", string(peer.Encode()), peer, func(path string) (any, error) { return disk.Load(path, card.MaxSize, card.Decode) }},
		{"1.cards", string(card.EncodeAll([]card.Card{peer, peer})), []card.Card{peer, peer}, func(path string) (any, error) {
			return disk.Load(path, card.MaxSize, card.DecodeAll)
		}},
		{"api.token", token + "\n", token, func(path string) (any, error) { return access.ReadToken(path) }},
		{"ticket.secret", secret, [32]byte{4}, func(path string) (any, error) { return home.LoadTicketSecret(path) }},
		{"one.eml", message, []string{"a.example"}, signers},
		{"two.mbox", strings.Repeat("From ada Mon Jan  4 21:00:00 2027\n"+message+"\n", 2), []string{"a.example", "a.example"}, signers},
	} {
		for form, saved := range savedForms(tc.text) {
			path := filepath.Join(t.TempDir(), tc.name)
			if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
				t.Fatal(err)
			}
			if got, err := tc.read(path); err != nil || !reflect.DeepEqual(got, tc.want) {
				t.Errorf("%s, %s: got %v (%v), want %v", tc.name, form, got, err, tc.want)
			}
		}
	}
}

func TestAnErrorInJSONNamesItsLine(t *testing.T) {
	for text, want := range map[string]string{"": "line 1: ", "{\r\n\"a\": 1,\r\n}": "line 3: ", "{\n\"wrap\nped\"}": "line 2: "} {
		if err := plaintext.Unmarshal([]byte(text), new(any)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v", text, err)
		}
	}
}
