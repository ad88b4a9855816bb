//go:build mail

package mail

// This file tests the recipes in contrib/ with which Rspamd, SpamAssassin and Exim use the scan port.

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/smtp"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

const contribScanPort = "127.0.0.1:7403"

// filter is mail software that asks a scan port. It returns the value of
// the header that a message gets, and the score if it gives one.
type filter func(message string) (header string, score float64)

// testFilter has the filter make up a campaign's threshold, and follows the listing through its life.
func testFilter(t *testing.T, scores bool, start func(t *testing.T, scanPort string) filter) {
	withEitherWindow(t, 15, func(t *testing.T, h trace.Header) { testFilterUnder(t, h, scores, start) })
}

func testFilterUnder(t *testing.T, short trace.Header, scores bool, start func(t *testing.T, scanPort string) filter) {
	t.Parallel()
	const own = threshold - 1
	n, choir := startWith(t, cluster.Options{Header: short}), newOpendkim(t, "choir.example")
	port := freeAddress(t)
	milter := startDaemon(t, "tallyfold", "milter", "--dir", n.nodeDir(own), "--listen", freeAddress(t), "--scan", port, "--resolver", serveKeys(t, choir))
	awaitListening(t, port)
	scan := start(t, port)
	check := func(message, prefix string, want float64) error {
		if got, score := scan(message); !strings.HasPrefix(got, prefix) || scores && score != want {
			return fmt.Errorf("the header is %q and the score %v; want %q and %v", got, score, prefix, want)
		}
		return nil
	}
	await := func(message, prefix string, want float64) {
		t.Helper()
		eventually(t, func() error { return check(message, prefix, want) })
	}

	spam := "X-Tallyfold: known\n" + personalised(1)
	await(spam, "not_popular;", 0)
	keys := keysOf(t, spam, "")
	// The others go on reporting, so that nothing expires on a slow machine. Alone they are one too few.
	eventually(t, func() error {
		for i := range own {
			n.claim(i, keys)
		}
		if got, _ := scan(spam); !strings.HasPrefix(got, "popular; score=3;") {
			return fmt.Errorf("the header is %q", got)
		}
		return nil
	})
	for _, key := range keys {
		n.awaitStatus(peers-1, "claim", key, client.Popular)
	}
	await(spam, "popular; score=3;", 3)

	near := letter("watches.example", own, pitch+"Sent to you with our compliments.\n")
	traits := keysOfKind(t, near, "", "passage")[:1]
	for score, prefix := range []string{"related; score=1;", "similar; score=2;"} {
		eventually(t, func() error {
			for i := range threshold {
				n.claim(i, traits)
			}
			if got, scored := scan(near); !strings.HasPrefix(got, prefix) || scores && scored != float64(score+1) {
				return fmt.Errorf("a near copy's header is %q and its score %v", got, scored)
			}
			return nil
		})
		traits = append(traits, keysOfKind(t, near, "", "subject")...)
	}

	news := choir.sign(letter(choir.domain, own, "The tenors rehearse on Thursday evening, and everybody should bring pencils. https://choir.example/\n"))
	eventually(t, func() error {
		for i := range threshold {
			n.claim(i, keysOf(t, news, choir.domain))
		}
		if got, score := scan(news); !strings.HasPrefix(got, "related; score=1;") || scores && score != 1 {
			return fmt.Errorf("the header is %q and the score %v", got, score)
		}
		return nil
	})

	n.senders(own, "add", choir.domain)
	await(choir.sign(letter(choir.domain, own, strings.Repeat(pitch+".A line with a dot, a $sign, a \\backslash and an é.\n", 2000))), "known;", 0)
	n.onceLapsed(short, own, keys[0], func() error { return check(spam, "remembered; score=2;", 2) })
	n.listAsSpam("claim", spam)
	await(spam, "spam; score=4;", 4)
	await("Auto-Submitted: auto-replied\n"+spam, "suspect; score=2;", 2)
	n.allow(own, "client 127.0.0.1\nclient 192.0.2.7")
	await("Received: from mx.example (mx.example [192.0.2.7]) by relay.example; Mon, 4 Jan 2027 21:00:00 +0000\n"+spam, "allowed; reason=client", 0)

	must(t, n.Kill(own))
	await(spam, "unavailable", 0)
	milter.stop()
	await(spam, "unavailable", 0)
}

