//go:build mail

package mail

import (
	"regexp"
	"strings"
	"syscall"
	"testing"

	"tallyfold.org/tallyfold/client"
)

// deliverAndSave returns a message's queue id, and the file that its reader saves.
func (r *relay) deliverAndSave(user, message string) (id, file string) {
	r.t.Helper()
	_, id, _ = strings.Cut(r.send(user, message), "queued as ")
	return strings.TrimSpace(id), putFile(r.t, r.t.TempDir(), "saved.eml", r.collect(1)[0])
}

func expectAll(t *testing.T, text string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(text) {
			t.Errorf("want %q in:\n%s", pattern, text)
		}
	}
}

// takeAdvice gives the command that why has suggested, as an operator who pastes it would.
func takeAdvice(t *testing.T, advice, command string) string {
	t.Helper()
	line := regexp.MustCompile(`tallyfold (` + command + ` .*)`).FindStringSubmatch(advice)
	if line == nil {
		t.Fatalf("it does not suggest %s:\n%s", command, advice)
	}
	output, err := run(t, "", "/bin/sh", "-c", programPath(t, "tallyfold")+" "+line[1])
	if err != nil {
		t.Fatalf("%s: %v\n%s", line[0], err, output)
	}
	return output
}

func TestAloneWhyExplainsANearCopyAfterARestartAndItsAdviceWorks(t *testing.T) {
	t.Parallel()
	site := setUpAlone(t)
	mx, users := site.host("mx", byTheGuide(t)), startMailUsers(t, site.scan)
	early, _ := mx.deliverAndSave("ada", personalised(0))
	users.junk("ada", personalised(0))
	users.junk("bram", personalised(1))
	near := "Message-ID: <7@watches.example>\n" + letter("watches.example", 0, pitch+"Hurry.\n")
	id, file := mx.deliverAndSave("carl", near)
	must(t, site.program.signal(syscall.SIGTERM))
	awaitOutput(t, "msg=stopped\n", "", "/bin/cat", site.program.logPath)
	site.program.stop()
	site.start()

	expectAll(t, site.tallyfold("", "why", early), `no score, as not_popular`)
	for _, name := range []string{id, file} {
		expectAll(t, site.tallyfold("", "why", name), `"For you" from "office@watches.example" to "carl@relay0.example"`,
			`Came: +20.* UTC, to the server "mx.relay0.example", as "`+id, `Score: +2, as suspect`, `reported mail with a passage of its text`,
			`this site's own`, `user "bram" reported it at 20`, `user "ada" reported it at 20`)
	}
	advice := site.tallyfold("", "why", file)
	t.Log("\n" + advice)
	expectAll(t, takeAdvice(t, advice, "report --undo"), `withdrawn; reports=2\n`)
	mx.expect("carl", near, unscored)
	expectAll(t, site.tallyfold("", "why", file), `Score: +2, as suspect`, `withdrawn since`, `another copy would get no score`)
}

func TestWhyExplainsANetworksMarkAndColleaguesSeeTheRequestToClearIt(t *testing.T) {
	t.Parallel()
	n, spam := start(t, "claim"), letter("watches.example", 0, pitch)
	r := n.relay(0, byTheGuide(t))
	key := n.listAsSpam("claim", spam)
	r.expect("reader", spam, marked(client.Spam, "claim"))
	id, file := r.deliverAndSave("reader", spam)
	at := func(node int, want string, args ...string) string {
		t.Helper()
		return awaitOutput(t, want, "", "tallyfold", append(args, "--dir", n.nodeDir(node))...)
	}
	expectAll(t, at(0, "Score:", "why", id), `4, as spam`, `4 relays have reported this very message`, `listed now with 4 relays, counted at about 20`, `Copies: +\d+ at this site`)
	expectAll(t, at(0, "withdrawn", "report", "--undo", file), `withdrawn; reports=1; shared=yes`, `The network keeps this relay's word`)
	advice := at(0, "Score:", "why", file)
	t.Log("\n" + advice)

	first := strings.Fields(takeAdvice(t, advice, "clear"))[1][:len(key)]
	expectAll(t, at(5, "To clear:", "status"), first+`, by 1 of 3 members`)
	awaitOutput(t, "\ntallyfold_clear_requests 1\n", "", "curl", "--silent", "--noproxy", "*", n.API(5)+"/metrics")
	if own := at(0, "State:", "status"); strings.Contains(own, "To clear:") {
		t.Errorf("its own request waits for node 0:\n%s", own)
	}
	at(5, "Asked:", "clear", first)
	at(6, "Asked:", "clear", first)
	awaitOutput(t, "\ntallyfold_clear_requests 0\n", "", "curl", "--silent", "--noproxy", "*", n.API(3)+"/metrics")
	r.await("reader", spam, "delivered [cleared")
	expectAll(t, at(0, "Now:", "why", file), `another copy would get no score, as cleared`)
}

// That is what a reader asks of mail that a sweep has moved.
func TestWhyExplainsReportsThatCameAfterAMessage(t *testing.T) {
	t.Parallel()
	n, spam := start(t, "claim"), letter("watches.example", 0, pitch)
	r, site := n.relay(4, relayOptions{}), &loneSite{t: t, dir: n.nodeDir(4)}
	_, id, _ := strings.Cut(strings.TrimSpace(r.send("reader", spam)), "queued as ")
	names := []string{id, putFile(t, t.TempDir(), "saved.eml", r.collect(1)[0])}
	site.tallyfold(spam, "report", "--spam")
	for _, name := range names {
		expectAll(t, site.tallyfold("", "why", name), `Score: +no score`, `Now: +another copy would get 4, as spam`, `the operator reported it`, `tallyfold report --undo`)
	}
	n.listAsSpam("claim", spam)
	for _, name := range names {
		expectAll(t, awaitOutput(t, "tallyfold clear", "", "tallyfold", "why", name, "--dir", site.dir), `Now: +another copy would get 4, as spam`, `relays have reported this very message`)
	}
}
