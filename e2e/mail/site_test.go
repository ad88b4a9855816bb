//go:build mail

package mail

// This file tests sites whose network or Postfix differs from the guide's.

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const (
	anyClientMayPose = "smtpd_authorized_xclient_hosts = static:all\n"
	containers       = "172.18.0.0/16"
	gateway          = "172.18.0.1"
)

func hopBy(server string) string {
	return "Received: from app.sender.example (app.sender.example [198.51.100.20])\n\tby " + server + " (Postfix) with ESMTPSA id 4F2A91C0DE; Sat, 9 Jan 2027 10:00:00 +0000\n"
}

func TestMailThroughAGatewayInAllowFromIsJudged(t *testing.T) {
	t.Parallel()
	n, port, spam := start(t, "claim"), freeAddress(t), letter("watches.example", 0, pitch)
	o := byTheGuide(t, "--allow-from", containers, "--claim-action", "reject", "--scan", port)
	o.settings += anyClientMayPose
	r := n.relay(0, o)
	n.listAsSpam("claim", spam)
	r.await("reader", spam, "550 ")
	r.poseAs = []string{"--xclient-addr", gateway}
	for _, server := range []string{"out.sender.example", "mx." + r.domain} {
		r.expect("reader", hopBy(server)+spam, "550 ")
	}

	// Exim has no XCLIENT, so its recipe is made to name the gateway.
	exim := eximBefore(t, port)
	recipe := filepath.Join(exim.dir, "tallyfold-acl.conf")
	text, err := os.ReadFile(recipe)
	must(t, err)
	must(t, os.WriteFile(recipe, []byte(strings.ReplaceAll(string(text), "$sender_host_address", gateway)), 0o644))
	exim.expect("reader", hopBy("out.sender.example")+spam, `delivered \[spam;`)
}

func TestARestartedMilterStillKnowsABackupHost(t *testing.T) {
	t.Parallel()
	n, metrics, spam := start(t, "claim"), freeAddress(t), letter("watches.example", 0, pitch)
	o := byTheGuide(t, "--claim-action", "reject", "--metrics", metrics)
	o.settings += anyClientMayPose
	first := n.relay(0, o)
	o.settings += "myhostname = backup.example\n"
	backup := &relay{t: t, domain: first.domain, smtp: freeAddress(t), dir: openDir(t), milterAddress: first.milterAddress}
	backup.startPostfix(o)
	backup.send("reader", spam)
	_, accepted, _ := strings.Cut(backup.collect(1)[0], "\nReceived:")
	n.listAsSpam("claim", spam)
	first.await("reader", spam, "550 ")

	first.milter.stop()
	first.startMilter()
	first.poseAs = []string{"--xclient-addr", "192.0.2.2", "--xclient-name", "backup.example"}
	first.expect("reader", "Received:"+accepted, `delivered \[\]`)
	awaitOutput(t, `tallyfold_milter_skipped_total{reason="passed"} 1`+"\n", "", "curl", "--silent", "--noproxy", "*", metrics+"/metrics")
	eventually(t, func() error {
		if got := strings.Count(first.milter.output(), "reason=passed client=192.0.2.2"); got != 1 {
			return fmt.Errorf("the log has it %d times", got)
		}
		return nil
	})
}

func TestASitesOwnMacrosAndMailNameChangeNothing(t *testing.T) {
	t.Parallel()
	n, spam := start(t, "claim"), letter("watches.example", 0, pitch)
	n.listAsSpam("claim", spam)
	for _, settings := range []string{
		"milter_mail_macros = i {mail_addr} {client_addr}\nmilter_connect_macros = _\nmilter_end_of_data_macros =\n",
		`milter_mail_macros = "i {mail_addr} {auth_authen}"` + "\n" + `milter_connect_macros = "j {daemon_name} v"` + "\n",
		"milter_mail_macros =\nmilter_connect_macros =\nmilter_rcpt_macros =\nmilter_data_macros =\nmilter_end_of_header_macros =\nmilter_end_of_data_macros =\n",
		"mail_name = Our Mail (Debian)\n",
	} {
		o, back := byTheGuide(t, "--claim-action", "reject"), freeAddress(t)
		o.settings += anyClientMayPose + settings
		o.services = append(o.services, []string{"-M", back + "/inet=" + back + " inet n - n - - smtpd -o milter_macro_daemon_name=ACCEPTED"})
		r := n.relay(0, o)
		r.await("reader", spam, "550 ")
		r.expect("reader", hopBy("mx."+r.domain)+spam, "550 ") // Loopback is not believed at this port.
		r.poseAs = []string{"--xclient-addr", "203.0.113.9", "--xclient-login", "ada"}
		r.expect("reader", spam, `delivered \[\]`)

		r.resubmit(putFile(t, t.TempDir(), "letter", spam))
		own := r.collect(1)[0]
		if got, _ := run(t, own, "tallyfold", "report", "--spam", "--dir", n.nodeDir(0)); !strings.HasSuffix(got, "uncounted\n") {
			t.Errorf("with %sa local user's letter is %s", settings, got)
		}

		r.smtp, r.poseAs = back, []string{"--xclient-addr", "203.0.113.10"}
		r.expect("reader", spam, `delivered \[\]`)
	}
}

func TestSpamAssassinLeavesAUsersMailAloneWhateverPostfixIsCalled(t *testing.T) {
	t.Parallel()
	scan := spamAssassinBefore(t, freeAddress(t), "")
	for _, hop := range []string{
		"by mx.relay.example (Our Mail (Debian), from userid 1000)",
		"from laptop (unknown [192.0.2.7])\n\tby mx.relay.example (Our Mail (Debian)) with ESMTPSA",
	} {
		if got, _ := scan("Received: " + hop + "\n\tid 1A; Mon\n" + letter("relay.example", 0, news)); got != "uncounted; reason=own" {
			t.Errorf("below %q it is %q", hop, got)
		}
	}
}

func TestEximMakesItselfKnownByAUsersMail(t *testing.T) {
	t.Parallel()
	n, port := start(t, "claim"), freeAddress(t)
	milter := startDaemon(t, "tallyfold", "milter", "--dir", n.nodeDir(0), "--listen", freeAddress(t), "--scan", port)
	awaitListening(t, port)
	const anyLogin = "begin authenticators\nplain:\n  driver = plaintext\n  public_name = PLAIN\n  server_prompts = :\n  server_condition = yes\nbegin routers"
	r := eximBefore(t, port, "begin routers", anyLogin)
	r.poseAs = []string{"--auth", "PLAIN", "--auth-user", "ada", "--auth-password", "any"}
	r.expect("reader", letter("relay.example", 0, news), `delivered \[\]`)
	eventually(t, func() error {
		if log := milter.output(); !strings.Contains(log, "name=mx.relay.example") || !strings.Contains(log, "reason=own") {
			return fmt.Errorf("the milter has logged:\n%s", log)
		}
		return nil
	})
}

func TestAHostInAllowFromMayCallTheMiltersPortsByName(t *testing.T) {
	t.Parallel()
	n, port, metrics := start(t, "claim"), freeAddress(t), freeAddress(t)
	n.startScanPort(port, []string{"--scan", port, "--metrics", metrics, "--allow-from", "127.0.0.0/8"})
	curl := []string{"--silent", "--noproxy", "*", "--header", "Host: mx1.relay.example"}
	awaitOutput(t, "not_popular;", letter("watches.example", 0, pitch), "curl", append(curl, "--data-binary", "@-", port+"/scan")...)
	awaitOutput(t, "tallyfold_milter_messages_total", "", "curl", append(curl, metrics+"/metrics")...)
}