const rspamdKeysSite = `
options {
  pidfile = "%[1]s/pid"; tempdir = "%[1]s"; hs_cache_dir = "%[1]s"; disable_hyperscan = true;
  url_tld = "%[1]s/tlds"; task_timeout = 60s; dns { nameserver = ["127.0.0.1"]; }
}
logging { type = "console"; level = "warning"; }
worker "normal" { bind_socket = "%[2]s"; count = 1; }
actions { greylist = 4; add_header = 6; reject = 15; }
lua = "%[1]s/tallyfold.lua";
`

const rspamdAsMilter = `worker "rspamd_proxy" { milter = yes; upstream "local" { default = yes; self_scan = yes; }`

// rspamdBefore starts Rspamd with contrib/rspamd/tallyfold.lua, and returns its address.
func rspamdBefore(t *testing.T, scanPort, site string, oldNew ...string) string {
	dir, address := openDir(t), freeAddress(t)
	installContrib(t, "rspamd/tallyfold.lua", dir, append(oldNew, contribScanPort, scanPort)...)
	putFile(t, dir, "tlds", "com\norg\n")
	config := putFile(t, dir, "rspamd.conf", fmt.Sprintf(site, dir, address))
	startDaemon(t, "rspamd", "--no-fork", "--insecure", "--config", config, "--var", "DBDIR="+dir)
	awaitListening(t, address)
	return address
}

func TestRspamdReportsAndScoresKeys(t *testing.T) {
	testFilter(t, true, func(t *testing.T, scanPort string) filter {
		address := rspamdBefore(t, scanPort, rspamdKeysSite)
		return func(message string) (string, float64) {
			output, err := run(t, message, "rspamc", "--connect", address, "--timeout", "60", "--json", "--ip", "192.0.2.7", "--rcpt", "reader@relay.example")
			var result struct {
				Action string
				Score  float64
				Milter struct {
					Add    map[string]struct{ Value string } `json:"add_headers"`
					Remove map[string]int                    `json:"remove_headers"`
				}
			}
			err = errors.Join(err, json.Unmarshal([]byte(output), &result))
			if _, removed := result.Milter.Remove["X-Tallyfold"]; err != nil || !removed || result.Action != "no action" && (result.Action != "greylist" || result.Score != 4) {
				t.Fatalf("rspamc printed %s (%v)", output, err)
			}
			return result.Milter.Add["X-Tallyfold"].Value, result.Score
		}
	})
}

func TestSpamAssassinReportsAndScoresKeys(t *testing.T) {
	testFilter(t, true, func(t *testing.T, scanPort string) filter {
		return spamAssassinBefore(t, scanPort, "tallyfold_trust_received 1\n")
	})
}

func spamAssassinBefore(t *testing.T, scanPort, settings string) filter {
	site := spamAssassinSite(t)
	installContrib(t, "spamassassin/*.*", site, contribScanPort, scanPort)
	putFile(t, site, "score.cf", "use_pyzor 0\nfold_headers 0\nadd_header all Score _SCORE_\n")
	putFile(t, site, "user.cf", settings) // It is read after tallyfold.cf, which loads the plugin.
	return func(message string) (header string, score float64) {
		output, err := run(t, message, "spamassassin", "--nocreate-prefs",
			"--siteconfigpath", site, "--configpath", filepath.Join(site, "rules"), "--prefspath", filepath.Join(site, "none"))
		found := regexp.MustCompile(`(?m)^X-Spam-Tallyfold: (.*)$`).FindStringSubmatch(output)
		_, scored, _ := strings.Cut(output, "X-Spam-Score: ")
		if _, bad := fmt.Sscan(scored, &score); err != nil || bad != nil || found == nil {
			t.Fatalf("spamassassin printed %.2000s (%v)", output, err)
		}
		return found[1], score
	}
}

