//go:build mail

package mail

// This file tests a site's own evidence: with no network, and in one.

import (
	"errors"
	"fmt"
	"net/textproto"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

// loneSite is what `tallyfold setup --alone` runs.
type loneSite struct {
	t                      *testing.T
	dir, api, milter, scan string
	program                *daemon
}

func setUpAlone(t *testing.T) *loneSite {
	s := &loneSite{t: t, dir: filepath.Join(openDir(t), "node"), api: freeAddress(t), milter: freeAddress(t), scan: freeAddress(t)}
	s.start()
	return s
}

func (s *loneSite) start() {
	s.program = startDaemon(s.t, "tallyfold", "setup", "--alone", "--dir", s.dir, "--api", s.api, "--listen", s.milter, "--scan", s.scan)
	awaitOutput(s.t, "are running", "", "/bin/cat", s.program.logPath)
}

// host starts one of the site's mail servers.
func (s *loneSite) host(name string, o relayOptions) *relay {
	r := &relay{t: s.t, domain: "relay0.example", smtp: freeAddress(s.t), dir: openDir(s.t), milterAddress: s.milter, milter: s.program}
	o.settings += "myhostname = " + name + "." + r.domain + "\n"
	r.startPostfix(o)
	return r
}

// tallyfold runs a command at the site's node, which must succeed.
func (s *loneSite) tallyfold(stdin string, args ...string) string {
	s.t.Helper()
	output, err := run(s.t, stdin, "tallyfold", append(args, "--dir", s.dir)...)
	if err != nil {
		s.t.Fatalf("tallyfold %s: %v\n%s", args[0], err, output)
	}
	return output
}

func local(status string, score int) string {
	return fmt.Sprintf(`delivered \[%s; score=%d; evidence=local; (epoch=\d+; )?(whole=\w+; )?fingerprint=(\w+)\]$`, status, score)
}

const unscored = `delivered \[not_popular;`

// mailUsers is Dovecot with contrib/dovecot, and a mailbox for each user.
type mailUsers struct {
	t       *testing.T
	address string
}

func startMailUsers(t *testing.T, scanPort string) mailUsers {
	dir, address := openDir(t), freeAddress(t)
	host, port, _ := strings.Cut(address, ":")
	installContrib(t, "dovecot/*", dir, "/etc/dovecot/tallyfold", dir, contribScanPort, scanPort)
	must(t, errors.Join(os.Chmod(dir+"/report-spam", 0o755), os.Mkdir(dir+"/home", 0o755), os.Chown(dir+"/home", 65534, 65534)))
	config := putFile(t, dir, "dovecot.conf", strings.NewReplacer("$DIR/home", dir+"/home/%u", "$DIR", dir, "$HOST", host, "$PORT", port).Replace(dovecotSite))
	if output, err := run(t, "", "sievec", "-c", config, dir); err != nil || output != "" {
		t.Fatalf("sievec: %v\n%s", err, output)
	}
	startDaemon(t, "dovecot", "-F", "-c", config)
	awaitListening(t, address)
	return mailUsers{t, address}
}

// do has a user's mail program give some commands, of which only CREATE may fail.
func (u mailUsers) do(user string, commands ...string) {
	u.t.Helper()
	imap, err := textproto.Dial("tcp", u.address)
	must(u.t, err)
	defer imap.Close()
	for _, command := range append([]string{"LOGIN " + user + " secret"}, commands...) {
		must(u.t, imap.PrintfLine("a %s", command))
		line := ""
		for !strings.HasPrefix(line, "a ") {
			line, err = imap.ReadLine()
			must(u.t, err)
		}
		if !strings.HasPrefix(line, "a OK") && !strings.HasPrefix(command, "CREATE") {
			u.t.Fatalf("%.20s: %s", command, line)
		}
	}
}

func (u mailUsers) junk(user, message string) {
	u.t.Helper()
	message = strings.ReplaceAll(message, "\n", "\r\n")
	u.do(user, fmt.Sprintf("APPEND INBOX {%d+}\r\n%s", len(message), message), "CREATE Junk", "SELECT INBOX", "MOVE * Junk")
}

func (u mailUsers) moveFromJunk(user, to string) {
	u.t.Helper()
	u.do(user, "CREATE "+to, "SELECT Junk", "MOVE * "+to)
}

func TestAloneCopiesToManyRecipientsAtTwoHostsHintUntilOneIsReported(t *testing.T) {
	t.Parallel()
	site := setUpAlone(t)
	hosts := []*relay{site.host("mx1", byTheGuide(t)), site.host("mx2", byTheGuide(t))}
	for i := range 12 {
		hosts[i%2].expect(fmt.Sprint("User0+", i), personalised(i%7), unscored) // They are all one user's.
	}
	for i := 1; i < 9; i++ {
		hosts[i%2].expect(fmt.Sprint("user", i), personalised(i%7), unscored)
	}
	hosts[1].expect("user9", personalised(2), local(client.Related, 1))
	hosts[0].expect("user10", personalised(3), local(client.Related, 1))
	site.tallyfold(personalised(1), "report", "--spam", "--user", "user1")
	hosts[1].expect("user11", personalised(2), local(client.Popular, 3))
	hosts[0].expect("user12", personalised(3), local(client.Popular, 3))
	hosts[0].expect("user10", letter("choir.example", 0, news), unscored)
}

// No step waits: each must be in force when the mail program has its answer.
func TestAloneItTakesTwoUsersToMarkAndEachCanTakeThatBack(t *testing.T) {
	t.Parallel()
	site := setUpAlone(t)
	mx, users := site.host("mx", byTheGuide(t)), startMailUsers(t, site.scan)
	mx.expect("ada", personalised(0), unscored)
	users.junk("ada", personalised(0))
	users.junk("ada", personalised(1))
	mx.expect("carl", personalised(2), local(client.Related, 1))
	users.junk("bram", personalised(2))
	mx.expect("carl", personalised(3), local(client.Spam, 4))

	users.moveFromJunk("ada", "Trash")
	users.junk("dev", letter("choir.example", 0, news))
	users.moveFromJunk("dev", "INBOX")
	mx.expect("carl", personalised(3), local(client.Spam, 4))
	mx.expect("carl", letter("choir.example", 0, news), unscored)

	users.moveFromJunk("bram", "INBOX")
	mx.expect("carl", personalised(3), local(client.Related, 1))
	users.moveFromJunk("ada", "Archive")
	mx.expect("carl", personalised(3), unscored)
}

func TestAloneATrapsReportScoresInRspamdAndOutlastsACrash(t *testing.T) {
	t.Parallel()
	site, program := setUpAlone(t), openDir(t)+"/tallyfold"
	built, err := os.ReadFile(programPath(t, "tallyfold"))
	must(t, errors.Join(err, os.WriteFile(program, built, 0o755))) // Where any user can run it.
	mx, rspamd := site.host("mx", withTrap(t, byTheGuide(t), program, site.scan)), rspamdBefore(t, site.scan, rspamdKeysSite)
	mx.send("trap", personalised(0))
	mx.awaitSpamReports(1)
	site.program.stop()
	site.start()
	mx.expect("ada", personalised(1), local(client.Spam, 4))
	awaitOutput(t, "TALLYFOLD_SPAM (4.00)", personalised(2), "rspamc", "--connect", rspamd, "--timeout", "60")
	mx.expect("ada", letter("watches.example", 0, pitch+"Hurry.\n"), local(client.Suspect, 2))

	if got := site.tallyfold(personalised(4), "report", "--undo"); got != "standard input: withdrawn; reports=1\n" {
		t.Errorf("the undo printed %q", got)
	}
	site.program.stop()
	site.start()
	mx.expect("ada", personalised(1), unscored)
}

func TestInANetworkASitesReportsScoreThereAndCountOnce(t *testing.T) {
	t.Parallel()
	n, port := start(t, "claim"), freeAddress(t)
	here, other := n.relay(0, byTheGuide(t, "--scan", port, "--claim-action", "reject")), n.relay(1, byTheGuide(t))
	users := startMailUsers(t, port)
	for i, user := range customers {
		users.junk(user[:2], personalised(i))
	}
	key := here.expect("reader", personalised(0), local(client.Spam, 4)) // It is not refused.
	other.expect("reader", personalised(1), unscored)
	eventually(t, func() error {
		report, err := n.client(0).Report(t.Context(), key, "claim", 0)
		if err != nil {
			return err
		}
		tally, err := n.client(1).Tally(t.Context(), key, "claim", report.ReportEpoch)
		if err == nil && (tally.Count == nil || *tally.Count != 1) {
			err = fmt.Errorf("the network has %+v", tally)
		}
		return err
	})

	// Neither a stale node nor one with no epoch needs the network for that.
	for i := 1; i < peers; i++ {
		must(t, n.Kill(i))
	}
	here.await("reader", letter("choir.example", 0, news), "delivered [stale")
	here.expect("reader", personalised(1), local(client.Spam, 4))
	must(t, n.Kill(0))
	n.startWithoutWaiting(0)
	here.await("reader", personalised(1), "delivered [spam; score=4; evidence=local; fingerprint=")
	for _, user := range customers {
		users.moveFromJunk(user[:2], "INBOX")
	}
	here.expect("reader", personalised(1), `delivered \[unavailable\]`)
}

func (n network) startWithoutWaiting(i int) {
	startDaemon(n.t, "tallyfold", "run", "--dir", n.nodeDir(i))
}

// The times are for the manual. That no step waits is judged by the tests above.
func TestAloneTheTimeFromAReportToAMarkedCopy(t *testing.T) {
	t.Parallel()
	site := setUpAlone(t)
	mx, users := site.host("mx", byTheGuide(t)), startMailUsers(t, site.scan)
	for by, report := range map[string]func(phish string){
		"the operator": func(phish string) { site.tallyfold(phish, "report", "--spam") },
		"two users":    func(phish string) { users.junk("ada", phish); users.junk("bram", phish) },
	} {
		var took []time.Duration
		for i := range 10 {
			phish := letter("bank.example", 0, fmt.Sprintf("%s\nhttps://%x.example/\n", pitch, fmt.Sprint(by, i)))
			began := time.Now()
			report(phish)
			reply := mx.send("carl", phish)
			took = append(took, time.Since(began).Round(time.Millisecond))
			if got := ourHeader.FindString(mx.collect(1)[0]); !strings.Contains(got, "spam; score=4; evidence=local") {
				t.Fatalf("%s, and %s", reply, got)
			}
		}
		t.Logf("from a report by %s, until Postfix has accepted the next copy: %v", by, slices.Sorted(slices.Values(took)))
	}
}
