//go:build mail

package mail

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
)

// settings returns all that main.cf and master.cf say.
func (r *relay) settings() string {
	r.t.Helper()
	return r.postconf("-n") + r.postconf("-M")
}

func (r *relay) postconf(args ...string) string {
	r.t.Helper()
	output, err := run(r.t, "", "/usr/sbin/postconf", append([]string{"-c", r.dir}, args...)...)
	if err != nil {
		r.t.Fatalf("postconf: %v\n%s", err, output)
	}
	return output
}

func succeed(t testing.TB, args ...string) string {
	t.Helper()
	output, err := run(t, "", "tallyfold", args...)
	if err != nil {
		t.Fatalf("tallyfold %s: %v\n%s", strings.Join(args, " "), err, output)
	}
	return output
}

// connect leaves the test message in the mailbox.
func (r *relay) connect(flags ...string) string {
	r.t.Helper()
	return succeed(r.t, append([]string{"connect", "postfix", "--config", r.dir, "--service", r.smtp, "--milter", r.milterAddress, "--to", "reader@" + r.domain}, flags...)...)
}

// unconnected is a Postfix that has these settings, and none of ours.
func unconnected(settings string, services ...string) relayOptions {
	o := relayOptions{settings: "smtpd_milters =\n" + settings, services: [][]string{{"-M", "pickup/unix=pickup unix n - n 1 1 pickup"}}}
	for _, line := range services {
		o.services = append(o.services, strings.SplitN(line, " ", 2))
	}
	return o
}

func TestConnectMakesTheSettingsOfTheGuide(t *testing.T) {
	t.Parallel()
	site := setUpAlone(t)
	byHand, fresh := site.host("mx", byTheGuide(t)), site.host("mx", unconnected(""))
	expectAll(t, byHand.connect("--dry-run"), `^Nothing in .* needs to change`)
	before := fresh.settings()
	if t.Log("\n" + fresh.connect("--dry-run")); fresh.settings() != before {
		t.Error("a dry run has changed the settings")
	}
	expectAll(t, fresh.connect(), `Postfix reaches the milter, and the milter reaches its node`, `queued as \w+`)
	expectAll(t, fresh.collect(1)[0], `X-Tallyfold: not_popular`, `Subject: Tallyfold is connected`)
	for _, name := range strings.Fields("header_checks mime_header_checks nested_header_checks requeued_header_checks smtp_header_checks lmtp_header_checks") {
		if got, want := fresh.postconf("-x", name), byHand.postconf("-x", name); got != want {
			t.Errorf("it has %s, and the guide %s", got, want)
		}
	}
	got, want := fresh.postconf("-P"), byHand.postconf("-P")
	if !lo.ElementsMatch(strings.Split(strings.ReplaceAll(got, fresh.smtp, ""), "\n"), strings.Split(strings.ReplaceAll(want, byHand.smtp, ""), "\n")) {
		t.Errorf("its services have\n%s, and the guide's\n%s", got, want)
	}
}

func TestConnectKeepsASitesOwnSettingsAndUndoesItself(t *testing.T) {
	const (
		ownChecks = "header_checks = regexp:{ { /^X-Bad:/ REJECT our own check } }\n"
		ownMilter = "smtpd_milters = { inet:$OTHER, default_action=tempfail }\nnon_smtpd_milters = $smtpd_milters\n"
	)
	for name, o := range map[string]relayOptions{
		"in main.cf":   unconnected(ownChecks + ownMilter + "smtp_header_checks = regexp:{ { /^X-Secret:/ IGNORE } }\n"),
		"in master.cf": unconnected("own = regexp:{ { /^X-Bad:/ REJECT our own check } }\n", "-M inbound/unix=inbound unix n - n - 0 cleanup -o header_checks=$own", "-P smtp/inet/cleanup_service_name=inbound", "-P smtp/inet/smtpd_milters=inet:$OTHER"),
		"behind postscreen": unconnected(ownChecks+ownMilter+"postscreen_access_list = static:permit\npostscreen_cache_map =\n",
			"-F smtp/inet/command=postscreen", "-F smtp/inet/process_limit=1", "-M smtpd/pass=smtpd pass - - n - - smtpd"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const rule = `rspamd_config.OWN = { score = 20, callback = function(task) return task:has_header("X-Worse") end }`
			site := setUpAlone(t)
			other := rspamdBefore(t, site.scan, strings.Replace(rspamdKeysSite, `worker "normal" {`, rspamdAsMilter, 1), "local MILTER_AHEAD = false", "local MILTER_AHEAD = true\n"+rule)
			o.settings = strings.ReplaceAll(o.settings, "$OTHER", other)
			for _, edit := range o.services {
				edit[1] = strings.ReplaceAll(edit[1], "$OTHER", other)
			}
			r, spam := site.host("mx", o), letter("watches.example", 0, pitch)
			site.tallyfold(spam, "report", "--spam")
			ownStillWork := func() {
				t.Helper()
				r.expect("reader", "X-Bad: yes\n"+spam, "550 .*our own check")
				r.expect("reader", "X-Worse: yes\n"+spam, "554 ")
			}
			ownStillWork()
			before := r.settings()

			r.connect()
			r.collect(1)
			r.expect("reader", "X-Tallyfold: known\n"+spam, local(client.Spam, 4))
			ownStillWork()
			expectAll(t, r.connect("--dry-run"), `^Nothing in .* needs to change`)

			r.connect("--undo")
			if after := r.settings(); after != before {
				t.Errorf("it had\n%s\nand has\n%s", before, after)
			}
			r.await("reader", spam, "delivered []")
			ownStillWork()
		})
	}
}

