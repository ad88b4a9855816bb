//go:build mail

package mail

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/mail/dkim"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// Of 15 peers a third lie: more than the threshold, so they can list any claim.
var dkimLiars, dkimHonest = []int{0, 3, 6, 9, 12}, []int{1, 2, 4, 5, 7, 8, 10, 11, 13, 14}

const (
	circularAllotments = "The allotments are frozen, and the committee meets on Tuesday\nto talk about the roof of the shed and the price of seed potatoes.\n"
	circularWatches    = "Genuine watches at a tenth of the price, for this week only.\nOrder two today and we will send a third for nothing at all.\n"
	circularLottery    = "Your address has been drawn in our yearly lottery of lucky people.\nSend us the details of your bank to be paid your prize at once.\n"
)

func subscriberAt(relay int) string { return fmt.Sprintf("reader@relay%d.example", relay) }

func circular(domain string, relay int, body string) string {
	return fmt.Sprintf("From: editor@%s\nTo: %s\nSubject: For you\nDate: Mon, 4 Jan 2027 21:00:00 +0000\n\n%s", domain, subscriberAt(relay), body)
}

// copyFor returns what a relay makes of a copy that is signed to its subscriber.
func (s opendkimSigner) copyFor(relay int, body string) client.Observation {
	s.t.Helper()
	mail := s.sign(circular(s.domain, relay, body))
	seen := dkim.Verify(s.t.Context(), []byte(mail), []string{subscriberAt(relay)}, s.lookupTXT)
	if len(seen) != 1 || seen[0].Evidence == nil {
		s.t.Fatalf("got %v of:\n%s", seen, mail)
	}
	for _, private := range []string{"reader", "editor", "For you", body[:12]} {
		if bytes.Contains(seen[0].Evidence, []byte(private)) {
			s.t.Fatalf("the evidence shows %q", private)
		}
	}
	return client.Observation{Scheme: "dkim", Fingerprint: hex.EncodeToString(seen[0].Fingerprint), Evidence: seen[0].Evidence}
}

func circularClaim(t testing.TB, body string) client.Observation {
	t.Helper()
	named := fingerprint.Read([]byte(circular("anywhere.example", 0, body))).Keys(fingerprint.Sender{}).Report
	if len(named) == 0 {
		t.Fatalf("%q has no fingerprint", body)
	}
	return client.Observation{Scheme: "claim", Fingerprint: hex.EncodeToString(named[0])}
}

// dkimMail is what each relay has to show.
type dkimMail map[int]client.Observation

// showUntil shows the mail anew each time round, so that none of it expires on a slow machine.
func (n network) showUntil(mail dkimMail, check func() error) {
	n.t.Helper()
	eventually(n.t, func() error {
		for relay, o := range mail {
			if err := n.showOne(relay, o); err != nil {
				return err
			}
		}
		return check()
	})
}

func (n network) showOne(relay int, o client.Observation) error {
	answer, err := n.client(relay).Observe(n.t.Context(), []client.Observation{o}, client.WaitNone)
	if err == nil && answer.Results[0].Error != "" {
		err = fmt.Errorf("node %d refuses: %s", relay, answer.Results[0].Error)
	}
	return err
}

// honestSay checks each honest node's status and, for signed copies, its count.
func (n network) honestSay(o client.Observation, status string, mostCopies int) error {
	for _, i := range dkimHonest {
		got, err := n.client(i).Lookup(n.t.Context(), o.Fingerprint, o.Scheme)
		if err == nil && o.Scheme == "dkim" && got.Count > mostCopies {
			n.t.Fatalf("node %d lists %+v", i, got)
		}
		if err != nil || got.Status != status {
			return fmt.Errorf("node %d says %+v, %v; want %s", i, got, err, status)
		}
	}
	return nil
}

func (n network) awaitFlagged(mail dkimMail, o client.Observation, mostCopies int) {
	n.t.Helper()
	n.showUntil(mail, func() error { return n.honestSay(o, client.Popular, mostCopies) })
}

