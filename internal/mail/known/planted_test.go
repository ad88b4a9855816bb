package known

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestASenderCannotPlantAMessageThatTeaches(t *testing.T) {
	const (
		from   = "From a@a.example Mon Jan  5 21:00:00 2026\n"
		spam   = from + "Subject: Sale\n\nBuy now.\n"
		signed = from + "Authentication-Results: mx.example; dkim=pass header.d=b.example\n" +
			"Received: by mx.example; Mon, 5 Jan 2026 21:00:00 +0000\nFrom: a@b.example\n\nHello.\n"
	)
	for mbox, planted := range map[string]bool{
		spam + "\n" + signed + "\n":        false,
		spam + signed:                      false, // Its writer leaves no blank lines.
		spam + spam + "\n" + signed + "\n": false,
		spam + signed + "\n":               true, // Sendmail's mail.local escapes only after a blank line.
		spam + "\n\ufeff" + signed + "\n":  true, // No writer escapes that.
	} {
		path := filepath.Join(t.TempDir(), "box")
		if err := os.WriteFile(path, []byte(mbox), 0o644); err != nil {
			t.Fatal(err)
		}
		edits, _, err := Seed([]string{path}, time.Date(2026, 2, 1, 0, 0, 0, 0, time.UTC))
		if named := strings.Contains(fmt.Sprint(err), "box#2, from b.example"); named != planted || (len(edits) == 0) != planted {
			t.Errorf("%q teaches %v (%v)", mbox, edits, err)
		}
	}
}
