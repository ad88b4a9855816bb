//go:build mail

package mail

// This file tests `tallyfold sweep`, on what Postfix has delivered and Dovecot serves.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var readers = []string{"ada", "bram", "chloe"}

// toEachReader has Postfix keep a Maildir for each.
const toEachReader = "virtual_mailbox_maps = inline:{ ada@$DOMAIN=inbox/ada/, bram@$DOMAIN=inbox/bram/, chloe@$DOMAIN=inbox/chloe/ }\n"

// store is Dovecot, with contrib/dovecot, on a relay's Maildirs.
type store struct {
	mailUsers
	relay        *relay
	config, node string
}

func startStore(t *testing.T, r *relay, nodeDir, scanPort string) store {
	var users string
	for _, name := range readers {
		home := r.dir + "/data/inbox/" + name
		users += name + "::65534:65534::" + home + "\n"
		must(t, errors.Join(os.Mkdir(home, 0o755), os.Chown(home, 65534, 65534)))
	}
	return startStoreOf(t, r, nodeDir, scanPort, "maildir:~", users)
}

// startStoreOf takes the place of each user's mail, and the lines of a passwd-file.
func startStoreOf(t *testing.T, r *relay, nodeDir, scanPort, location, users string) store {
	dir, address := openDir(t), freeAddress(t)
	host, port, _ := strings.Cut(address, ":")
	installContrib(t, "dovecot/*", dir, "/etc/dovecot/tallyfold", dir, contribScanPort, scanPort)
	must(t, os.Chmod(dir+"/report-spam", 0o755))
	config := putFile(t, dir, "dovecot.conf", strings.NewReplacer(
		"maildir:$DIR/home/Maildir", location+"\nauth_username_chars =\nmbox_write_locks = fcntl",
		"driver = static\n  args = uid=65534 gid=65534 home=$DIR/home", "driver = passwd-file\n  args = "+putFile(t, dir, "users", users),
		"$DIR", dir, "$HOST", host, "$PORT", port).Replace(dovecotSite))
	if output, err := run(t, "", "sievec", "-c", config, dir); err != nil {
		t.Fatalf("sievec: %v\n%s", err, output)
	}
	startDaemon(t, "dovecot", "-F", "-c", config)
	awaitListening(t, address)
	return store{mailUsers{t, address}, r, config, nodeDir}
}

// deliver gives a message a name by which the test knows it, and an id. It returns once the reader has it.
func (s store) deliver(reader, name, id, message string) {
	s.t.Helper()
	if reply := s.relay.send(reader, "Message-ID: <"+id+"@sender.example>\nX-Name: "+name+"\n"+message); !strings.HasPrefix(reply, "250 ") {
		s.t.Fatal(reply)
	}
	eventually(s.t, func() error {
		if has := s.contents(); !strings.Contains(has, reader+"/INBOX/"+name) {
			return fmt.Errorf("%s has not come: %s", name, has)
		}
		return nil
	})
}

// contents names every message of every user.
func (s store) contents() string {
	s.t.Helper()
	output, err := run(s.t, "", "doveadm", "-c", s.config, "-f", "tab", "fetch", "-A", "mailbox hdr.x-name", "all")
	must(s.t, err)
	lines := strings.Split(strings.TrimSpace(strings.ReplaceAll(output, "\t", "/")), "\n")[1:]
	slices.Sort(lines)
	return strings.Join(lines, " ")
}

func (s store) trySweep(args ...string) (string, error) {
	return run(s.t, "", "tallyfold", append([]string{"sweep", "--dir", s.node, "--doveadm", programPath(s.t, "doveadm") + " -c " + s.config}, args...)...)
}

// sweep must tell of so many moves, and leave the mail as wanted.
func (s store) sweep(moves int, want string, args ...string) {
	s.t.Helper()
	output, err := s.trySweep(args...)
	if got := s.contents(); err != nil || strings.Count(output, "queue_id=") != moves || got != want {
		s.t.Fatalf("after sweep %v (%v):\n%s\nthere is %s\nwant     %s, by %d moves", args, err, output, got, want, moves)
	}
}

