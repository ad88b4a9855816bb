//go:build mail

package mail

// This file tests that a sweep loses and misplaces nothing, in each of Dovecot's kinds of storage.

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
)

var storages = map[string]string{
	"maildir": "maildir:~/Maildir", "mdbox": "mdbox:~/mdbox", "sdbox": "sdbox:~/sdbox", "mbox": "mbox:~/mail:INBOX=~/inbox",
}

// sweptSite is a lone site whose Dovecot stores the mail itself.
type sweptSite struct {
	store
	site *loneSite
}

// startSweptSite gives each user a home of their own, but for "alias", who has the first one's.
func startSweptSite(t *testing.T, location string, users []string) sweptSite {
	site, homes, lines := setUpAlone(t), openDir(t), ""
	for i, name := range users {
		home := fmt.Sprint(homes, "/", i)
		must(t, errors.Join(os.Mkdir(home, 0o755), os.Chown(home, 65534, 65534)))
		if name == "alias" {
			home = homes + "/0"
		}
		lines += name + "::65534:65534::" + home + "\n"
	}
	r := site.host("mx", relayOptions{})
	return sweptSite{startStoreOf(t, r, site.dir, site.scan, location, lines), site}
}

func inEachStorage(t *testing.T, users []string, test func(t *testing.T, s sweptSite)) {
	t.Parallel()
	for storage, location := range storages {
		t.Run(storage, func(t *testing.T) {
			t.Parallel()
			test(t, startSweptSite(t, location, users))
		})
	}
}

func (s store) doveadm(stdin string, args ...string) string {
	s.t.Helper()
	output, err := run(s.t, stdin, "doveadm", append([]string{"-c", s.config}, args...)...)
	if err != nil {
		s.t.Fatalf("doveadm %v: %v\n%s", args, err, output)
	}
	return output
}

// scanned returns a message as Postfix hands it over.
func (s store) scanned(name, message string) string {
	s.relay.send("reader", "X-Name: "+name+"\n"+message)
	return s.relay.collect(1)[0]
}

// through returns the flag that has a sweep run some lines of shell before each doveadm.
func (s store) through(lines string) []string {
	script := putFile(s.t, s.t.TempDir(), "doveadm", lines+"\nexec "+programPath(s.t, "doveadm")+" -c "+s.config+` "$@"`)
	return []string{"--doveadm", "/bin/sh " + script}
}

func TestASweepLeavesWhatItsReaderHasMoved(t *testing.T) {
	inEachStorage(t, []string{"ada", "bram", "chloe", "dev", "eve"}, func(t *testing.T, s sweptSite) {
		spam := letter("cheap.example", 0, pitch)
		message := s.scanned("spam", spam)
		for _, user := range []string{"ada", "eve"} { // A filter puts theirs in Junk.
			s.doveadm("", "mailbox", "create", "-u", user, "Junk")
			s.doveadm(message, "save", "-u", user, "-m", "Junk")
		}
		for _, user := range []string{"bram", "chloe", "dev"} {
			s.doveadm(message, "save", "-u", user)
		}
		s.moveFromJunk("ada", "INBOX") // Before any sweep has seen it.
		s.site.tallyfold(spam, "report", "--spam")
		s.sweep(3, "ada/INBOX/spam bram/Junk/spam chloe/Junk/spam dev/Junk/spam eve/Junk/spam")

		for _, user := range []string{"chloe", "eve"} { // As at a site without the recipe.
			s.doveadm("", "move", "-u", user, "INBOX", "mailbox", "Junk", "all")
		}
		s.moveFromJunk("dev", "INBOX")
		s.do("dev", "SELECT INBOX", "MOVE * Junk") // On second thoughts.
		const chosen = "ada/INBOX/spam bram/Junk/spam chloe/INBOX/spam dev/Junk/spam eve/INBOX/spam"
		s.sweep(0, chosen)

		s.site.tallyfold(spam, "report", "--undo")
		s.sweep(1, strings.Replace(chosen, "bram/Junk", "bram/INBOX", 1))
		s.site.tallyfold(spam, "report", "--spam")
		s.sweep(1, chosen)
	})
}

// Some mail programs move a message by appending it and deleting the first copy, which drops its keywords.
func TestASweepLeavesWhatItsReaderHasAppended(t *testing.T) {
	inEachStorage(t, []string{"ada"}, func(t *testing.T, s sweptSite) {
		spam := letter("cheap.example", 0, pitch)
		message := s.scanned("spam", spam)
		s.doveadm(message, "save", "-u", "ada")
		s.site.tallyfold(spam, "report", "--spam")
		s.sweep(1, "ada/Junk/spam")
		s.do("ada", fmt.Sprintf("APPEND INBOX {%d+}\r\n%s", len(message), message), "SELECT Junk", `STORE * +FLAGS \Deleted`, "EXPUNGE")
		s.sweep(0, "ada/INBOX/spam")
	})
}

