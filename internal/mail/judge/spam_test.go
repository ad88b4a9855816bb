package judge

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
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
	if len(sighted) != 4 || len(spam) != 7 {
		t.Errorf("a sighting has %d keys, and a report %d; want it to add the outline, the subject and the links", len(sighted), len(spam))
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

// clearedKeys has cleared several.
type clearedKeys struct {
	*eagerNetwork
	keys [][]byte
}

func (n clearedKeys) LookUp(scheme string, key []byte) client.Verdict {
	v := n.eagerNetwork.LookUp(scheme, key)
	v.Cleared = slices.ContainsFunc(n.keys, func(k []byte) bool { return string(k) == string(key) })
	return v
}

// ClearedBy takes all the keys for one request, which enough have made.
func (n clearedKeys) ClearedBy(_ []byte, fit func([]string) bool) bool {
	return fit(lo.Map(n.keys, func(key []byte, _ int) string { return string(key) }))
}

// alsoWide has had the first of them cleared by itself too.
type alsoWide struct{ clearedKeys }

func (n alsoWide) ClearedBy(key []byte, fit func([]string) bool) bool {
	return n.clearedKeys.ClearedBy(key, fit) || fit([]string{string(n.keys[0])})
}

func TestClearingOneMessageLeavesItsPhishingCopySpam(t *testing.T) {
	original, clone := message(campaigned, ""), message(campaigned+"https://thief.example/", "")
	whole, _ := fingerprint.SpamKeys(original)
	words := original.Keys[0].Fingerprint
	keys := [][]byte{words, fingerprint.NarrowKey(words), whole}
	for want, m := range map[string]client.Message{client.Cleared: original, client.Spam: clone} {
		if f, _ := newJudge(t).Judge(clearedKeys{denounced(t, m, client.Popular), keys}, m, time.Now()); f.Status != want {
			t.Errorf("got %+v, want %s", f, want)
		}
	}
}

func TestTheKeyInARefusalClearsTheWholeMessage(t *testing.T) {
	m := message(campaigned, "")
	whole, _ := fingerprint.SpamKeys(m)
	if f, _ := newJudge(t).Judge(clearedCopy{listing(t, m, client.Popular), whole}, m, time.Now()); f.Status != client.Cleared {
		t.Errorf("got %+v", f)
	}
}

func TestWhatWasStoredUnderAnOutlineStillHolds(t *testing.T) {
	j, m := newJudge(t), message(campaigned, "")
	outline, _ := fingerprint.OutlineKeys(m)
	listed := &eagerNetwork{status: client.Popular, listed: map[string]bool{hex.EncodeToString(outline): true}, reported: map[string]bool{}}
	if f, _ := j.Judge(listed, m, time.Now()); f.Status != client.Spam || f.Count != 0 {
		t.Errorf("listed: %+v", f)
	}
	if f, _ := j.Judge(clearedCopy{denounced(t, m, client.Popular), outline}, m, time.Now()); f.Status != client.Cleared {
		t.Errorf("cleared: %+v", f)
	}
	err := j.Allowed.Add("fingerprint " + hex.EncodeToString(outline))
	if f, _ := j.Judge(denounced(t, m, client.Popular), m, time.Now()); err != nil || f.Status != client.Allowed {
		t.Errorf("allowed: %+v, %v", f, err)
	}
}

func TestAKnownSendersMailIsNotReportedWhileTheDNSFails(t *testing.T) {
	j, m := newJudge(t), message(campaigned, "")
	m.From = "ada@club.example"
	for _, want := range []string{client.Taken, client.Unavailable} {
		if status, _ := j.Denounce(client.SpamReport{Message: m, Unchecked: true}, time.Now()); status != want {
			t.Errorf("got %s, want %s", status, want)
		}
		if err := j.Senders.Edit([]client.SenderEdit{{Domain: "club.example", Rule: client.RuleKnown}}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFingerprintFromAHintGoesOnAllowingItsMessage(t *testing.T) {
	j, m := newJudge(t), message(campaigned, "")
	hint, _ := j.Judge(listing(t, message(other+"\n"+offer+"hurry", ""), client.Popular), m, time.Now())
	if err := j.Allowed.Add("fingerprint " + hint.Fingerprint); err != nil || !hint.Hinted() {
		t.Fatal(hint, err)
	}
	f, _ := j.Judge(denounced(t, m, client.Popular), m, time.Now())
	if status, _ := j.Denounce(client.SpamReport{Message: m}, time.Now()); f.Status != client.Allowed || status != client.Allowed {
		t.Errorf("it is %+v, and its report %s", f, status)
	}
}

func TestAMemoryTakesNoCountFromAListingThatIsOnlyReported(t *testing.T) {
	if f := findingOf(client.Verdict{Status: client.Reported, Count: 4, Remembered: &client.Memory{}}); f.Count != 0 {
		t.Errorf("%+v would have mail refused", f)
	}
}

func TestAskingForMoreNeverClearsLess(t *testing.T) {
	m := message(campaigned, "")
	words := m.Keys[0].Fingerprint
	n := alsoWide{clearedKeys{denounced(t, m, client.Popular), [][]byte{words, fingerprint.NarrowKey(words)}}}
	if f, _ := newJudge(t).Judge(n, m, time.Now()); f.Status != client.Cleared {
		t.Errorf("got %+v", f)
	}
}

func TestAFilterThatGivesOnlyAnOutlineFindsWhatWasStored(t *testing.T) {
	m := message(campaigned, "")
	m.Whole = nil
	outline, _ := fingerprint.OutlineKeys(m)
	if f, _ := newJudge(t).Judge(denounced(t, m, client.Popular), m, time.Now()); f.Status != client.Spam || !denounced(t, m, client.Popular).listed[hex.EncodeToString(outline)] {
		t.Errorf("got %+v", f)
	}
}

// By that, a report sees which form of a folded copy came.
func TestMailWithNoScoreIsToldItsWholeToo(t *testing.T) {
	m := message(campaigned, "")
	n := denounced(t, m, client.Popular)
	clear(n.listed)
	whole, _ := fingerprint.SpamKeys(m)
	if f, _ := newJudge(t).Judge(n, m, time.Now()); f.Score != 0 || f.Whole != hex.EncodeToString(whole[:wholeBytes]) {
		t.Errorf("got %+v", f)
	}
}

func reportsOutline(t *testing.T, text string) bool {
	m := message(text, "")
	outline, _ := fingerprint.OutlineKeys(m)
	return denounced(t, m, client.Popular).listed[hex.EncodeToString(outline)]
}

func TestReportsFromBeforeAndAfterTheUpgradeCountTogether(t *testing.T) {
	if !reportsOutline(t, campaigned) {
		t.Error("they share no key of the whole message")
	}
}

func TestReportsOfALinkToAnothersPageCountTogetherOverTheUpgrade(t *testing.T) {
	if knownbug.Open(t, "F27", "they share no key") {
		return
	}
	if !reportsOutline(t, campaigned+"https://forms.example/a") {
		t.Error("they share no key of the whole message")
	}
}

func TestReportsOfACopyWithItsOutlineDoNotMarkTheOriginal(t *testing.T) {
	for _, clone := range []string{
		campaigned + "020 555 0100", "Reply-To: a@thief.example\n" + campaigned, campaigned + "a@thief.example", campaigned + "thief.example",
		campaigned + "https://garden.example/thief", campaigned + "https://thief.garden.example/",
		"From: a@garden.example\n" + campaigned + "https://garden.example/thief",
	} {
		if f, _ := newJudge(t).Judge(denounced(t, message(clone, ""), client.Popular), message(campaigned, ""), time.Now()); f.Marked() {
			t.Errorf("%q gets it %+v", clone, f)
		}
	}
}

// askedBy has one request of each member. Two clear a key.
type askedBy struct {
	*eagerNetwork
	requests [][]string
}

func (n askedBy) ClearedBy(key []byte, fit func([]string) bool) bool {
	return lo.CountBy(n.requests, func(keys []string) bool { return slices.Contains(keys, string(key)) && fit(keys) }) >= 2
}

func (n askedBy) LookUp(scheme string, key []byte) client.Verdict {
	v := n.eagerNetwork.LookUp(scheme, key)
	v.Cleared = n.ClearedBy(key, func([]string) bool { return true })
	return v
}

func TestAClearingCoversWhatEnoughOfItsAskersMeant(t *testing.T) {
	m := message(campaigned, "")
	whole, _ := fingerprint.SpamKeys(m)
	outline, _ := fingerprint.OutlineKeys(m)
	words := m.Keys[0].Fingerprint
	all, another := []string{string(words)}, []string{string(words), string(outline), string(fingerprint.NarrowKey(words))}
	this := append([]string{string(whole)}, another...)
	for i, tc := range []struct {
		requests [][]string
		want     string
	}{
		{[][]string{all, this, another}, client.Cleared},
		{[][]string{all, all, another, another}, client.Cleared},
		{[][]string{all, another}, client.Spam},
		{[][]string{another, another}, client.Spam},
	} {
		if f, _ := newJudge(t).Judge(askedBy{denounced(t, m, client.Popular), tc.requests}, m, time.Now()); f.Status != tc.want {
			t.Errorf("case %d: got %+v, want %s", i, f, tc.want)
		}
	}
}

// People junk the codes that they did not ask for, and the next reader is waiting for theirs.
func TestReportsOfALoginCodeOnlyHintAtTheNext(t *testing.T) {
	for _, text := range []string{
		"Subject: %d is your code\n\nEnter it in the window where you began, and tell it to nobody else.",
		"Subject: Welcome back\n\nHello,\n\nyour one-time password is %d. Nobody from the bank will ever ask you for it.",
		"Subject: Anmeldung\n\nIhr Kennwort für diese Anmeldung lautet: %d\n\nEs gilt für die nächsten zehn Minuten.",
		"Subject: 通知\n\n尊敬的用户您好，您的验证码是%d，请勿泄露给任何其他人",
	} {
		for _, signer := range []string{"", "a.example"} {
			junked, next := message(fmt.Sprintf(text, 493817), signer), message(fmt.Sprintf(text, 771204), signer)
			if f, _ := newJudge(t).Judge(denounced(t, junked, client.Popular), next, time.Now()); f.Status != client.Suspect {
				t.Errorf("%q, signed by %q: %+v", text, signer, f)
			}
		}
	}
}
