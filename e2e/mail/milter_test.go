//go:build mail

package mail

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

const (
	pitch = "Our warehouse must be empty by Friday, so every watch in it is\nyours for a tenth of its price, with free delivery to your door.\n"
	news  = "The choir meets on Thursday as usual, and the tenors are asked to\ncome half an hour early to go through the second movement.\n"

	rejected = `550 5\.7\.1 .*Tallyfold `
	deferred = `451 4\.7\.1 .*Tallyfold `
)

var customers = []string{"Ada", "Bram", "Chloé", "Dev", "Eun-ji", "Farid", "Greta"}

// marked is the fate of a message that arrives with one header, and captures its fingerprint.
func marked(status, scheme string) string {
	return `delivered \[` + status + `;( score=\S+)?( reason=\S+)? scheme=` + scheme + `;( \w+=\S+;)* fingerprint=([0-9a-f]+)\]$`
}

// letter is a message from a domain to the user "reader" of node i's relay.
func letter(domain string, i int, body string) string {
	return fmt.Sprintf("From: Office <office@%s>\nTo: reader@relay%d.example\nSubject:  For you\nDate: Mon, 4 Jan 2027 21:00:00 +0000\n\n%s", domain, i, body)
}

// personalised is a copy of the pitch with its own greeting, link, address and encoding.
func personalised(i int) string {
	body := fmt.Sprintf("Dear %s,\n\n%s\nhttps://watches.example/c/%x?u=%[4]d\nSent to reader@relay%[4]d.example\n", customers[i], pitch, 977*(i+1), i)
	if i%2 == 1 {
		return "Content-Transfer-Encoding: base64\n" + letter("watches.example", i, base64.StdEncoding.EncodeToString([]byte(body))+"\n")
	}
	return letter("watches.example", i, body)
}

func (n network) relays(count int, flags ...string) (relays []*relay) {
	for i := range count {
		relays = append(relays, n.relay(i, relayOptions{flags: flags}))
	}
	return relays
}

// campaign mails the first relays, just enough to be listed, and waits until every node lists all the keys
// that the copies share. They are aligned if a signer is given.
func (n network) campaign(relays []*relay, scheme, signer string, copyFor func(i int) string) {
	n.t.Helper()
	var shared []string
	for i, r := range relays[:threshold] {
		keys := keysOf(n.t, copyFor(i), signer)
		if i == 0 {
			shared = keys
		}
		if i == threshold-1 {
			r.fate("reader", copyFor(i)) // This copy may be listed before it is answered.
		} else if got := r.expect("reader", copyFor(i), marked(client.NotPopular, scheme)); got != keys[0] {
			n.t.Fatalf("copy %d has the fingerprint %s in its header, and the keys %s", i, got, keys)
		}
		shared = slices.DeleteFunc(shared, func(key string) bool { return !slices.Contains(keys, key) })
	}
	if len(shared) == 0 {
		n.t.Fatal("the copies share no key")
	}
	for i := range peers {
		for _, key := range shared {
			n.awaitStatus(i, scheme, key, client.Popular)
		}
	}
}

func TestAClaimedCampaignIsRefusedOnlyWhereTheOperatorChooses(t *testing.T) {
	t.Parallel()
	n := start(t, "claim")
	relays := n.relays(threshold+1, "--action", "reject")
	deferring := n.relay(5, relayOptions{flags: []string{"--claim-action", "defer"}})
	rejecting := n.relay(6, relayOptions{flags: []string{"--claim-action", "reject"}})
	for i, r := range relays {
		r.expect("reader", letter("phone.example", i, "Sent from my phone\n"), `delivered \[uncounted; reason=empty\]`)
	}
	n.campaign(relays, "claim", "", personalised)

	rejecting.expect("reader", personalised(6), marked(client.Popular, "claim"))
	rejecting.expect("reader", letter("choir.example", 6, news), marked(client.NotPopular, "claim"))
	listed, err := n.client(0).AllPopular(t.Context())
	var campaigns []string
	for i := range peers {
		campaigns = append(campaigns, keysOfKind(t, personalised(i), "", "", "passage")...)
	}
	if err != nil || slices.ContainsFunc(listed.Items, func(e client.Entry) bool { return !slices.Contains(campaigns, e.Fingerprint) }) {
		t.Errorf("the list is %+v, %v; want the campaign alone", listed, err)
	}

	fingerprint := n.listAsSpam("claim", personalised(0))
	rejecting.expect("reader", personalised(6), rejected+"claim "+fingerprint)
	deferring.expect("reader", personalised(5), deferred+"claim "+fingerprint)
	relays[4].expect("reader", personalised(4), marked(client.Spam, "claim"))
	n.allow(6, "fingerprint "+fingerprint)
	rejecting.await("reader", personalised(6), "delivered [allowed; reason=fingerprint")
}