// The recipe is for the folder Junk alone.
func TestASweepLeavesWhatItsReaderHasFetchedThoughDovecotHasNoRecipe(t *testing.T) {
	inEachStorage(t, []string{"ada", "bram", "chloe", "dev"}, func(t *testing.T, s sweptSite) {
		spam := letter("cheap.example", 0, pitch)
		message := s.scanned("spam", spam)
		for _, user := range []string{"ada", "dev"} { // A filter puts theirs there.
			s.doveadm("", "mailbox", "create", "-u", user, "Spam")
			s.doveadm(message, "save", "-u", user, "-m", "Spam")
		}
		s.do("ada", "SELECT Spam", "MOVE * INBOX") // Before any sweep has seen it.
		for _, user := range []string{"bram", "chloe", "dev"} {
			s.doveadm(message, "save", "-u", user)
		}
		s.site.tallyfold(spam, "report", "--spam")
		s.sweep(3, "ada/INBOX/spam bram/Spam/spam chloe/Spam/spam dev/Spam/spam dev/Spam/spam", "--junk", "Spam")
		s.do("bram", "SELECT Spam", `STORE * -FLAGS (TallyfoldSwept TallyfoldWasJunk)`, "MOVE * INBOX") // As some programs do.
		s.sweep(0, "ada/INBOX/spam bram/INBOX/spam chloe/Spam/spam dev/Spam/spam dev/Spam/spam", "--junk", "Spam")
		if said, _ := s.trySweep("--junk", "Spam"); !strings.Contains(said, "ada: left 1") || !strings.Contains(said, "imapsieve_mailbox2_from") {
			t.Errorf("it says: %s", said)
		}
	})
}

func TestASweepLeavesWhatAnAdministratorHasFetched(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "U250", `^there is ada/Junk/spam \(<nil>\)$`, shownLogs) {
		return
	}
	s := startSweptSite(t, storages["maildir"], []string{"ada"})
	spam := letter("cheap.example", 0, pitch)
	s.doveadm("", "mailbox", "create", "-u", "ada", "Junk")
	s.doveadm(s.scanned("spam", spam), "save", "-u", "ada", "-m", "Junk")
	s.doveadm("", "move", "-u", "ada", "INBOX", "mailbox", "Junk", "all") // That runs no Sieve script.
	s.site.tallyfold(spam, "report", "--spam")
	if said, err := s.trySweep(); err != nil || strings.Contains(said, "queue_id=") || s.contents() != "ada/INBOX/spam" {
		t.Errorf("there is %s (%v)", s.contents(), err)
	}
}

func TestASweepTellsAnAccountFromItsCopy(t *testing.T) {
	inEachStorage(t, []string{"ada", "bram"}, func(t *testing.T, s sweptSite) {
		spam := letter("cheap.example", 0, pitch)
		messages := map[string]string{"spam": s.scanned("spam", spam), "letter": s.scanned("letter", letter("friend.example", 0, news))}
		s.doveadm(messages["spam"], "save", "-u", "ada")
		home := func(user string) string { return strings.TrimSpace(s.doveadm("", "user", "-f", "home", user)) }
		if output, err := run(t, "", "/bin/cp", "-a", home("ada")+"/.", home("bram")); err != nil {
			t.Fatal(err, output)
		}
		for user, order := range map[string][]string{"ada": {"spam", "letter"}, "bram": {"letter", "spam"}} {
			for _, name := range order {
				s.doveadm(messages[name], "save", "-u", user)
			}
		}
		before := s.contents()
		s.site.tallyfold(spam, "report", "--spam")
		s.sweep(4, "ada/INBOX/letter ada/Junk/spam ada/Junk/spam bram/INBOX/letter bram/Junk/spam bram/Junk/spam")
		s.site.tallyfold(spam, "report", "--undo")
		s.sweep(4, before)
	})
}

func TestASweepMakesJunkThoughThatIsAParentAlready(t *testing.T) {
	t.Parallel()
	s, spam := startSweptSite(t, storages["maildir"], []string{"ada"}), letter("cheap.example", 0, pitch)
	s.doveadm("", "mailbox", "create", "-u", "ada", "Junk.Old")
	s.doveadm(s.scanned("spam", spam), "save", "-u", "ada")
	s.site.tallyfold(spam, "report", "--spam")
	s.sweep(1, "ada/Junk/spam")
}

