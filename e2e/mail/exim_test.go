//go:build mail

package mail

import (
	"encoding/base64"
	"net/smtp"
	"slices"
	"strings"
	"testing"
)

// eximBefore starts Exim with the files in contrib/exim, asking that scan port.
func eximBefore(t *testing.T, scanPort string, oldNew ...string) *relay {
	r, exim := &relay{t: t, domain: "relay.example", smtp: freeAddress(t), dir: openDir(t)}, unpackExim(t)
	r.makeDir("data", 65534)
	installContrib(t, "exim/*", r.dir, contribScanPort, scanPort)
	config := putFile(t, r.dir, "exim.conf", strings.NewReplacer(append(oldNew, "$DIR", r.dir, "$EXIM", exim)...).Replace(eximSite))
	// Exim wants the user that its package would have made.
	users := putFile(t, r.dir, "passwd", "root:x:0:0::/:/bin/false\nDebian-exim:x:65534:65534::/:/bin/false\n")
	groups := putFile(t, r.dir, "group", "Debian-exim:x:65534:\n")
	startDaemon(t, "env", "LD_PRELOAD=libnss_wrapper.so", "NSS_WRAPPER_PASSWD="+users, "NSS_WRAPPER_GROUP="+groups,
		exim, "-C", config, "-bdf", "-q5s", "-oX", strings.Replace(r.smtp, ":", ".", 1))
	awaitListening(t, r.smtp)
	return r
}

func TestBehindEximAStrangersTextIsNotTakenForAKnownSenders(t *testing.T) {
	n, bank, port := start(t, "claim"), newOpendkim(t, "bank.example"), freeAddress(t)
	startDaemon(t, "tallyfold", "milter", "--dir", n.nodeDir(0), "--listen", freeAddress(t), "--scan", port, "--resolver", serveKeys(t, bank))
	awaitListening(t, port)
	n.senders(0, "add", bank.domain)
	r := eximBefore(t, port)
	genuine := bank.sign(letter(bank.domain, 0, news))
	r.await("reader", genuine, "delivered [known;")

	// Exim cuts the header short in the middle of a line. So the scanner gets no blank line after it, and takes
	// the stranger's text for one more field. A reader sees only that text: the signed body is in a comment.
	header, body, _ := strings.Cut(genuine, "\n\n")
	padding := strings.Repeat("X-Pad: "+strings.Repeat("a", 892)+"\n", 80)
	forged := header + "\n" + padding + "Content-Type: text/html\n\n" +
		"Urgent: your account is locked. Sign in at <a href=\"https://thief.example/\">our site</a>. <!--\n\n" + body
	if got := r.fate("reader", forged); strings.Contains(got, "known") || strings.Contains(got, "signer=") {
		t.Errorf("a message whose body the bank never signed is %s", got)
	}
	if reply := r.send("reader", header+"\n\n"+strings.ReplaceAll(body, " ", "\x00")); !strings.HasPrefix(reply, "250 ") {
		t.Fatal(reply)
	}
	if got := ourHeader.FindString(r.collect(1)[0]); strings.Contains(got, "unavailable") || strings.Contains(got, "signer=") {
		t.Errorf("a message with NULs for the bank's spaces has %s", got)
	}
}

func TestBehindEximALongHeaderLeavesTheKeysAsTheyWere(t *testing.T) {
	t.Parallel()
	n, port := start(t, "claim"), freeAddress(t)
	startDaemon(t, "tallyfold", "milter", "--dir", n.nodeDir(0), "--listen", freeAddress(t), "--scan", port)
	awaitListening(t, port)
	r := eximBefore(t, port)
	spam := "Content-Type: text/html;\n charset=utf-8\nContent-Transfer-Encoding: base64\n" +
		letter("watches.example", 0, base64.StdEncoding.EncodeToString([]byte(pitch))+"\n")
	padding := strings.Repeat("X-Pad: "+strings.Repeat("a", 892)+"\n", 80)
	r.expect("reader", padding+spam, `delivered \[not_popular;.*fingerprint=`+keysOf(t, spam, "")[0])
}

// The scan port takes only 64 KiB of a request's header.
func TestBehindEximMailWithALongEnvelopeIsCounted(t *testing.T) {
	t.Parallel()
	n, port := start(t, "claim"), freeAddress(t)
	startDaemon(t, "tallyfold", "milter", "--dir", n.nodeDir(0), "--listen", freeAddress(t), "--scan", port)
	awaitListening(t, port)
	n.allow(0, "recipient abuse@*\n")
	r, spam := eximBefore(t, port), letter("watches.example", 0, pitch)
	r.await("abuse", spam, "delivered [allowed; reason=recipient")
	// Exim delivers once to an address that is named many times.
	to := slices.Repeat([]string{"reader+" + strings.Repeat("a", 180) + "@" + r.domain}, 400)
	must(t, smtp.SendMail(r.smtp, nil, "office@watches.example", to, []byte(spam)))
	if got := ourHeader.FindString(r.collect(1)[0]); !strings.Contains(got, "fingerprint=") || strings.Contains(got, "allowed") {
		t.Error(got)
	}
}

func TestBehindEximMailThatItAltersKeepsItsAuthor(t *testing.T) {
	t.Parallel()
	n, port, plain := start(t, "claim"), freeAddress(t), letter("school.example", 0, news)
	n.startScanPort(port, []string{"--scan", port})
	n.allow(0, "spoofable-sender *@school.example\n")
	r := eximBefore(t, port)
	r.await("reader", plain, "delivered [allowed;")
	r.expect("reader", plain+"\x00\n", `delivered \[allowed;`)
	r.expect("reader", strings.Replace(plain, "\n\n", strings.Repeat("\nX-Pad: "+strings.Repeat("a", 892), 80)+"\n\n", 1), `delivered \[allowed;`)
}
