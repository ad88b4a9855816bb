//go:build mail

package mail

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
)

// byTheGuide adds what the guide has postconf set, but for the milter's address and how long it is waited for.
func byTheGuide(t *testing.T, flags ...string) relayOptions {
	guide, err := os.ReadFile("../../docs/postfix.md")
	must(t, err)
	o := relayOptions{flags: flags, services: [][]string{{"-M", "pickup/unix=pickup unix n - n 1 1 pickup"}}}
	milter := regexp.MustCompile(`'(tallyfold = \{ )inet:[^,]*(.*), connect_timeout`).FindStringSubmatch(string(guide))
	o.settings = milter[1] + "$MILTER" + milter[2] + ", connect_timeout=$WAIT, command_timeout=$WAIT, content_timeout=$WAIT }\n"
	for _, found := range regexp.MustCompile(`'((?:\w*header_checks|\w*smtpd_milters) =[^']*)'`).FindAllStringSubmatch(string(guide), -1) {
		o.settings += found[1] + "\n"
	}
	for _, found := range regexp.MustCompile(`postconf (-[MP]) '([^']*)'`).FindAllStringSubmatch(string(guide), -1) {
		if found[2] != forALocalProxy {
			o.services = append(o.services, found[1:])
		}
	}
	return o
}

// forALocalProxy is the guide's line for a port at which strangers' mail comes from this machine, as it does in these tests.
const forALocalProxy = "smtp/inet/local_header_rewrite_clients ="

func behindALocalProxy(t *testing.T) relayOptions {
	o := byTheGuide(t)
	o.services = append(o.services, []string{"-P", forALocalProxy})
	return o
}

func TestTheGuidesSettingsLeaveABodyAsItWas(t *testing.T) {
	n, choir := start(t, "claim"), newOpendkim(t, "choir.example")
	n.senders(0, "add", choir.domain)
	r := n.relay(0, byTheGuide(t, "--resolver", serveKeys(t, choir)))
	r.await("reader", choir.sign(letter(choir.domain, 0, news)), "delivered [known;")

	// Every message that has passed a relay has our header. This one is forwarded as an attachment.
	body := "--b\n\n" + news + "--b\nContent-Type: message/rfc822\n\nX-Tallyfold: not_popular\nFrom: ada@club.example\n\nHello.\n--b--\n"
	forward := choir.sign("MIME-Version: 1.0\nContent-Type: multipart/mixed; boundary=b\n" + letter(choir.domain, 0, body))
	if reply := r.send("reader", forward); !strings.HasPrefix(reply, "250 ") {
		t.Fatal(reply)
	}
	header, arrived, _ := strings.Cut(r.collect(1)[0], "\n\n")
	if arrived != body {
		t.Errorf("the body was changed from %q to %q", strings.TrimPrefix(body, "--b\n\n"+news), strings.TrimPrefix(arrived, "--b\n\n"+news))
	}
	if got := ourHeader.FindString(header); !strings.Contains(got, "known;") {
		t.Errorf("a known sender's signed mail has %s", got)
	}
}

// With Postfix's own limits, a frozen milter would hold each message for minutes.
func TestEveryPostfixRecipeHasTimeLimits(t *testing.T) {
	help, err := run(t, "", "tallyfold", "milter", "--help")
	must(t, err)
	texts := map[string]string{"the help": help}
	for _, name := range []string{"README.md", "docs/postfix.md"} {
		text, err := os.ReadFile("../../" + name)
		must(t, err)
		if name != "README.md" || strings.Contains(string(text), "postconf") { // It may link to the recipe instead.
			texts[name] = string(text)
		}
	}
	for name, text := range texts {
		for _, line := range regexp.MustCompile(`= .*\{ inet:.*`).FindAllString(text, -1) {
			if !strings.Contains(line, "connect_timeout=5s, command_timeout=10s, content_timeout=30s") {
				t.Errorf("%s has: %s", name, line)
			}
		}
		if !strings.Contains(text, "/^X-Tallyfold:/ IGNORE") || !strings.Contains(text, "nested_header_checks =") {
			t.Errorf("by %s, a forged header passes while the milter is down", name)
		}
	}
}

// Only the heavy Exim can call them, and these tests have the light one. With it they show what the recipe does for signed and forged fields.
func TestTheGuideHasEximsRecipeGoWithRspamdsAndSpamAssassins(t *testing.T) {
	guide, err := os.ReadFile("../../docs/filters.md")
	must(t, err)
	if !strings.Contains(string(guide), "If Exim calls Rspamd or SpamAssassin, add this recipe") {
		t.Error("by the guide, Exim may call a filter, remove signed fields first, and deliver a forged header")
	}
}