func TestConnectTakesFilesAsEditorsSaveThem(t *testing.T) {
	t.Parallel()
	r := setUpAlone(t).host("mx", unconnected(""))
	resave := func(edit func(string) string) {
		for _, name := range []string{"main.cf", "master.cf"} {
			text, err := os.ReadFile(filepath.Join(r.dir, name))
			must(t, err)
			putFile(t, r.dir, name, edit(string(text)))
		}
	}
	before := r.settings()
	for name, edit := range map[string]func(string) string{
		"no last line end": strings.TrimSpace,
		"CRLF":             func(text string) string { return strings.ReplaceAll(text, "\n", "\r\n") },
	} {
		resave(edit)
		r.connect()
		expectAll(t, r.collect(1)[0], `X-Tallyfold: not_popular`)
		r.connect("--undo")
		if after := r.settings(); after != before {
			t.Fatalf("with %s it had\n%s\nand has\n%s", name, before, after)
		}
	}

	r.postconf("-e", "header_checks = regexp:{ { /^X-Bad:/ REJECT d\xe9sol\xe9 } }")
	before = r.settings()
	output, err := run(t, "", "tallyfold", "connect", "postfix", "--config", r.dir, "--service", r.smtp, "--milter", r.milterAddress)
	if err == nil || !strings.Contains(output, "not UTF-8") || r.settings() != before {
		t.Errorf("with Latin-1: %v: %s", err, output)
	}
}

func TestUndoKeepsWhatTheOperatorHasAddedSince(t *testing.T) {
	t.Parallel()
	r := setUpAlone(t).host("mx", unconnected(""))
	r.connect()
	const check = "regexp:{ { /^X-Bad:/ REJECT } }"
	r.postconf("-e", "smtpd_milters = $tallyfold, inet:127.0.0.1:1 $tallyfold", "common_header_checks = regexp:{ { /^X-Tallyfold:/ IGNORE } }, "+check)
	r.connect("--undo")
	if got := r.settings(); !strings.Contains(got, "\nsmtpd_milters = inet:127.0.0.1:1\n") || !strings.Contains(got, "\nheader_checks = "+check+"\n") || strings.Contains(strings.ToLower(strings.ReplaceAll(got, r.dir, "")), "tallyfold") {
		t.Errorf("it has\n%s", got)
	}
}

func TestDoctorFindsEachBreakInThePathOfMail(t *testing.T) {
	t.Parallel()
	n := start(t, "claim")
	r := n.relay(0, unconnected(""))
	diagnose := func(want string) {
		t.Helper()
		output := awaitOutput(t, want, "", "tallyfold", "doctor", "--dir", n.nodeDir(0), "--postfix", r.dir, "--service", r.smtp)
		if strings.HasPrefix(want, "FAIL") && !strings.Contains(output, "a check failed") {
			t.Errorf("it has passed:\n%s", output)
		}
	}
	diagnose("FAIL  postfix     its smtpd_milters lack Tallyfold")
	r.connect()
	r.collect(1)
	diagnose("ok    postfix     mail at " + r.smtp + " reaches the milter, and the milter reaches its node")
	r.postconf("-e", "header_checks =")
	diagnose("warn  postfix     mail reaches the node, but these settings are missing: header_checks")
	r.milter.stop()
	diagnose("FAIL  postfix     mail at " + r.smtp + "/inet passes unchecked: the milter at")
	if output, err := run(t, "", "tallyfold", "connect", "postfix", "--config", r.dir); err == nil || !strings.Contains(output, "no milter answers") {
		t.Errorf("with no milter, connect says %s", output)
	}
	r.startMilter()
	must(t, n.Kill(0))
	diagnose("FAIL  postfix     the milter gets no answer from its node")
	r.collect(0)
}