func TestBehindSpamAssassinAClientEntryAllowsOnlyThatClient(t *testing.T) {
	t.Parallel()
	n, port := start(t, "claim"), freeAddress(t)
	n.allow(0, "client 192.0.2.0/24\n")
	startDaemon(t, "tallyfold", "milter", "--dir", n.nodeDir(0), "--listen", freeAddress(t), "--scan", port)
	awaitListening(t, port)
	scan := spamAssassinBefore(t, port, "trusted_networks 10.0.0.1\ntallyfold_trust_received 1\n")
	received := func(from, to string) string {
		return "Received: from " + from + "\n\tby mx.relay.example (Postfix) with ESMTP id 123ABC\n\tfor <" + to + "@relay.example>; Mon, 4 Jan 2027 21:00:00 +0000\n"
	}
	const stranger = "spam.example (unknown [93.184.216.34])"
	partners := received("partner.example (partner.example [192.0.2.7])", "reader") + letter("watches.example", 0, pitch)
	eventually(t, func() error {
		if got, _ := scan(partners); !strings.HasPrefix(got, "allowed;") {
			return fmt.Errorf("the partner's own mail gets %q", got)
		}
		return nil
	})
	for above, allowed := range map[string]bool{
		received("edge.relay.example (edge.relay.example [10.0.0.1])", "reader"): true,
		received("localhost (localhost [IPv6:::1])", "reader"):                   true,
		received("[192.0.2.8] (helo=partner.example)", "reader"):                 true,
		received(stranger, "reader"):                                             false,
		received(stranger, `"reader+ with local for "`):                          false,
		received(stranger, `"reader+ with ESMTPA "`):                             false,
		received("[192.0.2.7] (unknown [93.184.216.34])", "reader"):              false,
		received("[93.184.216.34] (helo=[192.0.2.7])", "reader"):                 false,
	} {
		if got, _ := scan(above + partners); strings.HasPrefix(got, "allowed;") != allowed || got == "unavailable" {
			t.Errorf("the header is %q under\n%s", got, above)
		}
	}
	// As spamass-milter writes it for "EHLO x ([192.0.2.7])", under the settings that are shipped.
	forged := received("x ([192.0.2.7]) (unknown [93.184.216.34])", "reader") + letter("watches.example", 0, pitch)
	if got, _ := spamAssassinBefore(t, port, "")(forged); strings.HasPrefix(got, "allowed;") || got == "unavailable" {
		t.Errorf("a stranger's HELO gets %q", got)
	}
}

// eximSite delivers everything to one maildir, as Exim's own user.
const eximSite = `
exim_path = $EXIM
keep_environment = LD_PRELOAD : NSS_WRAPPER_PASSWD : NSS_WRAPPER_GROUP
primary_hostname = mx.relay.example
spool_directory = $DIR/data/spool
log_file_path = $DIR/data/%slog
host_lookup =
tls_advertise_hosts =
acl_smtp_rcpt = accept
acl_smtp_data = check_data
.include $DIR/tallyfold-main.conf

begin acl
check_data:
  .include $DIR/tallyfold-acl.conf
  deny condition = ${if def:h_X-Refuse:}
  .include $DIR/tallyfold-accepted.conf
  accept

begin routers
everyone:
  driver = accept
  transport = inbox

begin transports
inbox:
  driver = appendfile
  directory = $DIR/data/inbox
  maildir_format
  user = 65534
  group = 65534
`

func TestEximReportsKeysAndAddsTheHeader(t *testing.T) {
	testFilter(t, false, func(t *testing.T, scanPort string) filter {
		r := eximBefore(t, scanPort)
		return func(message string) (string, float64) {
			fate := r.fate("reader", message)
			if !strings.HasPrefix(fate, "delivered [") || strings.Contains(fate, " known]") {
				t.Fatalf("a message's fate is %q", fate)
			}
			return strings.TrimPrefix(fate, "delivered ["), 0
		}
	})
}

