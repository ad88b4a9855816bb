package judge

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/history"
	"tallyfold.org/tallyfold/internal/mail/onsite"
)

// BenchmarkSite times what the site's own evidence, and the history, add to a message.
func BenchmarkSite(b *testing.B) {
	raw, err := os.ReadFile("../../../contrib/sample/phish.eml")
	if err != nil {
		b.Fatal(err)
	}
	m := client.Message{From: "helpdesk@sample.invalid", Recipients: []string{"ada@example.org"}}
	fingerprint.Read(raw).Describe(&m)
	j := newJudge(b)
	j.History = history.New(b.TempDir())
	measure := func(name, want string) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if f, _ := j.Judge(Alone{}, m, time.Now()); f.Status != want {
					b.Fatal(f)
				}
			}
		})
	}
	measure("without", client.NotPopular)
	j.Site, _ = onsite.Open(filepath.Join(b.TempDir(), onsite.ReportsFile), onsite.Rules{}) // There is no such file yet.
	measure("unscored", client.NotPopular)
	report := client.SpamReport{Reporter: client.Reporter{By: client.ByTrap}, Message: m}
	_, keys := j.Denounce(report, time.Now())
	if err := j.NoteReport(report, keys, false, time.Now()); err != nil {
		b.Fatal(err)
	}
	measure("scored", client.Spam)
}