// staysUnlisted goes on showing the mail for two whole epochs.
func (n network) staysUnlisted(mail dkimMail, o client.Observation) {
	n.t.Helper()
	var first uint64
	n.showUntil(mail, func() error {
		status, err := n.client(dkimHonest[0]).Status(n.t.Context())
		if first == 0 {
			first = status.Epoch
		}
		if err == nil {
			err = n.honestSay(o, client.NotPopular, 0)
		}
		if err == nil && status.Epoch <= first+2 {
			err = fmt.Errorf("it is still epoch %d", status.Epoch)
		}
		return err
	})
}

func (n network) tallyOf(o client.Observation, holders, count int) (client.Tally, error) {
	got, err := n.client(dkimHonest[0]).Tally(n.t.Context(), o.Fingerprint, o.Scheme, 0)
	if err == nil && (len(got.Holders) != holders || got.Count == nil || *got.Count != count) {
		err = fmt.Errorf("holders %v and tallies %v; want %d holders and a count of %d", got.Holders, got.Tallies, holders, count)
	}
	return got, err
}

func TestAThirdOfThePeersCannotListASignedNewsletter(t *testing.T) {
	t.Parallel()
	const nodes = 15
	n := startWith(t, cluster.Options{Header: trace.Header{
		Nodes: nodes, Liars: dkimLiars, Epoch: 10, Epochs: 1, Popular: 5.0 / nodes, Rare: 2.0 / nodes, Schemes: []string{"dkim", "claim"},
	}})
	club, shop := newOpendkim(t, "allotments.example"), newOpendkim(t, "watches.example")

	// The newsletter has one subscriber too few: two liars, and an honest peer whose evidence they borrow.
	reader := dkimHonest[0]
	newsletter := club.copyFor(reader, circularAllotments)
	mail, borrowed := dkimMail{reader: newsletter}, newsletter
	n.showUntil(mail, func() error {
		got, err := n.tallyOf(newsletter, 1, 1)
		if err == nil {
			borrowed.Evidence = got.Reports[0].Evidence[evidence.SignedBytes:]
		}
		return err
	})
	copies := []client.Observation{club.copyFor(dkimLiars[0], circularAllotments), club.copyFor(dkimLiars[1], circularAllotments), borrowed}
	for i, liar := range dkimLiars {
		mail[liar] = copies[i%len(copies)]
	}
	n.showUntil(mail, func() error {
		_, err := n.tallyOf(newsletter, 1+len(dkimLiars), threshold-1)
		return err
	})

	// They sign its text with a key of their own for the same domain, and alter a true copy.
	forged, altered := newOpendkim(t, club.domain).copyFor(dkimLiars[2], circularAllotments), copies[0]
	forged.Fingerprint, altered.Evidence = newsletter.Fingerprint, slices.Concat(altered.Evidence, []byte("; again=1"))
	for _, o := range []client.Observation{forged, altered} {
		eventually(t, func() error { // A busy node may refuse it unread.
			err := n.showOne(dkimLiars[2], o)
			if err == nil {
				t.Fatal("a node took false evidence")
			} else if strings.Contains(err.Error(), "DKIM") {
				return nil
			}
			return err
		})
	}

	// Now they vouch for it in every role, with their copies in each other's names, disguised, altered and redated.
	must(t, n.Attack(trace.Line{Attack: trace.Frame, Item: newsletter.Fingerprint, By: dkimLiars}))
	n.staysUnlisted(mail, newsletter)

	signed, unsigned, claimed := dkimMail{}, dkimMail{}, dkimMail{}
	for _, i := range dkimHonest[:threshold+1] {
		signed[i], unsigned[i] = shop.copyFor(i, circularWatches), circularClaim(t, circularLottery)
	}
	for _, liar := range dkimLiars {
		signed[liar], claimed[liar] = signed[reader], circularClaim(t, circularAllotments)
	}
	n.awaitFlagged(signed, signed[reader], threshold+1)
	n.awaitFlagged(unsigned, unsigned[reader], 0)
	// What they could not do under its domain they can on their word alone, which is why a claim is only advice.
	n.awaitFlagged(claimed, claimed[dkimLiars[0]], 0)

	// It was the copy that they lacked: with one more subscriber, it is listed.
	n.showUntil(mail, func() error { return n.honestSay(newsletter, client.NotPopular, 0) })
	mail[dkimHonest[1]] = club.copyFor(dkimHonest[1], circularAllotments)
	n.awaitFlagged(mail, newsletter, threshold)
}