func TestASweepMovesUnreadCopiesOfReportedSpamToJunkAndBack(t *testing.T) {
	t.Parallel()
	n, port, watches := start(t, "claim"), freeAddress(t), newOpendkim(t, "watches.example")
	resolver := []string{"--resolver", serveKeys(t, watches)}
	r := n.relay(4, relayOptions{settings: toEachReader, flags: append(resolver, "--scan", port)})
	s := startStore(t, r, n.nodeDir(4), port)
	spam, bulk := letter("cheap.example", 4, pitch), letter("choir.example", 4, news)
	signed := func(token string) string {
		return watches.sign(letter(watches.domain, 4, "Act now.\n"+pitch+"https://track.example/"+strings.Repeat(token, 12)+"\n"))
	}
	s.deliver("ada", "read", "1", spam)
	s.deliver("ada", "flagged", "2", spam)
	s.deliver("ada", "spam", "3", spam)
	s.deliver("ada", "letter", "3", letter("friend.example", 4, "Shall we have lunch at the usual place on Wednesday, if the weather holds?\n")) // The spam has copied its id.
	s.deliver("bram", "bulk", "4", bulk)
	s.deliver("bram", "signed", "5", signed("a1"))
	s.deliver("chloe", "spam", "3", spam)
	s.do("ada", "SELECT INBOX", `STORE 1 +FLAGS \Seen`, `STORE 2 +FLAGS \Flagged`)
	before := s.contents()
	for i := range threshold {
		n.claim(i, keysOf(t, bulk, ""))
	}
	n.awaitStatus(4, "claim", keysOf(t, bulk, "")[0], "popular")
	s.sweep(0, before)

	n.listAsSpam("claim", spam)
	n.awaitStatus(4, "claim", n.denounce([]int{0, 1, 2, 3}, signed("b2"), resolver...), "popular")
	eventually(t, func() error {
		if output, err := s.trySweep("--dry-run"); err != nil || strings.Count(output, "would move to Junk") != 3 {
			return fmt.Errorf("%v: %s", err, output)
		}
		return nil
	})
	s.sweep(3, before, "--dry-run")
	const kept = "ada/INBOX/flagged ada/INBOX/letter ada/INBOX/read "
	s.sweep(1, kept+"ada/Junk/spam bram/INBOX/bulk bram/INBOX/signed chloe/INBOX/spam", "--user", "ada", "--user", "a*")
	s.sweep(2, kept+"ada/Junk/spam bram/INBOX/bulk bram/Junk/signed chloe/Junk/spam")
	r.awaitSpamReports(0) // Or a listing would keep itself alive.

	s.moveFromJunk("chloe", "INBOX")
	s.sweep(0, kept+"ada/Junk/spam bram/INBOX/bulk bram/Junk/signed chloe/INBOX/spam")

	must(t, n.Kill(4))
	if output, err := s.trySweep(); err == nil || !strings.Contains(output, "no node answers") {
		t.Errorf("with no node: %v: %s", err, output)
	}
	must(t, n.Restart(4))

	file := putFile(t, t.TempDir(), "spam.eml", spam)
	for i := range threshold {
		n.clear(i, file)
	}
	n.awaitCleared(keysOf(t, spam, "")[0], true, n.apis(5)...)
	s.sweep(1, kept+"ada/Junk/spam bram/INBOX/bulk bram/Junk/signed chloe/INBOX/spam", "--dry-run")
	s.sweep(1, kept+"ada/INBOX/spam bram/INBOX/bulk bram/Junk/signed chloe/INBOX/spam")
	flags, err := run(t, "", "doveadm", "-c", s.config, "fetch", "-u", "ada", "flags", "header", "X-Name", "spam")
	if err != nil || regexp.MustCompile(`Seen|Swept`).MatchString(flags) {
		t.Errorf("it has come back with %s (%v)", flags, err)
	}
}

func TestASweepFollowsALoneSitesOwnReportsAndLosesNothingIfItFails(t *testing.T) {
	t.Parallel()
	site := setUpAlone(t)
	r := site.host("mx", relayOptions{settings: toEachReader})
	s, spam := startStore(t, r, site.dir, site.scan), letter("cheap.example", 0, pitch)
	s.deliver("ada", "early", "1", spam)
	s.deliver("bram", "early", "2", spam)
	site.tallyfold(spam, "report", "--spam")
	s.deliver("chloe", "late", "3", spam)

	// Ada's Junk cannot be written.
	s.do("ada", "CREATE Junk", "SELECT Junk")
	broken := filepath.Join(r.dir, "data/inbox/ada/.Junk/tmp")
	must(t, os.Chmod(broken, 0o500))
	if output, err := s.trySweep(); err == nil || !strings.Contains(output, "ada") || s.contents() != "ada/INBOX/early bram/Junk/early chloe/Junk/late" {
		t.Fatalf("%v: %s\nthere is %s", err, output, s.contents())
	}
	must(t, os.Chmod(broken, 0o700))
	s.sweep(1, "ada/Junk/early bram/Junk/early chloe/Junk/late")

	site.tallyfold(spam, "report", "--undo")
	s.sweep(3, "ada/INBOX/early bram/INBOX/early chloe/INBOX/late")
}
