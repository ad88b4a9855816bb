//go:build mail

package mail

// This file tests the recipes by which a Junk folder, a trap and a filter report spam.

import (
	"errors"
	"fmt"
	"net/textproto"
	"os"
	"regexp"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

// denounce has each of these nodes report a message as spam, and returns the key of its whole.
func (n network) denounce(nodes []int, message string, flags ...string) (key string) {
	n.t.Helper()
	for _, i := range nodes {
		printed := awaitOutput(n.t, ": taken; ", message, "tallyfold", append([]string{"report", "--spam", "--dir", n.nodeDir(i)}, n.flagsAt(i, flags)...)...)
		_, key, _ = strings.Cut(strings.TrimSpace(printed), "fingerprint=")
	}
	return key
}

// listAsSpam has just enough nodes report a message, and waits until all list it.
func (n network) listAsSpam(scheme, message string) (key string) {
	n.t.Helper()
	var flags []string
	if scheme == "stamp" {
		flags = []string{"--source", ownSource}
	}
	key = n.denounce([]int{0, 1, 2, 3}, message, flags...)
	for i := range peers {
		n.awaitStatus(i, scheme, key, client.Popular)
	}
	return key
}

// withTrap adds the guide's alias, for trap@ the relay's domain.
func withTrap(t *testing.T, o relayOptions, program, scanPort string) relayOptions {
	guide, err := os.ReadFile("../../docs/spam.md")
	must(t, err)
	alias := regexp.MustCompile(`'trap: (.*)'`).FindStringSubmatch(string(guide))[1]
	alias = strings.NewReplacer("/usr/bin/tallyfold", program, contribScanPort, scanPort).Replace(alias)
	o.settings += "transport_maps = inline:{trap@$DOMAIN=local}\nalias_maps = texthash:" + putFile(t, openDir(t), "aliases", "trap "+alias+"\n") +
		"\nqueue_run_delay = 1s\nminimal_backoff_time = 3s\nmaximal_backoff_time = 3s\n" // After 1 s it may be due at once, while still locked, and Postfix then puts it off for minutes.
	o.services = append(o.services, []string{"-M", "local/unix=local unix - n n - - local"})
	return o
}

const dovecotSite = `base_dir = $DIR/run
state_dir = $DIR/state
log_path = /dev/stderr
protocols = imap
listen = $HOST
ssl = no
disable_plaintext_auth = no
mail_location = maildir:$DIR/home/Maildir
passdb {
  driver = static
  args = password=secret
}
userdb {
  driver = static
  args = uid=65534 gid=65534 home=$DIR/home
}
service imap-login {
  inet_listener imap {
    port = $PORT
  }
}
!include 95-tallyfold.conf
`

// dovecotBefore starts Dovecot with contrib/dovecot. It returns what puts a message in the inbox, and moves it to a folder.
func dovecotBefore(t *testing.T, scanPort string) func(message, folder string) {
	return dovecotMovingBy(t, scanPort, func(_, folder string) string { return "MOVE 1 " + folder })
}

func dovecotMovingBy(t *testing.T, scanPort string, move func(literal, folder string) string) func(message, folder string) {
	dir, address := openDir(t), freeAddress(t)
	host, port, _ := strings.Cut(address, ":")
	installContrib(t, "dovecot/*", dir, "/etc/dovecot/tallyfold", dir, contribScanPort, scanPort)
	must(t, errors.Join(os.Chmod(dir+"/report-spam", 0o755), os.Mkdir(dir+"/home", 0o755), os.Chown(dir+"/home", 65534, 65534)))
	config := putFile(t, dir, "dovecot.conf", strings.NewReplacer("$DIR", dir, "$HOST", host, "$PORT", port).Replace(dovecotSite))
	if output, err := run(t, "", "sievec", "-c", config, dir+"/report-spam.sieve"); err != nil {
		t.Fatalf("sievec: %v\n%s", err, output)
	}
	startDaemon(t, "dovecot", "-F", "-c", config)
	awaitListening(t, address)
	return func(message, folder string) {
		imap, err := textproto.Dial("tcp", address)
		must(t, err)
		defer imap.Close()
		message = strings.ReplaceAll(message, "\n", "\r\n")
		literal := fmt.Sprintf("{%d+}\r\n%s", len(message), message)
		for _, command := range []string{"LOGIN reader secret", "CREATE " + folder, "APPEND INBOX " + literal, "SELECT INBOX", move(literal, folder)} {
			must(t, imap.PrintfLine("a %s", command))
			line := ""
			for !strings.HasPrefix(line, "a ") {
				line, err = imap.ReadLine()
				must(t, err)
			}
			if !strings.HasPrefix(line, "a OK") {
				t.Fatalf("%.20s: %s", command, line)
			}
		}
	}
}

// rspamdThatReports adds a rule that gives a message the score in its X-Score. It returns what scans one.
func rspamdThatReports(t *testing.T, scanPort string) func(message string) string {
	const rule = `rspamd_config.OTHER = { score = 1, callback = function(task) return true, tonumber(task:get_header("X-Score")) end }`
	address := rspamdBefore(t, scanPort, rspamdKeysSite, "local REPORT_SPAM = false", "local REPORT_SPAM = true\n"+rule)
	return func(message string) string {
		return awaitOutput(t, "Action: ", message, "rspamc", "--connect", address, "--timeout", "60")
	}
}

func (r *relay) awaitSpamReports(want int) {
	r.t.Helper()
	eventually(r.t, func() error {
		if got := strings.Count(r.milter.output(), `msg="spam report"`); got != want {
			return fmt.Errorf("%s has reported %d spams, want %d", r.domain, got, want)
		}
		return nil
	})
}

func TestMailThatIsAppendedToJunkIsReported(t *testing.T) {
	t.Parallel()
	n, port := start(t, "claim"), freeAddress(t)
	r := n.relay(0, relayOptions{flags: []string{"--scan", port}})
	file := dovecotMovingBy(t, port, func(literal, folder string) string { return "APPEND " + folder + " " + literal })
	file(letter("choir.example", 1, news), "Archive")
	file(letter("watches.example", 0, pitch), "Junk")
	r.awaitSpamReports(1)
}

func TestATrapAJunkFolderAFilterAndAnOperatorTogetherGetSpamRefused(t *testing.T) {
	t.Parallel()
	n, program := start(t, "stamp"), openDir(t)+"/tallyfold"
	built, err := os.ReadFile(programPath(t, "tallyfold"))
	must(t, errors.Join(err, os.WriteFile(program, built, 0o755))) // Where any user can run it.
	var relays []*relay
	var ports []string
	for i := range threshold + 1 {
		ports = append(ports, freeAddress(t))
		o := byTheGuide(t, "--scan", ports[i], "--action", "reject", "--source", ownSource)
		relays = append(relays, n.relay(i, withTrap(t, o, program, ports[i])))
	}
	fresh := relays[threshold]
	n.campaign(relays, "stamp", "", personalised)

	file := dovecotBefore(t, ports[1])
	file(letter("choir.example", 1, news), "Archive")
	file(personalised(1), "Junk")
	relays[1].awaitSpamReports(1)

	filter := rspamdThatReports(t, ports[2])
	if got := filter("X-Score: 13\n" + personalised(2)); !strings.Contains(got, "Action: reject") || !strings.Contains(got, "TALLYFOLD_POPULAR") {
		t.Fatalf("our own score did not tip it:\n%s", got)
	}
	relays[2].awaitSpamReports(0)
	filter("X-Score: 15\n" + personalised(2))
	relays[2].awaitSpamReports(1)

	// As SpamAssassin files it.
	key := n.denounce([]int{3, 3}, "Content-Type: multipart/mixed; boundary=b\n\n--b\n\n"+news+
		"--b\nContent-Type: message/rfc822; x-spam-type=original\n\n"+personalised(3)+"--b--\n", "--source", ownSource)
	fresh.expect("reader", personalised(4), marked(client.Popular, "stamp"))

	// The last report waits in Postfix's queue while its node is down.
	must(t, n.Kill(0))
	relays[0].send("trap", personalised(0))
	awaitOutput(t, "a spam report was not taken", "", "/bin/cat", relays[0].milter.logPath)
	must(t, n.Restart(0))
	relays[0].awaitSpamReports(1)
	must(t, n.Kill(0))
	must(t, n.Restart(0))

	n.awaitStatus(threshold, "stamp", key, client.Popular)
	fresh.expect("reader", personalised(4), rejected+"stamp "+key)
	fresh.await("reader", "Auto-Submitted: auto-replied\n"+personalised(4), "delivered [suspect; score=2;")
	fresh.expect("reader", letter("choir.example", 4, news), `delivered \[related; score=1;`) // It has the spam's subject.
}

func TestATrapReportsItsMessageWholeAndNeverBouncesIt(t *testing.T) {
	t.Parallel()
	n, spam := start(t, "claim"), letter("watches.example", 0, pitch+"\nFrom Monday at 9:00 until the end of 2027 we give a second one away.\n")
	trap := func(message string) (string, error) {
		return run(t, "From a@b.example Mon Jan  4 21:00:00 2027\n"+message, "env", "RECIPIENT=trap@relay.example", programPath(t, "tallyfold"), "report", "--spam", "--dir", n.nodeDir(0))
	}
	key := n.denounce([]int{0}, spam)
	if got, err := trap(spam); err != nil || !strings.Contains(got, key) {
		t.Errorf("want %s, and got %s (%v)", key, got, err)
	}
	if got, err := trap("no mail at all\n"); err != nil {
		t.Errorf("%v: %s", err, got)
	}
}

func TestRspamdReportsByItsOtherRulesAlone(t *testing.T) {
	t.Parallel()
	const rules = `
for k = 1, 10 do rspamd_config["JUNK_" .. k] = { score = 2, callback = function(task) return k <= tonumber(task:get_header("X-Rules")) end } end
rspamd_config:register_symbol({ name = "TALLYFOLD_BULK", type = "prefilter", score = 3, callback = function() return true end })`
	n, port := start(t, "claim"), freeAddress(t)
	r := n.relay(0, relayOptions{flags: []string{"--scan", port}})
	address := rspamdBefore(t, port, rspamdKeysSite, "local REPORT_SPAM = false", "local REPORT_SPAM = true"+rules)
	spam := "X-Tallyfold: allowed; reason=client\nX-Rules: 10\n" + letter("watches.example", 0, pitch)
	key := n.denounce([]int{1}, letter("watches.example", 0, pitch))
	for _, message := range []string{"X-Rules: 7\n" + letter("choir.example", 0, news), spam} {
		awaitOutput(t, "Action: reject", message, "rspamc", "--connect", address, "--timeout", "60")
	}
	awaitOutput(t, "fingerprint="+key, "", "/bin/cat", r.milter.logPath)
	r.awaitSpamReports(1)
}
