package judge

import (
	"encoding/hex"
	"errors"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

// denounced returns a network that lists what another relay reported as spam.
func denounced(t *testing.T, m client.Message, status string) *eagerNetwork {
	n := &eagerNetwork{status: status, listed: map[string]bool{}, reported: map[string]bool{}}
	_, keys := newJudge(t).Denounce(client.SpamReport{Message: m}, time.Now())
	for _, key := range keys {
		n.listed[hex.EncodeToString(key.Fingerprint)] = true
	}
	return n
}

func withFile(text, line string, lines int) string {
	return "Content-Type: multipart/mixed; boundary=b\n\n--b\n\n" + text +
		"\n--b\nContent-Type: application/pdf\nContent-Transfer-Encoding: base64\n\n" + strings.Repeat(line, lines) + "--b--\n"
}

func TestWhatReportsOfSpamMakeOfMail(t *testing.T) {
	const elsewhere = "https://thief.example/ "
	invoice := withFile("See this", "QUJD\n", 600)
	for name, tc := range map[string]struct{ spam, mail, signer, want string }{
		"a copy":                      {campaigned, campaigned, "", client.Spam},
		"one dressed as a reply":      {campaigned, answers + campaigned, "", client.Spam},
		"one dressed as a bounce":     {campaigned, asBounce + campaigned, "", client.Suspect},
		"a signed one":                {campaigned, campaigned, "garden.example", client.Suspect},
		"a near copy":                 {campaigned, other + "\n" + offer + "hurry", "", client.Suspect},
		"a clone's original":          {subject + "\n" + offer + elsewhere, campaigned, "", client.Suspect},
		"one that its sender signed":  {subject + "\n" + offer + elsewhere, campaigned, "garden.example", client.Related},
		"the subject":                 {campaigned, subject + "\n" + letter, "", client.Related},
		"one that a filter tagged":    {"Subject: *** SPAM *** Everything must go\n\n" + offer, subject + "\n" + letter, "", client.Related},
		"its links":                   {campaigned, other + "\n" + letter + link, "", client.Related},
		"one of its links":            {campaigned + elsewhere, other + "\n" + letter + link, "", client.NotPopular},
		"a reply that quotes it":      {campaigned, answers + subject + "\n" + letter + offer + link, "", client.NotPopular},
		"its file, in longer lines":   {invoice, withFile("Pay now", "QUJDQUJD\r\n", 300), "", client.Suspect},
		"another file":                {invoice, withFile("See this", "QUJE\n", 600), "", client.Uncounted},
		"a file that may hold a code": {withFile("", "QUJD\n", 9), withFile("", "QUJD\n", 9), "", client.Uncounted},
	} {
		if f, _ := newJudge(t).Judge(denounced(t, message(tc.spam, ""), client.Popular), message(tc.mail, tc.signer), time.Now()); f.Status != tc.want {
			t.Errorf("%s: %+v, want %s", name, f, tc.want)
		}
		f, _ := newJudge(t).Judge(denounced(t, message(tc.spam, ""), client.Reported), message(tc.mail, tc.signer), time.Now())
		if f.Marked() || f.Score > relatedScore {
			t.Errorf("%s, on the liars' word alone: %+v", name, f)
		}
	}
}

func TestSightingsAndReportsOfSpamShareNoKey(t *testing.T) {
	m := message(campaigned, "")
	sighted, spam := listing(t, m, client.Popular).listed, denounced(t, m, client.Popular).listed
	if len(sighted) != 4 || len(spam) != 6 {
		t.Errorf("a sighting has %d keys, and a report %d; want it to add the subject and the links", len(sighted), len(spam))
	}
	for key := range spam {
		if sighted[key] {
			t.Errorf("both have %s", key)
		}
	}
}

func TestWhatARelayTrustsIsNeitherReportedNorScoredAsSpam(t *testing.T) {
	j, now := newJudge(t), time.Now()
	n := denounced(t, message(campaigned, ""), client.Popular)
	marked, _ := j.Judge(n, message(campaigned, ""), now)
	err := errors.Join(j.Allowed.Add("fingerprint "+marked.Fingerprint), j.Senders.Edit([]client.SenderEdit{{Domain: "club.example", Rule: client.RuleKnown}}))
	if err != nil {
		t.Fatal(err)
	}
	j.Stock.Learn(message("\n"+link, "").Traits, now)
	for want, m := range map[string]client.Message{
		client.Known: message(campaigned, "club.example"), client.Allowed: message(campaigned, ""), client.Uncounted: message("\n"+link, ""),
	} {
		status, keys := j.Denounce(client.SpamReport{Message: m}, now)
		if f, _ := j.Judge(n, m, now); status != want || keys != nil || f.Status != want {
			t.Errorf("the report is %s, with %d keys, and the finding %+v; want %s", status, len(keys), f, want)
		}
	}
}

// clearedCopy has cleared one key.
type clearedCopy struct {
	*eagerNetwork
	key []byte
}

func (n clearedCopy) LookUp(scheme string, key []byte) client.Verdict {
	v := n.eagerNetwork.LookUp(scheme, key)
	v.Cleared = string(key) == string(n.key)
	return v
}

func TestAClearingOutweighsReportsOfSpam(t *testing.T) {
	m := message(campaigned, "")
	n := clearedCopy{denounced(t, m, client.Popular), m.Keys[0].Fingerprint}
	if f, _ := newJudge(t).Judge(n, m, time.Now()); f.Status != client.Cleared || f.Score != 0 {
		t.Errorf("got %+v", f)
	}
}
