//go:build mail

package mail

// This file tests that the milter, why, sweep and watch say the same of one message.

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
)

func TestTheMilterWhySweepAndWatchAgree(t *testing.T) {
	t.Parallel()
	s := startSweptSite(t, storages["maildir"], []string{"ada"})
	forReader := func(i int) string {
		return letter("club.example", 0, fmt.Sprint(news, "https://mailer.example/leave?u=10", i, "\n"))
	}
	for i := range 10 {
		s.relay.fate(fmt.Sprint("user", i), forReader(i))
	}
	early := s.scanned("news", forReader(10))
	s.doveadm(early, "save", "-u", "ada")
	id := regexp.MustCompile(`\sid (\w+)`).FindStringSubmatch(early)[1]
	watcher := startDaemon(t, "tallyfold", "watch", "--json", "--dir", s.node)
	agree := func(status, folder string) {
		t.Helper()
		s.relay.expect("reader", forReader(11), `delivered \[`+status)
		expectAll(t, s.site.tallyfold(early, "why", "-"), `Score: +1, as related`, `another copy would get [^\n]*as `+status)
		if said := s.site.tallyfold("", "why", id); strings.Contains(said, "report --undo") != (status == client.Spam) {
			t.Errorf("another copy is %s, and why says:\n%s", status, said)
		}
		s.sweep(1, "ada/"+folder+"/news")
	}
	junk := func() {
		for i, user := range []string{"bram", "chloe"} {
			s.site.tallyfold(forReader(i), "report", "--spam", "--user", user)
		}
	}
	named := func(times int) {
		t.Helper()
		eventually(t, func() error {
			if got := len(regexp.MustCompile(`"listed".*"`+id+`"`).FindAllString(watcher.output(), -1)); got != times {
				return fmt.Errorf("watch has listed it %d times, want %d", got, times)
			}
			return nil
		})
	}
	junk()
	agree(client.Spam, "Junk")
	named(1)
	expectAll(t, s.site.tallyfold(early, "report", "--undo"), `withdrawn; reports=2`)
	agree(client.Related, "INBOX")
	awaitOutput(t, `"withdrawn"`, "", "/bin/cat", watcher.logPath)
	junk()
	agree(client.Spam, "Junk")
	named(2)
	s.site.tallyfold("", "allow", "spoofable-sender", "office@club.example")
	agree(client.Allowed, "INBOX")
}

func TestOnlyAMoveToTheTrashLeavesAReportStanding(t *testing.T) {
	t.Parallel()
	site := setUpAlone(t)
	users := startMailUsers(t, site.scan)
	for i, folder := range []string{"Trash", "bin", "INBOX.Trash", `"Deleted Items"`, "Junk.Old", "Robin", "Holidays.Cabin", "Undeleted", "Junkers", "NotSpam"} {
		spam, user := letter("cheap.example", 0, fmt.Sprintf("%shttps://%c.example/\n", pitch, 'a'+i)), fmt.Sprint("user", i)
		users.junk(user, spam)
		users.moveFromJunk(user, folder)
		const trashes = 5
		expectAll(t, site.tallyfold(spam, "report", "--undo"), lo.Ternary(i < trashes, "withdrawn", "not_reported"))
	}
}

func TestOnlyTheSitesOwnReadersOfStrangersMailAreCounted(t *testing.T) {
	t.Parallel()
	site := setUpAlone(t)
	mx := site.host("mx", relayOptions{settings: "mynetworks = 127.0.0.0/8\ndefer_transports = smtp\n"})
	tenAt := func(domain string) string {
		return strings.Join(lo.Times(10, func(i int) string { return fmt.Sprint("user", i, "@", domain) }), ",")
	}
	for i, tc := range []struct{ from, to, want string }{
		{"robot@far.example", tenAt("far.example"), client.NotPopular},
		{"ada@" + mx.domain, tenAt(mx.domain), client.NotPopular},
		{"office@far.example", tenAt(mx.domain) + `,"front desk"@` + mx.domain, client.Related},
	} {
		message := letter("club.example", 0, pitch+strings.Repeat("and so on for ever ", i)+[]string{"one", "two", "three"}[i]+"\n")
		awaitOutput(t, "queued as", strings.ReplaceAll(message, "\n", "\r\n")+".", "swaks", "--server", mx.smtp, "--helo", "client.example",
			"--from", tc.from, "--to", tc.to, "--no-data-fixup", "--suppress-data", "--data", "-")
		expectAll(t, site.tallyfold(message, "why", "-"), `If it came now: [^\n]*as `+tc.want)
	}
}

func TestAUsersLastWordInAnOutageReachesTheNode(t *testing.T) {
	t.Parallel()
	site := setUpAlone(t)
	users := startMailUsers(t, site.scan)
	spam := func(name string) string { return letter("cheap.example", 0, pitch+"https://"+name+".example/\n") }
	users.junk("ada", spam("rescued"))
	site.program.stop()
	users.moveFromJunk("ada", "INBOX")
	users.junk("ada", spam("regretted"))
	users.moveFromJunk("ada", "INBOX")
	users.junk("ada", spam("junked"))
	site.start()
	eventually(t, func() error {
		for name, want := range map[string]string{"rescued": client.NotPopular, "regretted": client.NotPopular, "junked": client.Related} {
			if said := site.tallyfold(spam(name), "why", "-"); !regexp.MustCompile(`If it came now: [^\n]*as ` + want).MatchString(said) {
				return fmt.Errorf("of the %s one it says:\n%s", name, said)
			}
		}
		return nil
	})
}
