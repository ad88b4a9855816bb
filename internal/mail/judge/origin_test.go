package judge

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

const (
	blaster, desktop = "X-Mailer: Blaster 2\n", "User-Agent: Letters 9\n"
	bot, neighbour   = "198.51.100.7", "198.51.100.200"
	faraway          = "203.0.113.9"
)

func delivered(raw, signer, address string) client.Message {
	m := message(raw, signer)
	m.Network = fingerprint.Network(netip.MustParseAddr(address))
	return m
}

func seededJudge(t *testing.T, wanted ...client.Message) *Judge {
	j := newJudge(t)
	for _, m := range append(wanted, delivered("X-Mailer: Other\n\nHello", "", "192.0.2.1")) {
		j.Stock.Origins.Add(fingerprint.Origins(m), time.Now())
	}
	return j
}

func denouncedBy(j *Judge, m client.Message, status string) *eagerNetwork {
	n := &eagerNetwork{status: status, reported: map[string]bool{}}
	_, keys := j.Denounce(client.SpamReport{Message: m}, time.Now())
	_, claims := Observations(n.Schemes(), keys)
	n.Observe(claims)
	n.listed, n.reported = n.reported, map[string]bool{}
	return n
}

func TestWhatTheOriginOfReportedSpamMakesOfOtherMail(t *testing.T) {
	spam, text := delivered(blaster+campaigned, "", bot), other+"\n"+letter
	for name, tc := range map[string]struct {
		mail   client.Message
		scores bool
	}{
		"its network":                     {delivered(desktop+text, "", neighbour), true},
		"its network, and signed":         {delivered(desktop+text, "new.example", neighbour), true},
		"its mailer":                      {delivered(blaster+text, "", faraway), true},
		"neither":                         {delivered(desktop+text, "", faraway), false},
		"its mailer, and signed":          {delivered(blaster+text, "new.example", faraway), false},
		"its mailer, from within":         {delivered(blaster+text, "", "10.0.0.1"), false},
		"its mailer's fields, reordered":  {delivered(other+blaster+"\n"+letter, "", faraway), false},
		"a large provider in its network": {delivered(desktop+text, "gmail.com", neighbour), false},
		"a mailing list there":            {delivered("List-Id: <a.example>\n"+text, "", neighbour), false},
		"a bounce from there":             {delivered(asBounce+text, "", neighbour), false},
		"an answer from there":            {delivered(answers+text, "", neighbour), false},
	} {
		f, _ := seededJudge(t).Judge(denouncedBy(seededJudge(t), spam, client.Popular), tc.mail, time.Now())
		if (f.Score > 0) != tc.scores || tc.scores && (f.Status != client.Related || f.Score != 1) {
			t.Errorf("%s: %+v", name, f)
		}
		for why, relays := range map[string]struct {
			reporter, receiver *Judge
			status             string
		}{
			"liars alone may have listed it":      {seededJudge(t), seededJudge(t), client.Reported},
			"the reporter is not seeded":          {newJudge(t), seededJudge(t), client.Popular},
			"the receiver is not seeded":          {seededJudge(t), newJudge(t), client.Popular},
			"the reporter has wanted mail of it":  {seededJudge(t, spam), seededJudge(t), client.Popular},
			"the receiver has wanted mail of its": {seededJudge(t), seededJudge(t, spam), client.Popular},
		} {
			if f, _ := relays.receiver.Judge(denouncedBy(relays.reporter, spam, relays.status), tc.mail, time.Now()); f.Score > 0 {
				t.Errorf("%s, though %s: %+v", name, why, f)
			}
		}
	}
}

func TestADeliveryReportsNoOrigin(t *testing.T) {
	m, n := delivered(blaster+campaigned, "", bot), &eagerNetwork{reported: map[string]bool{}}
	seededJudge(t).Judge(n, m, time.Now())
	if want := listing(t, message(blaster+campaigned, ""), client.Popular).listed; len(n.reported) != len(want) {
		t.Errorf("it has %d keys, and %d with no origin", len(n.reported), len(want))
	}
}

func TestOnlyAKnownSenderOrATrueAnswerVouchesForANetwork(t *testing.T) {
	text := other + "\n" + letter
	for name, tc := range map[string]struct {
		earlier client.Message
		vouches bool
	}{
		"a known sender":  {delivered(text, "club.example", neighbour), true},
		"a true answer":   {delivered("In-Reply-To: <ours@relay.example>\n"+text, "", neighbour), true},
		"a forged answer": {delivered("In-Reply-To: <guessed@relay.example>\n"+text, "", neighbour), false},
		"a stranger":      {delivered(text, "new.example", neighbour), false},
	} {
		j, now := seededJudge(t), time.Now()
		if err := j.Senders.Edit([]client.SenderEdit{{Domain: "club.example", Rule: client.RuleKnown}}); err != nil {
			t.Fatal(err)
		}
		j.Accepted(client.Acceptance{Own: " <ours@relay.example>"}, now)
		j.Judge(&eagerNetwork{reported: map[string]bool{}}, tc.earlier, now)
		f, _ := j.Judge(denouncedBy(seededJudge(t), delivered(campaigned, "", bot), client.Popular), delivered(desktop+text, "", neighbour), now)
		if (f.Score == 0) != tc.vouches {
			t.Errorf("after %s: %+v", name, f)
		}
	}
}