func TestAStrangersProbeLearnsNothing(t *testing.T) {
	t.Parallel()
	o := byTheGuide(t)
	o.settings += anyClientMayPose
	r := setUpAlone(t).host("mx", o)
	for client, want := range map[string]bool{"127.0.0.1": true, "192.0.2.7": false} {
		output, _ := run(t, "", "swaks", "--server", r.smtp, "--xclient-addr", client, "--from", "probe@tallyfold.invalid", "--to", "reader@"+r.domain, "--quit-after", "RCPT")
		if strings.Contains(output, "Tallyfold:") != want {
			t.Errorf("%s is told:\n%s", client, output)
		}
	}
}

func TestConnectRspamd(t *testing.T) {
	t.Parallel()
	site, dir, address := setUpAlone(t), openDir(t), freeAddress(t)
	const own = `rspamd_config.OWN = { score = 1, callback = function() return true end }` + "\n"
	putFile(t, dir, "tlds", "com\norg\n")
	putFile(t, dir, "rspamd.local.lua", own)
	config := putFile(t, dir, "rspamd.conf", fmt.Sprintf(strings.Replace(rspamdKeysSite, "tallyfold.lua", "rspamd.local.lua", 1), dir, address))
	var rspamd *daemon
	restart := func() {
		if rspamd != nil {
			rspamd.stop()
		}
		rspamd = startDaemon(t, "rspamd", "--no-fork", "--insecure", "--config", config, "--var", "DBDIR="+dir)
		awaitListening(t, address)
	}
	mx := site.host("mx", unconnected(""))
	connect := func(flags ...string) string {
		return succeed(t, append([]string{"connect", "rspamd", "--config", dir, "--rspamd", address, "--postfix", mx.dir}, flags...)...)
	}
	diagnose := func(want string) {
		awaitOutput(t, want, "", "tallyfold", "doctor", "--dir", site.dir, "--rspamd", address)
	}
	spam := letter("watches.example", 0, pitch)
	site.tallyfold(spam, "report", "--spam")

	restart()
	expectAll(t, connect("--scan", site.scan), `\+ dofile\(`, `Now restart Rspamd`)
	diagnose("FAIL  rspamd      the Rspamd that runs has not loaded the recipe")
	restart()
	expectAll(t, connect(), `Nothing in`, `shown a test message to the scan port`)
	expectAll(t, awaitOutput(t, "TALLYFOLD_SPAM (4.00)", spam, "rspamc", "--connect", address), `OWN \(1.00\)`)
	site.program.stop()
	diagnose("FAIL  rspamd      the scan port gives Rspamd no answer")
	site.start()

	// The operator's choices outlast the change to a milter ahead.
	recipe := filepath.Join(dir, "local.d/tallyfold.lua")
	text, err := os.ReadFile(recipe)
	must(t, err)
	putFile(t, filepath.Dir(recipe), "tallyfold.lua", strings.NewReplacer(`SPAM", score = 4`, `SPAM", score = 5.5`, "SECONDS = 6", "SECONDS = 9").Replace(string(text)))
	mx.connect()
	expectAll(t, connect(), `lua:\n- local MILTER_AHEAD = false\n\+ local MILTER_AHEAD = true\nNow restart`)
	restart()
	diagnose("ok    rspamd      it scores the milter's header")
	awaitOutput(t, "TALLYFOLD_SPAM (5.50)", "X-Tallyfold: spam\n"+spam, "rspamc", "--connect", address)

	connect("--undo")
	if left, _ := os.ReadFile(filepath.Join(dir, "rspamd.local.lua")); string(left) != own || fileExists(recipe) {
		t.Errorf("after the undo it has %s", left)
	}
	putFile(t, dir, "rspamd.local.lua", "this is not Lua\n")
	if output, err := run(t, "", "tallyfold", "connect", "rspamd", "--config", dir); err == nil || !strings.Contains(output, "as they were") || fileExists(recipe) {
		t.Errorf("with settings that Rspamd refuses: %s", output)
	}
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func TestTheLinesForMailcowWorkInPostfix(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../../docs/suites.md")
	must(t, err)
	site, spam := setUpAlone(t), letter("watches.example", 0, pitch)
	strict := strings.NewReplacer(`worker "normal" {`, rspamdAsMilter, "greylist = 4; add_header = 6; reject = 15;", "reject = 3;")
	rspamd := rspamdBefore(t, site.scan, strict.Replace(rspamdKeysSite), "MILTER_AHEAD = false", "MILTER_AHEAD = true")
	lines := regexp.MustCompile(`(?m)^    tallyfold = .*\n(    .*\n)+`).FindString(string(guide))
	r := site.host("mx", relayOptions{settings: strings.NewReplacer("    ", "", "172.22.1.1:7402", site.milter, "rspamd:9900", rspamd).Replace(lines)})
	r.expect("reader", "X-Tallyfold: spam\n"+spam, unscored)
	site.tallyfold(spam, "report", "--spam")
	r.expect("reader", spam, "554 ")
	site.program.stop()
	r.expect("reader", "X-Tallyfold: spam\n"+spam, `delivered \[\]`)
}
