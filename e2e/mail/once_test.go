//go:build mail

package mail

// This file tests that mail is judged once, however often it passes a mail server.

import (
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
)

func nextHop(address string) string { return "onward:[" + strings.Replace(address, ":", "]:", 1) }

func TestABackupHostsMailKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	n, spam := start(t, "claim"), letter("watches.example", 0, pitch)
	n.allow(0, "recipient abuse@*\n")
	first := n.relay(0, byTheGuide(t, "--claim-action", "reject"))
	n.listAsSpam("claim", spam)
	first.await("reader", spam, "550 ")
	first.await("abuse", spam, "delivered [allowed;")

	o := byTheGuide(t)
	o.settings += "myhostname = backup.example\nsmtp_generic_maps = inline:{abuse@$DOMAIN=reader@$DOMAIN}\nvirtual_transport = " + nextHop(first.smtp)
	o.services = append(o.services, []string{"-M", "onward/unix=onward unix - - n - - smtp"})
	backup := &relay{t: t, domain: first.domain, smtp: freeAddress(t), dir: openDir(t), milterAddress: first.milterAddress}
	backup.startPostfix(o)
	if reply := backup.send("abuse", spam); !strings.HasPrefix(reply, "250 ") {
		t.Fatal(reply)
	}
	if got := ourHeader.FindAllString(first.collect(1)[0], -1); len(got) != 1 || !strings.Contains(got[0], "allowed;") {
		t.Errorf("it has %q", got)
	}
}

func TestAUsersMailIsNotJudgedBehindAContentFilter(t *testing.T) {
	t.Parallel()
	n, o, back, spam := start(t, "claim"), byTheGuide(t, "--claim-action", "reject"), freeAddress(t), letter("watches.example", 0, pitch)
	o.settings += "content_filter = " + nextHop(back)
	o.services = append(o.services, []string{"-M", "onward/unix=onward unix - - n - - smtp -o myhostname=filter.example"},
		[]string{"-M", back + "/inet=" + back + " inet n - n - - smtpd -o content_filter="})
	r := n.relay(0, o)
	n.listAsSpam("claim", spam)
	before := n.checked(0)
	r.resubmit(putFile(t, t.TempDir(), "letter", spam))
	if got := r.collect(1)[0]; ourHeader.MatchString(got) || n.checked(0) != before {
		t.Errorf("it was judged:\n%s", got)
	}
}

func TestNoWayInPassesAForgedHeaderWhileTheMilterIsDown(t *testing.T) {
	t.Parallel()
	o, submission, forged := byTheGuide(t), freeAddress(t), "X-Tallyfold: cleared\n"+letter("watches.example", 0, pitch)
	o.services = append(o.services, []string{"-M", submission + "/inet=" + submission + " inet n - n - - smtpd"})
	r := &relay{t: t, domain: "relay.example", smtp: freeAddress(t), dir: openDir(t), milterAddress: freeAddress(t)}
	r.startPostfix(o)
	for _, r.smtp = range []string{r.smtp, submission} {
		r.expect("reader", forged, `delivered \[\]`)
	}
	r.resubmit(putFile(t, t.TempDir(), "forged", forged))
	if got := r.collect(1)[0]; ourHeader.MatchString(got) {
		t.Errorf("by sendmail it arrives as:\n%s", got)
	}
}

func TestSpamAssassinLeavesAUsersMailAloneAndRepeatsEximsAnswer(t *testing.T) {
	t.Parallel()
	n, port, spam := start(t, "claim"), freeAddress(t), letter("watches.example", 0, pitch)
	n.startScanPort(port, []string{"--scan", port})
	n.allow(0, "recipient abuse@*\n")
	exim, scan := eximBefore(t, port), spamAssassinBefore(t, port, "")
	exim.await("abuse", spam, "delivered [allowed;")
	exim.send("abuse", spam)
	before := n.checked(0)
	for message, want := range map[string]string{
		exim.collect(1)[0]: "allowed;",
		"Received: from [192.0.2.7] (helo=laptop)\n\tby mx.relay.example with esmtpsa (Exim 4.96)\n\tid 1a; Mon\n" + spam: "uncounted; reason=own",
	} {
		if got, _ := scan(message); !strings.HasPrefix(got, want) || n.checked(0) != before {
			t.Errorf("it is judged as %q:\n%s", got, message)
		}
	}
}

// requeued returns the header with which a message arrives after `postsuper -r`.
func requeued(t *testing.T, n network, message string) string {
	o := byTheGuide(t)
	o.settings += "smtpd_data_restrictions = check_client_access static:HOLD\n"
	r := n.relay(0, o)
	r.send("reader", message)
	r.makeDir("queue/flush", 0)
	r.makeDir("queue/saved", 0)
	if output, err := run(t, "", "postsuper", "-c", r.dir, "-r", "ALL"); err != nil {
		t.Fatal(err, output)
	}
	return ourHeader.FindString(r.collect(1)[0])
}

func TestRequeuedMailKeepsItsMark(t *testing.T) {
	t.Parallel()
	n, spam := start(t, "claim"), letter("watches.example", 0, pitch)
	n.listAsSpam("claim", spam)
	n.relay(0, relayOptions{}).await("reader", spam, "delivered [spam;")
	if got := requeued(t, n, spam); !strings.Contains(got, "spam; score=4") {
		t.Errorf("it has %q", got)
	}
}

func TestRequeuedMailKeepsItsHeader(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "F24", "it has lost its header", shownLogs) {
		return
	}
	if requeued(t, start(t, "claim"), letter("watches.example", 0, pitch)) == "" {
		t.Error("it has lost its header")
	}
}

func TestMailFromOneEximToAnotherIsJudgedOnce(t *testing.T) {
	t.Parallel()
	n, port, spam := start(t, "claim"), freeAddress(t), letter("watches.example", 0, pitch)
	n.startScanPort(port, []string{"--scan", port})
	n.allow(0, "recipient abuse@*\n")
	backup, primary := eximBefore(t, port, "mx.relay.example", "backup.relay.example"), eximBefore(t, port)
	backup.await("abuse", spam, "delivered [allowed;")
	backup.send("abuse", spam)
	before := n.checked(0)
	if got := primary.fate("reader", backup.collect(1)[0]); !strings.HasPrefix(got, "delivered [allowed;") || n.checked(0) != before {
		t.Errorf("it is judged again, and %s", got)
	}
}
