package judge

import (
	"path/filepath"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/copies"
	"tallyfold.org/tallyfold/internal/mail/onsite"
)

func (j *Judge) copyWith(m client.Message, f client.Finding, now time.Time) copies.Record {
	return copyOf(j.suitFor(m, now), verdict{Finding: f}, j.Allowed.List(), now)
}

func TestACopyThatWaitedIsDatedWhenItCame(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	if c := newJudge(t).copyWith(client.Message{WaitedMS: 60_000}, client.Finding{}, now); now.Sub(c.At) != time.Minute || !c.Noted().Equal(now) {
		t.Errorf("it came at %v, and was noted at %v", c.At, c.Noted())
	}
}

func TestWhatReportsNowMakeOfACopy(t *testing.T) {
	for _, signer := range []string{"", "a.example"} {
		j, m, now := newJudge(t), message(campaigned, signer), time.Now()
		early := j.copyWith(m, client.Finding{Status: client.NotPopular}, now)
		late := j.copyWith(m, client.Finding{Status: client.Spam, Score: spamScore, Fingerprint: "aa"}, now)
		for name, tc := range map[string]struct {
			n    Network
			c    copies.Record
			want string
		}{
			"it is reported":         {denounced(t, m, client.Popular), early, client.Spam},
			"by liars alone, maybe":  {denounced(t, m, client.Reported), early, ""},
			"it is only bulk":        {listing(t, m, client.Popular), early, ""},
			"its words are cleared":  {clearedCopy{denounced(t, m, client.Popular), m.Keys[0].Fingerprint}, late, client.NotSpam},
			"its listing has lapsed": {&eagerNetwork{}, late, ""},
			"it lapsed, unseen":      {&eagerNetwork{}, early, ""},
			"the node is stale":      {denounced(t, m, client.Stale), early, ""},
		} {
			if got := j.Review(tc.n, tc.c, now).Now; got != tc.want {
				t.Errorf("signed by %q, if %s: got %q, want %q", signer, name, got, tc.want)
			}
		}
	}
}

// A sweep puts what is not spam back in the inbox.
func TestOnlyAWithdrawalUndoesTheSitesReportOfACopy(t *testing.T) {
	j, m, now, file := newJudge(t), message(campaigned, ""), time.Now(), filepath.Join(t.TempDir(), onsite.ReportsFile)
	c := j.copyWith(m, client.Finding{Status: client.Spam, Score: spamScore, Fingerprint: "aa", Local: true}, now)
	check := func(err error, after time.Duration, want string) {
		t.Helper()
		if err == nil {
			j.Site, err = onsite.Open(file, onsite.Rules{})
		}
		if got := j.Review(Alone{}, c, now.Add(after)).Now; err != nil || got != want {
			t.Fatalf("after %v it is %q, want %q (%v)", after, got, want, err)
		}
	}
	check(nil, 0, "")
	report := client.SpamReport{Reporter: client.Reporter{By: client.ByOperator}, Message: m}
	_, keys := j.Denounce(report, now)
	check(j.NoteReport(report, keys, false, now), 0, client.Spam)
	check(nil, onsite.ReportLife, "")
	_, err := j.Withdraw(report.Reporter, &m, nil, now)
	check(err, 0, client.NotSpam)
	check(j.NoteReport(report, keys, false, now), 0, client.Spam)
	check(nil, onsite.ReportLife, "")
}
