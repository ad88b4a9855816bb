package judge

import (
	"encoding/hex"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

const (
	offer = "Our warehouse is closing for the winter, and every garden chair, folding table and striped parasol must leave " +
		"before the evening. Prices have been halved, delivery costs nothing, and customers who buy twice receive a planter. "
	link       = "https://garden.example/ "
	subject    = "Subject: Everything must go\n"
	other      = "Subject: Something else entirely\n"
	letter     = "the plumber came and replaced the broken valve under the kitchen sink "
	answers    = "In-Reply-To: <a@b.example>\n"
	asBounce   = "Auto-Submitted: auto-replied\n" + answers
	campaigned = subject + "\n" + offer + link
)

// eagerNetwork gives one status to whatever has been reported to it, from the next message on.
type eagerNetwork struct {
	status           string
	listed, reported map[string]bool
}

func (*eagerNetwork) Schemes() []string   { return []string{claim} }
func (*eagerNetwork) Read(read func())    { read() }
func (*eagerNetwork) Keep(string, []byte) {}

func (n *eagerNetwork) Observe(observations []client.Observation) []error {
	for _, o := range observations {
		n.reported[o.Fingerprint] = true
	}
	return nil
}

func (n *eagerNetwork) LookUp(_ string, key []byte) client.Verdict {
	v := client.Verdict{Fingerprint: hex.EncodeToString(key), Status: client.NotPopular}
	if n.listed[v.Fingerprint] {
		v.Status = n.status
	}
	return v
}

func message(raw, signer string) client.Message {
	m := client.Message{From: "ada@" + signer, Aligned: signer != ""}
	fingerprint.Read([]byte(raw)).Describe(&m)
	return m
}

// listing returns a network that lists what another relay reported of a message.
func listing(t *testing.T, m client.Message, status string) *eagerNetwork {
	n := &eagerNetwork{status: status, reported: map[string]bool{}}
	newJudge(t).Judge(n, m, time.Now())
	n.listed, n.reported = n.reported, map[string]bool{}
	return n
}

func withAllTraits(m client.Message) client.Message {
	for i := range m.Traits {
		m.Traits[i].Report = true
	}
	return m
}

func TestMarksAndHints(t *testing.T) {
	ordinary, called := message(campaigned, ""), withAllTraits(message(campaigned, ""))
	for name, tc := range map[string]struct {
		listed      client.Message
		raw, signer string
		status      string
		score       float64
	}{
		"a copy":                         {ordinary, other + "\n" + offer, "", client.Popular, 3},
		"a copy that poses as a reply":   {ordinary, answers + campaigned, "", client.Popular, 3},
		"a near copy":                    {ordinary, campaigned + "hurry", "", client.Related, 1},
		"one whose subject is listed":    {called, campaigned + "hurry", "", client.Similar, 2},
		"a subject is not reported":      {ordinary, subject + "\n" + letter + link, "", client.NotPopular, 0},
		"a subject alone":                {called, subject + "\n" + letter, "", client.Related, 1},
		"a subject and a link":           {called, subject + "\n" + letter + link, "", client.Similar, 2},
		"a link alone":                   {called, other + "\n" + letter + link, "", client.NotPopular, 0},
		"a reply that quotes it":         {called, answers + campaigned + letter, "", client.NotPopular, 0},
		"a copy dressed as a bounce":     {ordinary, asBounce + campaigned, "", client.Related, 1},
		"all copies dressed so":          {message(asBounce+campaigned, ""), asBounce + campaigned, "", client.Related, 1},
		"a bounce that does not say so":  {message(asBounce+campaigned, ""), campaigned, "", client.Related, 1},
		"signed copies":                  {message(campaigned, "a.example"), campaigned, "b.example", client.Related, 1},
		"with a listed subject":          {withAllTraits(message(campaigned, "a.example")), campaigned, "b.example", client.Similar, 2},
		"from one that names itself":     {withAllTraits(message(campaigned, "garden.example")), campaigned, "garden.example", client.Related, 1},
		"signed, after an unsigned copy": {called, campaigned, "a.example", client.NotPopular, 0},
	} {
		f, _ := newJudge(t).Judge(listing(t, tc.listed, client.Popular), message(tc.raw, tc.signer), time.Now())
		if f.Status != tc.status || f.Score != tc.score {
			t.Errorf("%s: %+v, want %s and %v", name, f, tc.status, tc.score)
		}
	}
}

func TestOnePartysWordScoresOne(t *testing.T) {
	n := listing(t, withAllTraits(message(campaigned, "")), client.Reported)
	for raw, want := range map[string]string{campaigned: client.Reported, campaigned + "hurry": client.Related} {
		if f, _ := newJudge(t).Judge(n, message(raw, ""), time.Now()); f.Status != want || f.Score != 1 {
			t.Errorf("%+v, want %s", f, want)
		}
	}
}

func TestAFooterOfTrustedMailGivesNoHint(t *testing.T) {
	for name, tc := range map[string]struct {
		earlier client.Message
		want    string
	}{
		"a stranger's":     {message("\nthank you kindly "+offer, ""), client.Related},
		"a reply":          {message(answers+"\nthank you kindly "+offer, ""), client.NotPopular},
		"a known sender's": {message("\nthank you kindly "+offer, "club.example"), client.NotPopular},
		"a marked reply":   {message(answers+"\n"+offer, ""), client.Related},
	} {
		j, n := newJudge(t), listing(t, message("\n"+offer, ""), client.Popular)
		if err := j.Senders.Edit([]client.SenderEdit{{Domain: "club.example", Rule: client.RuleKnown}}); err != nil {
			t.Fatal(err)
		}
		j.Judge(n, tc.earlier, time.Now())
		clear(n.reported)
		f, _ := j.Judge(n, message("\n"+letter+offer, ""), time.Now())
		if f.Status != tc.want || (len(n.reported) == 1) != (tc.want == client.NotPopular) {
			t.Errorf("after %s: %+v, and %d keys reported", name, f, len(n.reported))
		}
	}
}

func TestTheKeyThatAHintNamesCanBeAllowed(t *testing.T) {
	j, n, near := newJudge(t), listing(t, message(campaigned, ""), client.Popular), message(campaigned+"hurry", "")
	hinted, _ := j.Judge(n, near, time.Now())
	if err := j.Allowed.Add("fingerprint " + hinted.Fingerprint); err != nil {
		t.Fatal(err)
	}
	if f, _ := j.Judge(n, near, time.Now()); f.Status != client.Allowed || j.Counters()["mail_hinted"] != 1 {
		t.Errorf("%+v, and counted %v", f, j.Counters())
	}
}

func (*eagerNetwork) ClearedBy([]byte, func([]string) bool) bool { return true }