func TestASweepTakesOddNamesAndOddMail(t *testing.T) {
	const junk = "Müll & [Спам]"
	users := []string{"ada.b+c@relay.example", "alias", "-dash", "zoë", "b*", "bram"}
	inEachStorage(t, users, func(t *testing.T, s sweptSite) {
		spam := letter("cheap.example", 0, pitch)
		odd := s.scanned("odd", "Message-ID: <\xe9\xff\"\\\x01\x1b[2J@sender.example>\nReceived: from \xc3\x28 \x7f\x02\n"+letter("friend.example", 0, news))
		message := s.scanned("spam", "Message-ID: <caf\xe9 \"1\"@sender.example>\nReceived: by \xff\n"+spam)
		s.doveadm(message, "save", "-u", "b*")
		s.doveadm("", "expunge", "-u", "bram", "mailbox", "INBOX", "all") // That name fits him too.
		s.doveadm(odd, "save", "-u", "bram")
		for _, user := range []string{users[0], "-dash", "zoë"} {
			s.doveadm(odd, "save", "-u", user)
			s.doveadm(message, "save", "-u", user)
		}
		before := s.contents()
		after := strings.Split(strings.ReplaceAll(strings.ReplaceAll(before, "INBOX/spam", "JUNK/spam"), " ", "\n"), "\n")
		slices.Sort(after)
		s.site.tallyfold(spam, "report", "--spam")
		s.sweep(4, before, "--junk", junk, "--dry-run")
		s.sweep(4, strings.ReplaceAll(strings.Join(after, " "), "JUNK", junk), "--junk", junk)
		s.site.tallyfold(spam, "report", "--undo")
		s.sweep(4, before, "--junk", junk)
	})
}

func TestTheNextSweepFinishesOneThatWasKilled(t *testing.T) {
	inEachStorage(t, []string{"ada"}, func(t *testing.T, s sweptSite) {
		for i, step := range []string{"flags add -u ada TallyfoldSwept", "move", "flags add -u ada TallyfoldWasJunk", "flags remove"} {
			spam := letter("cheap.example", 0, fmt.Sprintf("%shttps://%c.example/\n", pitch, 'a'+i))
			s.doveadm(s.scanned("spam", spam), "save", "-u", "ada")
			killer, kills := s.through(`case "$*" in "`+step+`"*) kill -KILL $PPID; exit; esac`), 0
			for _, way := range [][2]string{{"--spam", "Junk"}, {"--undo", "INBOX"}} {
				s.site.tallyfold(spam, "report", way[0])
				if _, err := s.trySweep(killer...); err != nil {
					kills++
				}
				eventually(t, func() error { _, err := s.trySweep(); return err })
				s.sweep(0, "ada/"+way[1]+"/spam")
			}
			if kills == 0 {
				t.Errorf("it was not killed at %s", step)
			}
			s.doveadm("", "expunge", "-u", "ada", "mailbox", "INBOX", "all")
		}
	})
}

func TestASweepYieldsToAnotherAndToAReader(t *testing.T) {
	inEachStorage(t, []string{"ada"}, func(t *testing.T, s sweptSite) {
		spam, gate := letter("cheap.example", 0, pitch), t.TempDir()+"/open"
		s.doveadm(s.scanned("read", spam), "save", "-u", "ada")
		s.doveadm(s.scanned("spam", spam), "save", "-u", "ada")
		s.site.tallyfold(spam, "report", "--spam")
		first := startDaemon(t, "tallyfold", append([]string{"sweep", "--dir", s.node},
			s.through(`[ "$1" != move ] || { touch `+gate+`.reached; until [ -e `+gate+` ]; do sleep 0.1; done; }`)...)...)
		eventually(t, func() error { _, err := os.Stat(gate + ".reached"); return err })
		must(t, first.cmd.Process.Kill()) // Its doveadm lives on.
		if output, err := s.trySweep(); err == nil || !strings.Contains(output, "another sweep is running") {
			t.Fatalf("%v: %s", err, output)
		}
		s.do("ada", "SELECT INBOX", `STORE 1 +FLAGS \Seen`)
		must(t, os.WriteFile(gate, nil, 0o600))
		eventually(t, func() error { _, err := s.trySweep(); return err })
		s.sweep(0, "ada/INBOX/read ada/Junk/spam")
	})
}
