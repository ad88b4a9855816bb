package upgrade

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/history"
	"tallyfold.org/tallyfold/internal/mail/onsite"
)

// The marks of a site's own files are in their names. Each golden file has one message of this time.
var siteTime = time.Unix(1_800_000_000, 0).UTC()

func TestASitesReportsAreWrittenAsTheirGoldenFileHasThem(t *testing.T) {
	path := filepath.Join(t.TempDir(), onsite.ReportsFile)
	site, err := onsite.Open(path, onsite.Rules{})
	for _, by := range []client.Reporter{{By: client.ByUser, User: "ada"}, {By: client.ByTrap}} {
		if err == nil {
			report := client.LocalReport{Reporter: by, At: siteTime, Message: "6b6579", Shared: true}
			err = site.Reports.Add(onsite.Report{LocalReport: report, Keys: []client.Match{{Fingerprint: "6b6579", Kind: client.Whole}}})
		}
	}
	if err == nil {
		_, err = site.Reports.Withdraw([]byte("key"), func(r client.LocalReport) bool { return r.By == client.ByTrap }, siteTime)
	}
	if err != nil {
		t.Fatal(err)
	}
	written, _ := os.ReadFile(path)
	golden, _ := os.ReadFile("testdata/site/reports.v1")
	if err := same("the file", string(written), string(golden)); err != nil {
		t.Error(err)
	}
}

func TestASitesGoldenFilesAreRead(t *testing.T) {
	site, err := onsite.Open("testdata/site/reports.v1", onsite.Rules{})
	if err == nil {
		err = site.Counts.Load("testdata/site/counts.v1")
	}
	found := site.Describe([]byte("key"), siteTime)
	if err != nil || len(found.Reports) != 1 || found.Reports[0].User != "ada" || !found.CountedAt.Equal(siteTime) {
		t.Errorf("it has %+v (%v)", found, err)
	}
	dir := t.TempDir() // A log deletes what is old.
	if err := os.CopyFS(dir, os.DirFS("testdata/site/scored.v1")); err != nil {
		t.Fatal(err)
	}
	scored, _, err := history.New(dir).Search(history.Query{Words: "ADA@", Limit: 1, OnlyMarks: true}, siteTime)
	if err != nil || len(scored) != 1 || scored[0].QueueID != "4C1F62A0B3" || scored[0].Match.Kind != client.Words {
		t.Errorf("it has %+v (%v)", scored, err)
	}
}
