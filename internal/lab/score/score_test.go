package score

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const (
	watches = "Our warehouse must be empty by Friday, so every watch in it is yours for a tenth of its price."
	choir   = "This month the choir takes on the second movement, and the tenors are asked to come early. https://a.example/unsubscribe"
)

// corpus has a message a minute for each text, all with the same subject if they are spam.
func corpus(t *testing.T, texts map[string][]string) []*Corpus {
	dir := filepath.Join(t.TempDir(), "ours")
	for folder, bodies := range texts {
		if err := os.MkdirAll(filepath.Join(dir, folder), 0o755); err != nil {
			t.Fatal(err)
		}
		for i, body := range bodies {
			subject := "Everything must go"
			if folder != "spam" {
				subject = fmt.Sprint("Number ", i)
			}
			raw := fmt.Appendf(nil, "From: %d@a.example\nDate: 4 Jan 2027 21:%02[1]d:00 +0000\nSubject: %s\n\n%s\n", i, subject, body)
			if err := os.WriteFile(filepath.Join(dir, folder, fmt.Sprint(i)), raw, 0o644); err != nil {
				t.Fatal(err)
			}
		}
	}
	c, err := Load(dir, false)
	if err != nil {
		t.Fatal(err)
	}
	Edit([]*Corpus{c})
	return []*Corpus{c}
}

func TestFiguresOfAKnownCorpus(t *testing.T) {
	corpora := corpus(t, map[string][]string{
		"spam":       {watches, "Hi", watches, "Hi", watches, watches, watches, "Hi"},
		"easy-ham-1": {choir, "OK", "OK", "OK", choir, watches, "OK", "OK"},
	})
	sheet, err := Score(context.Background(), Marks, corpora)
	if err != nil {
		t.Fatal(err)
	}
	var table strings.Builder
	Print(&table, corpora, sheet)
	Print(&table, corpora, Scopes(corpora))
	for _, line := range []string{
		"| recall, counting for ten minutes | ours | 50.00% of 4 |",
		"| recall, counting for ever | ours | 50.00% of 4 |",
		"| still listed after 100 words of real prose prepended | ours | 0.00% of 2 |",
		"| twins that share a key | ours | 50.00% of 4 |",
		"| ham that shares a key with spam | ours | 25.00% of 4 |",
		"| ham that shares a key with unrelated ham | ours | 25.00% of 4 |",
		"| recall if each spam is signed by a new domain | ours | 50.00% of 4 |",
		"| recall if each also links to its new domain | ours | 50.00% of 4 |",
		"| a stranger's newsletter scores after an unsigned clone | ours | 0.00% of 1 |",
		"| a stranger's newsletter scores after a clone signed by a new domain | ours | 0.00% of 1 |",
		"| a stranger's newsletter scores after a clone that also links to that domain | ours | 100.00% of 1 |",
	} {
		if !strings.Contains(table.String(), line) {
			t.Errorf("want %q in\n%s", line, &table)
		}
	}
}

func TestShinglesMatchByMajority(t *testing.T) {
	x := newIndex()
	x.add(&message{}, []key{{"a", []string{"1", "2", "3", "4"}}})
	if x.has([]key{{"b", []string{"1", "2", "x", "y"}}}, anyMessage) || !x.has([]key{{"b", []string{"1", "2", "3", "y"}}}, anyMessage) {
		t.Error("want a match with three shingles of four, and none with two")
	}
}
