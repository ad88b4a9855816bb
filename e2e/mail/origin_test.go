//go:build mail

package mail

// This file tests what reports make of signed and personalised spam, and of other mail from where spam came.

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

func TestReportsStopSignedAndPersonalisedSpamAndRefuseNoOriginal(t *testing.T) {
	t.Parallel()
	n, port := start(t, "claim"), freeAddress(t)
	watches, throwaway := newOpendkim(t, "watches.example"), newOpendkim(t, "throwaway.example")
	resolver := []string{"--resolver", serveKeys(t, watches, throwaway)}
	r := n.relay(4, relayOptions{flags: append(resolver, "--claim-action", "reject", "--scan", port)})
	const markedOnly = `delivered [spam; score=4; scheme=claim; epoch=`

	signed := watches.sign(letter(watches.domain, 4, pitch))
	n.denounce([]int{0, 1, 2, 3}, signed, resolver...)
	r.await("reader", signed, "550 ")
	r.await("reader", throwaway.sign(letter(throwaway.domain, 4, pitch)), markedOnly)
	n.senders(4, "add", watches.domain)
	r.expect("reader", signed, `delivered \[known;`)

	// Each copy has its own link. So has a phishing copy, whose original must not be refused.
	linking := func(token string) string { return letter("bank.example", 4, news+"https://short.example/"+token+"\n") }
	for i := range threshold {
		n.denounce([]int{i}, linking(fmt.Sprint("k", i)))
	}
	r.await("reader", linking("k9"), markedOnly)
	rspamd := rspamdBefore(t, port, rspamdKeysSite)
	awaitOutput(t, "TALLYFOLD_SPAM (4.00)", linking("k8"), "rspamc", "--connect", rspamd, "--timeout", "60")
}

// seedOrigins gives node i a mailbox with a letter from an address.
func (n network) seedOrigins(i int, address string) {
	n.t.Helper()
	mail := fmt.Sprintf("Received: from a (a [%s]) by mx.example with ESMTP; %s\nX-Mailer: Old\n\nHello.\n", address, time.Now().Format(time.RFC1123Z))
	n.senders(i, "seed", putFile(n.t, n.t.TempDir(), "letter", mail))
}

func TestMailFromTheNetworkOrTheMailerOfJunkedSpamGetsAHint(t *testing.T) {
	t.Parallel()
	n := start(t, "stamp")
	from := func(r *relay, address string, more ...string) *relay {
		r.poseAs = append([]string{"--xclient-addr", address}, more...)
		return r
	}
	note := func(fields, words string) string { return fields + "From: a@" + words + ".example\n\n" + words + "\n" } // It has no other key.
	var relays []*relay
	var port string
	for i := range threshold + 1 {
		port = freeAddress(t)
		relays = append(relays, n.relay(i, relayOptions{settings: anyClientMayPose, flags: []string{"--scan", port, "--source", ownSource}}))
		if i == threshold {
			break
		}
		n.seedOrigins(i, "192.0.2.1")
		from(relays[i], fmt.Sprint("198.51.100.", 10+i)).send("reader", note("X-Mailer: Blaster\n", fmt.Sprint("offer", i)))
		saved := relays[i].collect(1)[0]
		if i == 0 {
			dovecotBefore(t, port)(saved, "Junk")
			relays[0].awaitSpamReports(1)
		} else {
			awaitOutput(t, "taken; keys=2", saved, "tallyfold", "report", "--spam", "--scan", port)
		}
	}
	r, hinted, plain := relays[threshold], "delivered [related; score=1;", `delivered \[uncounted; reason=empty`
	n.seedOrigins(threshold, "192.0.2.1")
	must(t, n.Kill(threshold))
	must(t, n.Restart(threshold))
	from(r, "198.51.100.200").await("reader", note("", "hello"), hinted)
	from(r, "203.0.113.9").await("reader", note("X-Mailer: Blaster\n", "hello"), hinted)
	from(r, "203.0.113.9").expect("reader", note("", "hello"), plain)
	rspamd := rspamdBefore(t, port, rspamdKeysSite)
	awaitOutput(t, "TALLYFOLD_"+strings.ToUpper(client.Related), note("", "hello"), "rspamc", "--connect", rspamd, "--timeout", "60", "--ip", "198.51.100.201")

	// An answer from that network vouches for it, but only if one of the relay's users has written first.
	answer := note("In-Reply-To: <1@relay4.example>\n", "thanks")
	from(r, "198.51.100.200").fate("reader", answer)
	r.await("reader", note("", "hello"), hinted)
	from(r, "203.0.113.9", "--xclient-login", "ada").expect("reader", note("Message-ID: <1@relay4.example>\n", "question"), `delivered \[\]`)
	eventually(t, func() error {
		from(r, "198.51.100.200").fate("reader", answer)
		if got := r.fate("reader", note("", "hello")); !strings.HasPrefix(got, "delivered [uncounted") {
			return fmt.Errorf("after a true answer: %s", got)
		}
		return nil
	})
}