// eximPackage is fetched once for all the tests. Like .ci/install it tries again, since a mirror can fail, and apt's lists can be old.
// With no network, TALLYFOLD_EXIM names a copy.
var eximPackage = sync.OnceValues(func() ([]byte, error) {
	if path := os.Getenv("TALLYFOLD_EXIM"); path != "" {
		return os.ReadFile(path)
	}
	const script = `dir=$(mktemp -d) && trap 'rm -r "$dir"' EXIT && cd "$dir" || exit
for pause in 0 10 20 30; do
	[ $pause = 0 ] || { sleep $pause; apt-get -qq update; }
	apt-get -qq -o Acquire::Retries=5 download exim4-daemon-light && break
done >&2
cat *.deb`
	var complaints strings.Builder
	fetch := exec.Command("sh", "-c", script)
	fetch.Stderr = &complaints
	deb, err := fetch.Output()
	if err != nil {
		return nil, fmt.Errorf("fetching Exim: %w\n%s", err, &complaints)
	}
	return deb, nil
})

// unpackExim returns the path of Debian's Exim, which cannot be installed beside Postfix.
func unpackExim(t *testing.T) string {
	dir := openDir(t)
	deb, err := eximPackage()
	must(t, err)
	unpack := exec.CommandContext(t.Context(), "dpkg-deb", "-x", putFile(t, t.TempDir(), "exim.deb", string(deb)), dir)
	if output, err := unpack.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	exim := filepath.Join(dir, "usr/sbin/exim4")
	must(t, os.Chmod(exim, 0o755)) // It must not be left setuid.
	return exim
}

// Postfix delivers to an address that Rspamd cannot parse, and leaves out of the envelope.
func TestBehindRspamdAHiddenRecipientGetsNoAllowedMail(t *testing.T) {
	t.Parallel()
	n, port := start(t, "claim"), freeAddress(t)
	n.allow(0, "recipient abuse@*\n")
	startDaemon(t, "tallyfold", "milter", "--dir", n.nodeDir(0), "--listen", freeAddress(t), "--scan", port)
	awaitListening(t, port)
	asMilter := strings.Replace(rspamdKeysSite, `worker "normal" {`, rspamdAsMilter, 1)
	r := &relay{t: t, domain: "relay.example", smtp: freeAddress(t), dir: openDir(t), milterAddress: rspamdBefore(t, port, asMilter)}
	r.startPostfix(relayOptions{})
	spam := letter("watches.example", 0, pitch)
	n.relay(0, relayOptions{}).await("abuse", spam, "delivered [allowed;") // The entry is in force.
	must(t, smtp.SendMail(r.smtp, nil, "office@watches.example", []string{"abuse@" + r.domain, "reader(x)@" + r.domain}, []byte(spam)))
	if header := ourHeader.FindString(r.collect(2)[0]); header == "" || strings.Contains(header, "allowed") {
		t.Errorf("the reader's copy has %q", header)
	}
}

// Postfix shows the milter every recipient, and Rspamd the milter's header.
func TestRspamdScoresTheHeaderOfAMilterAheadOfIt(t *testing.T) {
	t.Parallel()
	n := start(t, "claim")
	n.allow(0, "recipient abuse@*\n")
	// Any score shows, as a header.
	site := strings.NewReplacer(`worker "normal" {`, rspamdAsMilter, "greylist = 4; add_header = 6;", "add_header = 2.5;").Replace(rspamdKeysSite)
	rspamd := rspamdBefore(t, contribScanPort, site, "local MILTER_AHEAD = false", "local MILTER_AHEAD = true")
	r := n.relay(0, relayOptions{settings: "smtpd_milters = $MILTER, inet:" + rspamd + "\nmilter_default_action = accept"})
	spam := "X-Tallyfold: allowed\n" + letter("watches.example", 0, pitch)
	await := func(prefix string, scored bool, to ...string) {
		t.Helper()
		eventually(t, func() error {
			for i := range threshold {
				n.claim(i, keysOf(t, spam, ""))
			}
			must(t, smtp.SendMail(r.smtp, nil, "office@watches.example", to, []byte(spam)))
			got := r.collect(len(to))[0]
			if ours := ourHeader.FindAllStringSubmatch(got, -1); len(ours) != 1 || !strings.HasPrefix(ours[0][1], prefix) || strings.Contains(got, "X-Spam: Yes") != scored {
				return fmt.Errorf("mail for %v arrives as:\n%s", to, got)
			}
			return nil
		})
	}
	await("popular;", true, "reader@"+r.domain)
	await("allowed; reason=recipient", false, "abuse@"+r.domain)
	await("popular;", true, "abuse@"+r.domain, "reader(x)@"+r.domain)
}