// Rspamd, as a milter, puts a space after each colon. That breaks a signature whose header is not relaxed.
func TestBehindPostfixAndRspamdAKnownSenderIsKnownHoweverItFolds(t *testing.T) {
	t.Parallel()
	n, choir, port := start(t, "claim"), newOpendkim(t, "choir.example"), freeAddress(t)
	n.senders(0, "add", choir.domain)

	guide, err := os.ReadFile("../../docs/filters.md")
	must(t, err)
	milters, edits := "", []string(nil)
	if edit := regexp.MustCompile(`sed -i 's/\^(local MILTER_AHEAD.*)/(local .*)/' `).FindStringSubmatch(string(guide)); edit != nil {
		milters, edits = "$MILTER, ", edit[1:]
	}
	milters += "inet:" + rspamdBefore(t, port, strings.Replace(rspamdKeysSite, `worker "normal" {`, rspamdAsMilter, 1), edits...)
	r := n.relay(0, relayOptions{flags: []string{"--resolver", serveKeys(t, choir), "--scan", port}, settings: "smtpd_milters = " + milters + "\nmilter_default_action = accept"})
	for _, subject := range []string{"Subject: For you", "Subject:\n For you", "Subject:"} {
		r.await("reader", choir.signSimply(strings.Replace(letter(choir.domain, 0, pitch), "Subject:  For you", subject, 1)), "delivered [known;")
	}
}

func TestAKnownSenderThatSignsItsReturnPathIsKnown(t *testing.T) {
	t.Parallel()
	n, choir, port := start(t, "claim"), newOpendkim(t, "choir.example"), freeAddress(t)
	n.senders(0, "add", choir.domain)
	postfix := n.relay(0, byTheGuide(t, "--resolver", serveKeys(t, choir), "--scan", port))
	signed := choir.signSimply("Return-Path: <office@choir.example>\n" + letter(choir.domain, 0, news))
	postfix.await("reader", signed, "delivered [known;")
	eximBefore(t, port).await("reader", signed, "delivered [known;")
}

func TestBehindEximAKnownSenderMaySignTheFieldsThatEximRemoves(t *testing.T) {
	t.Parallel()
	n, choir, port := start(t, "claim"), newOpendkim(t, "choir.example"), freeAddress(t)
	n.senders(0, "add", choir.domain)
	startDaemon(t, "tallyfold", "milter", "--dir", n.nodeDir(0), "--listen", freeAddress(t), "--scan", port, "--resolver", serveKeys(t, choir))
	awaitListening(t, port)
	r := eximBefore(t, port)
	signed := choir.signSimply("Envelope-To: other@relay.example\nDelivery-Date: Wed, 6 Jan 2027 05:00:00 +0000\n" + letter(choir.domain, 0, news))
	r.await("reader", signed, "delivered [known;")
	if reply := r.send("reader", signed); !strings.HasPrefix(reply, "250 ") {
		t.Fatal(reply)
	}
	if got := r.collect(1)[0]; regexp.MustCompile(`(?im)^(Envelope-To|Delivery-Date):`).MatchString(got) {
		t.Errorf("the sender's fields were delivered:\n%s", got)
	}
}

// keepingBcc has the settings that 255bbc7b made, which sites may still have.
func keepingBcc(o relayOptions) relayOptions {
	o.settings += "smtp_header_checks = regexp:{ { /^(Resent-)?Bcc:/ IGNORE } }\nlmtp_header_checks = $smtp_header_checks\n"
	o.services = append(o.services, []string{"-P", "inbound/unix/message_drop_headers="})
	return o
}

func TestByTheGuideAKnownSenderMaySignItsBcc(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "M69", "a signed Bcc costs the signature", shownLogs) {
		return
	}
	n, choir := start(t, "claim"), newOpendkim(t, "choir.example")
	n.senders(0, "add", choir.domain)
	r := n.relay(0, byTheGuide(t, "--resolver", serveKeys(t, choir)))
	r.await("reader", choir.signSimply("Content-Length: 5\n"+letter(choir.domain, 0, news)), "delivered [known;")
	if got := r.fate("reader", choir.signSimply("Bcc: reader@relay.example\n"+letter(choir.domain, 0, news))); !strings.HasPrefix(got, "delivered [known;") {
		t.Errorf("a signed Bcc costs the signature: %s", got)
	}
}

func TestBehindPostfixAKnownSenderMaySignItsBcc(t *testing.T) {
	t.Parallel()
	n, choir := start(t, "claim"), newOpendkim(t, "choir.example")
	n.senders(0, "add", choir.domain)
	r := n.relay(0, keepingBcc(byTheGuide(t, "--resolver", serveKeys(t, choir))))
	r.await("reader", choir.signSimply(letter(choir.domain, 0, news)), "delivered [known;")
	for _, field := range []string{"Bcc: reader@relay.example", "Resent-Bcc: reader@relay.example", "Content-Length: 5"} {
		signed := choir.signSimply(field + "\n" + letter(choir.domain, 0, news))
		r.expect("reader", signed, `delivered \[known;`)
		if reply := r.send("reader", strings.Repeat(field+"\n", 1000)+signed); !strings.HasPrefix(reply, "250 ") {
			t.Fatal(reply)
		}
		if got := r.collect(1)[0]; strings.Contains(got, field) {
			t.Errorf("%q was delivered:\n%s", field, got)
		}
		r.expect("reader", strings.Repeat(field+"\n", 500)+letter(choir.domain, 0, news), `delivered \[not_popular;`)
	}
	// Postfix aborts if it is told to remove so many.
	r.expect("reader", strings.Repeat("Bcc:\n", 11_000)+letter(choir.domain, 0, news), `delivered \[not_popular;`)
}

