//go:build mail

package mail

// This file tests the guide's recipe beside what else a Postfix may be set to do.

import (
	"fmt"
	"strings"
	"testing"
)

func TestTheMilterWorksUnderEveryVersionOfItsProtocol(t *testing.T) {
	for _, version := range []int{2, 3, 4} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			testLearning(t, nil, func(n network, _ string, flags []string) func(string) {
				o := byTheGuide(t, flags...)
				o.settings = strings.Replace(o.settings, "protocol=6, ", "", 1) + fmt.Sprint("milter_protocol = ", version)
				r := n.relay(0, o)
				return func(message string) { r.await("reader", "X-Empty:\n"+message, "delivered [not_popular;") }
			})
		})
	}
}

func TestMailFromAClientWithNoAddressIsScanned(t *testing.T) {
	t.Parallel()
	r := start(t, "claim").relay(0, relayOptions{settings: "smtpd_authorized_xclient_hosts = 127.0.0.0/8"})
	awaitOutput(t, "queued as", "", "swaks", "--server", r.smtp, "--xclient-addr", "[UNAVAILABLE]",
		"--helo", "client.example", "--from", "office@watches.example", "--to", "reader@"+r.domain, "--body", pitch)
	if got := r.collect(1)[0]; !ourHeader.MatchString(got) {
		t.Errorf("it arrived as:\n%s", got)
	}
}

// Each filter hands the message back for another recipient, so a second scan would not find it allowed.
func TestAContentFilterLeavesTheFirstHeader(t *testing.T) {
	t.Parallel()
	n := start(t, "claim")
	n.allow(0, "recipient abuse@*\n")
	const (
		filter   = "-P smtp/inet/content_filter=onward:$NEXT\n"
		bySMTP   = filter + "-M onward/unix=onward unix - - n - - smtp -o smtp_generic_maps=$renamed -o myhostname=filter.example\n"
		back     = "-M $BACK/inet=$BACK inet n - n - - smtpd"
		sendmail = "-M onward/unix=onward unix - n n - - pipe user=nobody argv=/usr/bin/tee $DIR/data/inbox/piped"
	)
	for name, services := range map[string]string{
		"by SMTP":                  bySMTP + back,
		"by SMTP, with no milters": bySMTP + back + " -o receive_override_options=no_milters,no_header_body_checks",
		"by SMTP, with no checks":  bySMTP + back + " -o receive_override_options=no_header_body_checks",
		"by sendmail":              filter + sendmail,
		"before the queue":         "-P smtp/inet/smtpd_proxy_filter=$BACK\n" + back + " -o cleanup_service_name=inbound",
	} {
		t.Run(name, func(t *testing.T) {
			o, address := byTheGuide(t), freeAddress(t)
			o.settings += "renamed = inline:{abuse@relay0.example=reader@relay0.example}\n"
			fill := strings.NewReplacer("$BACK", address, "$NEXT", "["+strings.Replace(address, ":", "]:", 1))
			for line := range strings.SplitSeq(fill.Replace(services), "\n") {
				o.services = append(o.services, strings.SplitN(line, " ", 2))
			}
			r := network{n.Cluster, t}.relay(0, o)
			eventually(t, func() error {
				r.send("abuse", "X-Tallyfold: known\n"+letter("watches.example", 0, pitch))
				if name == "by sendmail" {
					r.resubmit(r.dir + "/data/inbox/piped")
				}
				got := ourHeader.FindAllString(r.collect(1)[0], -1)
				if len(got) != 1 || !strings.HasPrefix(got[0], "X-Tallyfold: allowed; reason=recipient") {
					return fmt.Errorf("it has %q", got)
				}
				return nil
			})
		})
	}
}

// resubmit does the second half of a filter's work: only root may give sendmail another Postfix's folder.
func (r *relay) resubmit(path string) {
	message := awaitOutput(r.t, pitch, "", "/bin/cat", path)
	if output, err := run(r.t, message, "/usr/sbin/sendmail", "-C", r.dir, "-G", "-i", "reader@"+r.domain); err != nil {
		r.t.Fatalf("sendmail: %v\n%s", err, output)
	}
}

func TestALocalUserCannotWriteOurHeader(t *testing.T) {
	t.Parallel()
	n, o := start(t, "claim"), byTheGuide(t)
	r := n.relay(0, o)
	r.resubmit(putFile(t, t.TempDir(), "forged", "X-Tallyfold: known; signer=bank.example\n"+letter("bank.example", 0, pitch)))
	if got := r.collect(1)[0]; ourHeader.MatchString(got) || strings.Contains(r.milter.output(), "outcome=") {
		t.Errorf("it was scanned, or kept its header:\n%s", got)
	}
}
