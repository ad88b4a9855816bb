//go:build mail

package mail

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/mail/onsite"
)

type arrival struct {
	client.Message
	at   time.Time
	spam bool
}

func readArrivals(t *testing.T) (all []arrival) {
	dir := os.Getenv("TALLYFOLD_CORPUS")
	if dir == "" {
		t.Fatal("TALLYFOLD_CORPUS names no folder with SpamAssassin's corpus")
	}
	seen := map[string]bool{}
	err := mailbox.Walk(dir, func(stored mailbox.Message) error {
		e := mailbox.Describe(stored.Raw)
		if name := fmt.Sprint(e.ID, e.Arrived, e.Subject); !e.Arrived.IsZero() && !seen[name] {
			a := arrival{Message: client.Message{From: e.From, Subject: e.Subject}, at: e.Arrived, spam: strings.Contains(filepath.Base(filepath.Dir(stored.Name)), "spam")}
			a.MessageID, seen[name] = e.ID, true
			fingerprint.Read(stored.Raw).Describe(&a.Message)
			all = append(all, a)
		}
		return nil
	})
	if err != nil || len(all) == 0 {
		t.Fatalf("%d messages in %s (%v)", len(all), dir, err)
	}
	slices.SortStableFunc(all, func(a, b arrival) int { return a.at.Compare(b.at) })
	return all
}

// One lone site gets the whole corpus, each message for one of 100 users. Reports come an hour late. docs/alone.md has the figures.
func TestACorpusAtALoneSite(t *testing.T) {
	all := readArrivals(t)
	for _, tc := range []struct {
		name, by           string
		ofSpam, ofWanted   float64
		leastSpam, mostHit float64
	}{
		{"no reports", "", 0, 0, 0, 0.2},
		{"users report 30% of spam, and 1% of wanted mail", client.ByUser, 0.3, 0.01, 5, 0.5},
		{"users report all spam", client.ByUser, 1, 0, 15, 0.5},
		{"traps get 30% of spam", client.ByTrap, 0.3, 0, 15, 0.5},
		{"traps get all spam", client.ByTrap, 1, 0, 30, 1},
	} {
		j, random := &judge.Judge{Allowed: allow.None(), Senders: &known.File{Senders: known.New()}}, rand.New(rand.NewPCG(1, 2))
		j.Site, _ = onsite.Open(filepath.Join(t.TempDir(), onsite.ReportsFile), onsite.Rules{}) // There is no such file yet.
		var due []arrival
		counts := map[bool]map[string]float64{false: {}, true: {}}
		for _, a := range all {
			for ; len(due) > 0 && a.at.Sub(due[0].at) >= time.Hour; due = due[1:] {
				report := client.SpamReport{Reporter: client.Reporter{By: tc.by, User: due[0].Recipients[0]}, Message: due[0].Message}
				if status, keys := j.Denounce(report, a.at); status == client.Taken {
					if err := j.NoteReport(report, keys, false, due[0].at.Add(time.Hour)); err != nil {
						t.Fatal(err)
					}
				}
			}
			a.Recipients = []string{fmt.Sprint("user", random.IntN(100))}
			f, _ := j.Judge(judge.Alone{}, a.Message, a.at)
			counts[a.spam]["all"]++
			if f.Score > 0 {
				counts[a.spam]["scored"]++
			}
			if f.Marked() {
				counts[a.spam]["marked"]++
			}
			if chance := random.Float64(); a.spam && chance < tc.ofSpam || !a.spam && chance < tc.ofWanted {
				due = append(due, a)
			}
		}
		percent := func(spam bool, what string) float64 { return 100 * counts[spam][what] / counts[spam]["all"] }
		t.Logf("%s: of spam %.1f%% scored and %.1f%% marked; of wanted mail %.2f%% and %.2f%%", tc.name,
			percent(true, "scored"), percent(true, "marked"), percent(false, "scored"), percent(false, "marked"))
		if percent(true, "scored") < tc.leastSpam || percent(false, "scored") > tc.mostHit {
			t.Errorf("%s: want at least %v%% of spam, and at most %v%% of wanted mail", tc.name, tc.leastSpam, tc.mostHit)
		}
	}
}