func TestByTheGuideMailIsJudgedAndHasNoBccHoweverManyThereWere(t *testing.T) {
	t.Parallel()
	site := setUpAlone(t)
	r := site.host("mx", byTheGuide(t))
	message := strings.Repeat("Bcc: ada@a.example\nresent-bcc : ada@a.example\n", 6000) + letter("choir.example", 0, news)
	if got := r.stored(message); strings.Contains(got, "ada@") || !strings.Contains(ourHeader.FindString(got), "not_popular") {
		t.Errorf("it arrived as:\n%.2000s", got)
	}
	site.program.stop()
	if got := r.stored(message); strings.Contains(got, "ada@") {
		t.Errorf("while the milter is down, it arrived as:\n%.2000s", got)
	}
}

// Postfix's own sink stands for the next server, and files what it gets in the relay's mailbox.
func TestMailThatPostfixHandsOnHasNoBccHoweverManyThereWere(t *testing.T) {
	t.Parallel()
	n := start(t, "claim")
	for protocol, flags := range map[string][]string{"smtp": nil, "lmtp": {"-L"}} {
		o, next := keepingBcc(byTheGuide(t)), freeAddress(t)
		o.settings += "virtual_transport = onward:[" + strings.Replace(next, ":", "]:", 1) + "\n"
		o.services = append(o.services, []string{"-M", "onward/unix = onward unix - - n - - " + protocol})
		r := n.relay(0, o)
		startDaemon(t, "/usr/sbin/smtp-sink", append(flags, "-u", "nobody", "-d", r.dir+"/data/inbox/new/", next, "10")...)
		awaitListening(t, next)
		message := strings.Repeat("Bcc: ada@a.example\nresent-bcc : ada@a.example\n", 6000) + letter("choir.example", 0, news)
		r.expect("reader", message, "550 5.6.0 This message has too many Bcc")
		r.milter.stop()
		if reply := r.send("reader", message); !strings.HasPrefix(reply, "250 ") {
			t.Fatal(reply)
		}
		var got []byte
		eventually(t, func() error { // The sink writes in place.
			if arrived, _ := filepath.Glob(r.dir + "/data/inbox/new/*"); len(arrived) > 0 {
				got, _ = os.ReadFile(arrived[0])
			}
			if !strings.Contains(string(got), news) {
				return fmt.Errorf("by %s, %d bytes have come", protocol, len(got))
			}
			return nil
		})
		if left := strings.Count(string(got), "ada@a.example"); left > 0 {
			t.Errorf("by %s, %d are left", protocol, left)
		}
	}
}

// spamass-milter puts a space after each field's colon, and leaves a sender's X-Spam-Tallyfold where it is.
func TestSpamAssassinScoresTheHeaderOfAMilterAheadOfIt(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../../docs/filters.md")
	must(t, err)
	checks := regexp.MustCompile(`"(common_header_checks =.*)"`).FindSubmatch(guide)
	if checks == nil {
		t.Fatal("the guide has no header_checks for SpamAssassin")
	}
	n, choir, port := start(t, "claim"), newOpendkim(t, "choir.example"), freeAddress(t)
	n.senders(0, "add", choir.domain)
	o := byTheGuide(t, "--resolver", serveKeys(t, choir), "--scan", port)
	o.settings += string(checks[1])
	r := n.relay(0, o)
	scan, spam := spamAssassinBefore(t, port, "tallyfold_milter_ahead 1\n"), letter(choir.domain, 0, news)
	for message, want := range map[string]float64{spam: 3, choir.signSimply("Comments:tight\n" + spam): 0} {
		eventually(t, func() error {
			for i := range threshold {
				n.claim(i, keysOf(t, spam, ""))
			}
			if reply := r.send("reader", "X-Spam-Tallyfold: forged\n"+message); !strings.HasPrefix(reply, "250 ") {
				return errors.New(reply)
			}
			delivered := r.collect(1)[0]
			answer, score := scan(strings.Replace(delivered, "Comments:", "Comments: ", 1))
			if score != want || strings.HasPrefix(answer, "known") != (want == 0) || strings.Contains(delivered, "forged") {
				return fmt.Errorf("the answer %q scores %v, want %v, for:\n%s", answer, score, want, delivered)
			}
			return nil
		})
	}
}