func TestASeedLastsForAsLongAsItsMailComes(t *testing.T) {
	steady, gone := delivered(desktop+other+"\n"+letter, "", neighbour), delivered(blaster+other+"\n"+letter, "", faraway)
	j := seededJudge(t, steady, gone)
	for day := 0; day < 200; day += 20 {
		j.Judge(&eagerNetwork{reported: map[string]bool{}}, steady, time.Now().AddDate(0, 0, day))
	}
	if !j.Stock.Origins.Has(steady.Network) || j.Stock.Origins.Has(gone.Network) {
		t.Error("it has forgotten the one that still writes, or kept the other")
	}
}

func TestARegularsNextIssueGetsNoHintFromDeliveries(t *testing.T) {
	issue := func(from, words string) client.Message {
		m := message(other+"\n"+offer+words, "")
		m.From, m.Subject, _ = strings.Cut(from, " ")
		return m
	}
	j, morning := newJudge(t), time.Now().Truncate(24*time.Hour)
	j.Judge(&eagerNetwork{reported: map[string]bool{}}, issue("news@club.example", "first"), morning)
	counted, reported := listing(t, issue("", "second"), client.Popular), denounced(t, issue("", "second"), client.Popular)
	for i, tc := range []struct {
		n           *eagerNetwork
		hours       time.Duration
		from, words string
		want        string
	}{
		{counted, 1, "news@club.example", "third", client.Related},
		{counted, 1, "news@club.example Another subject", "third", client.Related},
		{counted, 2, "late@club.example", "third", client.Related},
		{counted, 25, "news@club.example", "third", client.NotPopular},
		{counted, 26, "news@club.example", "fourth", client.NotPopular},
		{counted, 25, "late@club.example", "third", client.Related},
		{counted, 25, "news@club.example", "second", client.Popular},
		{reported, 25, "news@club.example", "third", client.Suspect},
	} {
		if f, _ := j.Judge(tc.n, issue(tc.from, tc.words), morning.Add(tc.hours*time.Hour)); f.Status != tc.want {
			t.Errorf("case %d: %+v, want %s", i, f, tc.want)
		}
	}
}

// counting gives each listing a count, as a live one has.
type counting struct{ *eagerNetwork }

func (n counting) LookUp(scheme string, key []byte) client.Verdict {
	v := n.eagerNetwork.LookUp(scheme, key)
	if v.Status == client.Popular {
		v.Count = 4
	}
	return v
}

func TestSignedAndPersonalSpamIsMarkedAndOnlyTheSameMessageRefused(t *testing.T) {
	const refused, marked = "refused", "marked"
	plain := subject + "\n" + offer
	secret := func(letter string) string { return plain + "https://track.example/" + strings.Repeat(letter+"1", 12) }
	for name, tc := range map[string]struct{ spam, spamSigner, mail, signer, want string }{
		"signed by one domain":            {plain, "a.example", plain, "a.example", refused},
		"by one that links to itself":     {campaigned, "garden.example", campaigned, "garden.example", refused},
		"by a familiar one":               {plain, "shop.example", plain, "shop.example", refused},
		"by a new domain each time":       {plain, "a.example", plain, "b.example", marked},
		"a signed one, imitated":          {plain, "", plain, "b.example", client.Suspect},
		"one that names itself, imitated": {campaigned, "a.example", campaigned, "garden.example", client.Suspect},
		"a secret link for each":          {secret("a"), "", secret("b"), "", marked},
		"that, and signed":                {secret("a"), "a.example", secret("b"), "a.example", marked},
		"a number in each link":           {plain + "https://t.example/c/17?u=a", "", plain + "https://t.example/c/18?u=b", "", marked},
		"a code":                          {plain + "Your code is 493817", "", plain + "Your code is 771204", "", marked},
		"a link to another page":          {plain + "https://t.example/thief?u=1", "", plain + "https://t.example/shop?u=1", "", client.Suspect},
		"a link to another site":          {plain + "https://thief.example/?u=1", "", plain + "https://t.example/?u=1", "", client.Suspect},
		"a familiar sender's, imitated":   {plain, "a.example", plain, "shop.example", client.NotPopular},
		"a personal original, imitated":   {secret("a") + " " + link, "", secret("b") + " " + link, "garden.example", client.Suspect},
		"a bounce, after others like it":  {asBounce + plain, "a.example", asBounce + plain, "a.example", client.Suspect},
	} {
		j := newJudge(t)
		j.Senders.Learn("shop.example", time.Now().AddDate(0, 0, -2))
		f, _ := j.Judge(counting{denounced(t, message(tc.spam, tc.spamSigner), client.Popular)}, message(tc.mail, tc.signer), time.Now())
		got := f.Status
		if f.Status == client.Spam {
			got = map[bool]string{true: refused, false: marked}[f.Count > 0]
		}
		if got != tc.want {
			t.Errorf("%s: %+v, want it %s", name, f, tc.want)
		}
		if f, _ := j.Judge(denounced(t, message(tc.spam, tc.spamSigner), client.Reported), message(tc.mail, tc.signer), time.Now()); f.Score > 1 {
			t.Errorf("%s, on the liars' word alone: %+v", name, f)
		}
	}
}