func TestAStampedCampaignIsRejectedAndItsUnsignedCloneFramesNobody(t *testing.T) {
	t.Parallel()
	n := start(t, "stamp")
	choir, watches := newOpendkim(t, "choir.example"), newOpendkim(t, "watches.example")
	flags := []string{"--action", "reject", "--resolver", serveKeys(t, choir, watches)}
	gateways := n.relays(threshold+1, slices.Concat(flags, []string{"--source", ownSource})...)
	fresh, keyless := gateways[threshold], n.relay(5, relayOptions{flags: flags})

	// Somebody sends the newsletter's text to every gateway.
	n.campaign(gateways, "stamp", "", func(i int) string { return letter(choir.domain, i, news) })
	fresh.expect("reader", choir.sign(letter(choir.domain, 4, news)), marked(client.NotPopular, "stamp"))

	signedCopy := func(i int) string { return watches.sign(letter(watches.domain, i, pitch)) }
	n.campaign(gateways, "stamp", watches.domain, signedCopy)
	fresh.expect("reader", signedCopy(4), marked(client.Related, "stamp"))
	keyless.expect("reader", signedCopy(5), marked(client.Related, "stamp"))

	// This one links to its signer, so it could be a newsletter that was cloned.
	linkedCopy := func(i int) string { return watches.sign(personalised(i)) }
	n.campaign(gateways, "stamp", watches.domain, linkedCopy)
	fresh.expect("reader", linkedCopy(4), marked(client.Related, "stamp"))

	// And then to their traps.
	clone := n.listAsSpam("stamp", letter(choir.domain, 0, news))
	fresh.expect("reader", letter(choir.domain, 4, news), rejected+"stamp "+clone)
	keyless.expect("reader", letter(choir.domain, 5, news), rejected+"stamp "+clone)
	fresh.expect("reader", choir.sign(letter(choir.domain, 4, news)), marked(client.Suspect, "stamp"))
}

func TestAKnownSenderIsNeverMarked(t *testing.T) {
	t.Parallel()
	n := start(t, "claim")
	choir, lost := newOpendkim(t, "choir.example"), newOpendkim(t, "lost.example")
	relays := n.relays(threshold+1, "--claim-action", "reject", "--resolver", serveKeys(t, choir))
	fresh := relays[threshold]
	signedCopy := func(i int) string { return choir.sign(letter(choir.domain, i, news)) }
	n.campaign(relays, "claim", choir.domain, signedCopy)
	n.campaign(relays, "claim", "", func(i int) string { return letter(choir.domain, i, news) })
	fresh.expect("reader", signedCopy(4), marked(client.Related, "claim"))

	n.listAsSpam("claim", letter(choir.domain, 0, news))
	n.seed(threshold, choir.domain)
	must(t, n.Kill(threshold))
	must(t, n.Restart(threshold))
	fresh.await("reader", signedCopy(4), "delivered [known;")
	fresh.await("reader", letter(choir.domain, 4, news), "550 ") // From the same address, but unsigned.
	fresh.expect("reader", strings.Replace(signedCopy(4), "For you", "Forged", 1), rejected)
	fresh.expect("reader", lost.sign(letter(lost.domain, 4, news)), marked(client.Suspect, "claim")) // The DNS fails for its key.

	n.senders(threshold, "forget", choir.domain)
	fresh.expect("reader", signedCopy(4), marked(client.Suspect, "claim"))
	for entry, kind := range map[string]string{"sender *@choir.example": "sender", "recipient reader@*": "recipient", "client 127.0.0.0/8": "client"} {
		n.allow(threshold, entry)
		fresh.await("reader", signedCopy(4), "delivered [allowed; reason="+kind)
	}
}

func TestAListingIsRememberedAcrossACrash(t *testing.T) {
	withEitherWindow(t, 10, testMemoryAcrossACrash)
}

func testMemoryAcrossACrash(t *testing.T, short trace.Header) {
	t.Parallel()
	n := startWith(t, cluster.Options{Header: short})
	r := n.relay(6, relayOptions{flags: []string{"--claim-action", "reject"}})
	key := keysOf(t, personalised(6), "")[0]
	for i := range threshold {
		n.claim(i, []string{key})
	}
	n.awaitStatus(6, "claim", key, client.Popular)
	junk := "Subject: Singing lessons\n\n" + news
	n.awaitStatus(6, "claim", n.listAsSpam("claim", junk), client.NotPopular)
	n.awaitStatus(6, "claim", key, client.NotPopular)
	must(t, n.Kill(6))
	must(t, n.Restart(6))
	if short.Window > 0 { // A copy may have it listed again, so none is sent before the node can tell.
		awaitOutput(t, "but remembered: it was listed", "", "tallyfold", "check", "--dir", n.nodeDir(6), key)
	}
	r.await("reader", personalised(6), "delivered [remembered; score=2; scheme=claim; age_s=")
	r.await("reader", junk, "delivered [spam; score=4; scheme=claim; age_s=")
	if short.Window == 0 {
		awaitOutput(t, "but remembered: it was listed", "", "tallyfold", "check", "--dir", n.nodeDir(6), key)
	}
}

func TestTheMilterOnAUnixSocketOutlivesSIGHUPAndACrash(t *testing.T) {
	t.Parallel()
	r := start(t, "claim").relay(0, relayOptions{unix: true})
	for _, upset := range []func(){
		func() { must(t, r.milter.signal(syscall.SIGHUP)) },
		func() { r.milter.stop(); r.startMilter() },
	} {
		upset()
		r.expect("reader", letter("choir.example", 0, news), marked(client.NotPopular, "claim"))
	}
}
