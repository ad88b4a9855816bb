//go:build mail

package mail

// This file connects generated sites, edits them and undoes that. postconf holds each against a twin that was only edited.

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/mail/connect"
)

var generatedSites = flag.Uint64("sites", 60, "how many sites to generate for `connect postfix`")

// padded is a rule whose meaning lies in its white space.
const padded = "regexp:{ {/^Subject:.*      \t/ REJECT padded} }"

// config is the folder of a Postfix that does not run.
type config struct {
	t   *testing.T
	dir string
}

func (c config) text() map[string]string {
	all := map[string]string{}
	for _, entry := range lo.Must(os.ReadDir(c.dir)) {
		all[entry.Name()] = string(lo.Must(os.ReadFile(filepath.Join(c.dir, entry.Name()))))
	}
	return all
}

func (c config) postconf(args ...string) string {
	c.t.Helper()
	for _, name := range []string{"main.cf", "master.cf"} { // Postfix waits for a file that is new to settle.
		must(c.t, os.Chtimes(filepath.Join(c.dir, name), time.Time{}, time.Now().Add(-time.Hour)))
	}
	output, err := run(c.t, "", "/usr/sbin/postconf", append([]string{"-c", c.dir}, args...)...)
	if err != nil {
		c.t.Fatalf("postconf %q: %v\n%s", args, err, output)
	}
	return strings.TrimSpace(regexp.MustCompile(`.*: warning: .*\n`).ReplaceAllString(output, ""))
}

// meaning has each parameter, and the last entry of each service, without variables or commas.
func (c config) meaning() map[string]string {
	all := map[string]string{}
	plain := func(line string) []string { return strings.Fields(strings.ReplaceAll(line, ",", " ")) }
	for line := range strings.Lines(c.postconf("-x")) {
		all[plain(line)[0]] = strings.Join(plain(line)[2:], " ")
	}
	for line := range strings.Lines(c.postconf("-Mx")) {
		all[plain(line)[0]+"/"+plain(line)[1]] = strings.Join(plain(line), " ")
	}
	return lo.OmitByKeys(all, []string{"config_directory", "process_id"})
}

// seenBy returns a parameter as a service has it. postconf is shown the service's options as those of main.cf.
func (c config) seenBy(service string, names ...string) string {
	entries := strings.Split(c.postconf("-M", service), "\n")
	args := []string{"-xh"}
	for _, option := range regexp.MustCompile(`-o (?:\{(\w+=(?:[^{}]|\{(?:[^{}]|\{[^{}]*\})*\})*)\}|(\S+))`).FindAllStringSubmatch(entries[len(entries)-1], -1) {
		args = append(args, "-o", option[1]+option[2])
	}
	return strings.Join(strings.Fields(strings.NewReplacer(",", " ", "\n", " | ").Replace(c.postconf(append(args, names...)...))), " ")
}

func (c config) change(undo bool) error {
	postfix, err := connect.ReadPostfix(c.t.Context(), c.dir)
	must(c.t, err)
	var plan *connect.Plan
	if undo {
		plan, err = postfix.PlanUndo(c.t.Context())
	} else {
		plan, err = postfix.Plan(c.t.Context(), "", "")
	}
	if err == nil {
		_, err = plan.Apply()
	}
	return err
}

func (c config) addLine(file, line string) {
	putFile(c.t, c.dir, file, strings.TrimSuffix(c.text()[file], "\n")+"\n"+line+"\n")
}

func (c config) extend(name, item string) {
	c.postconf("-e", name+" = "+c.postconf("-h", name)+" "+item)
}

// generate returns the files of a site, its service for strangers, and the setting for which it must be refused, if any.
func generate(r *rand.Rand) (main, master, smtpd, obstacle string) {
	one := func(choices ...string) string { return choices[r.IntN(len(choices))] }
	sometimes := func(text string) string { return one(text, "", "") }
	checks := func() string {
		return one("regexp:/etc/own", padded, "pcre:/a,\n\t# why\n\n  "+padded+" ", "$tables", "${tables} regexp:/b", "", "\n  regexp:/next-line")
	}
	set := func(name, value string) string { return name + one(" = ", "=", "\t=  ") + value + "\n" }
	lines := []string{
		"compatibility_level = 3.6\n", "# caf\xe9\n\n", set("tables", "regexp:/t"),
		sometimes(set("header_checks", "regexp:/overridden")), one(set("header_checks", checks()), set("header_checks", checks()), ""),
		sometimes(set("mime_header_checks", one("$header_checks", "regexp:/m, $(header_checks)", "regexp:/m"))),
		sometimes(set(one("smtp_header_checks", "milter_header_checks", "body_checks"), one("$header_checks", padded))),
		sometimes(set("smtpd_milters", one("", "inet:127.0.0.1:8891", "{ inet:127.0.0.1:8891,\n   default_action=accept }\n#off\n unix:/b"))),
		sometimes(set("non_smtpd_milters", one("$smtpd_milters", "unix:/c", ""))),
		sometimes(set("message_drop_headers", one("bcc, Return-Path, Disposition-Notification-To", "bcc"))),
		sometimes(set("local_header_rewrite_clients", "permit_mynetworks")), sometimes(set("milter_macro_daemon_name", "MTA")),
	}
	r.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	if r.IntN(10) == 0 {
		obstacle = one("smtpd_milter_maps", "smtpd_proxy_filter", "receive_override_options", "tallyfold", "common_header_checks", "requeued_header_checks")
		lines = append(lines, set(obstacle, lo.Ternary(obstacle == "receive_override_options", "no_milters", "static:x")))
	}
	option := func(name, value string) string {
		forms := []string{" -o { " + name + " =  " + value + " }", "\n#  -o off=1\n\t-o {" + name + "=" + value + "}"}
		if !strings.Contains(value, " ") {
			forms = append(forms, " -o "+name+"="+value, "\n  -o "+name+"="+value)
		}
		if !strings.ContainsAny(name+value, " o") { // postconf misreads any other in this form.
			forms = append(forms, " -o"+name+"="+value)
		}
		return one(forms...)
	}
	options := sometimes(" -v") + sometimes(option("smtpd_milters", one("", "unix:/d", "unix:/d, unix:/e"))) + sometimes(option("cleanup_service_name", "own")) + sometimes(" ")
	smtpd, master = "smtp/inet", "smtp  inet n - y - - smtpd"+options+"\n"
	if r.IntN(4) == 0 {
		smtpd, master = "smtpd/pass", "smtp inet n - y - 1 postscreen\nsmtpd pass - - y - - smtpd"+options+"\n"
	}
	master = sometimes("smtp inet n - n - - smtpd\n  -o smtpd_milters=\n") + master +
		"pickup unix n - y 60 1 pickup" + sometimes(option("cleanup_service_name", "own")) + "\n# a comment\n" +
		"cleanup   unix n - y - 0 cleanup\n" + sometimes("inbound unix - - n - - smtp\n") +
		"own unix n - y - 0 cleanup" + sometimes(option("header_checks", one("regexp:/s", padded, ""))) + sometimes(option("syslog_name", "own")) + "\n"
	save := []func(string) string{strings.Clone, strings.Clone, strings.TrimSpace, strings.NewReplacer("\n", "\r\n").Replace}[r.IntN(4)]
	return save(strings.Join(lines, "")), save(master), smtpd, obstacle
}

// An edit is made to a connected site and to its twin. If it needs something of ours, the undo must refuse, and name that.
type edit struct {
	needs string
	apply func(c config, connected bool)
}

var edits = []edit{
	{"", func(c config, _ bool) { c.extend("header_checks", "regexp:/later") }},
	{"", func(c config, _ bool) { c.extend("non_smtpd_milters", "unix:/later") }},
	{"", func(c config, _ bool) { c.postconf("-e", "smtpd_milters = unix:/instead") }},
	{"", func(c config, _ bool) { c.postconf("-e", "nested_header_checks = regexp:/instead") }},
	{"", func(c config, _ bool) { c.addLine("main.cf", "mime_header_checks = "+padded) }},
	{"", func(c config, _ bool) { c.addLine("main.cf", "# later\nmessage_size_limit = 1234") }},
	{"", func(c config, _ bool) { c.addLine("master.cf", "587 inet n - y - - smtpd\n  -o smtpd_milters=") }},
	{"", func(c config, _ bool) { c.postconf("-P", "pickup/unix/content_filter=later:") }},
	{"", func(c config, _ bool) { c.postconf("-F", "*/*/chroot=n") }},
	{"", func(c config, connected bool) {
		c.extend(lo.Ternary(connected, "common_header_checks", "header_checks"), "regexp:/later")
	}},
	{"2525/inet/smtpd_milters", func(c config, _ bool) {
		c.addLine("master.cf", "2525 inet n - y - - smtpd -o smtpd_milters=${tallyfold}")
	}},
	{"body_checks", func(c config, _ bool) { c.postconf("-e", "body_checks = $common_header_checks") }},
	{"requeued_header_checks", func(c config, _ bool) { c.extend("requeued_header_checks", "regexp:/later") }},
	{"2526/inet/cleanup_service_name", func(c config, connected bool) {
		c.addLine("master.cf", "2526 inet n - y - - smtpd -o cleanup_service_name="+c.seenBy("pickup/unix", "cleanup_service_name"))
	}},
	{"/unix/body_checks", func(c config, _ bool) {
		c.postconf("-P", c.seenBy("pickup/unix", "cleanup_service_name")+"/unix/body_checks=regexp:/later")
	}},
}

// checkConnected holds what each way in does to mail against what the twin's does.
func checkConnected(t *testing.T, site, twin config, smtpd string) {
	ours := regexp.MustCompile(`\{ inet:127.0.0.1:7402 [^}]*\}|regexp:\{ \{ /\^X-Tallyfold:[^}]*\} \}`)
	same := func(here, there string, mayHaveOurs bool, names ...string) string {
		got, want := site.seenBy(here, names...), twin.seenBy(there, names...)
		if own := lo.Ternary(mayHaveOurs, ours.ReplaceAllString(got, ""), got); !slices.Equal(strings.Fields(own), strings.Fields(want)) {
			t.Errorf("%s has %s = %s, and had %s", here, names, got, want)
		}
		return got
	}
	if got := same(smtpd, smtpd, true, "smtpd_milters"); len(ours.FindAllString(got, -1)) != 2 {
		t.Errorf("the milters are %s", got)
	}
	same(smtpd, smtpd, false, "local_header_rewrite_clients", "smtp_header_checks")
	same("own/unix", "own/unix", false, "mime_header_checks", "nested_header_checks", "milter_header_checks", "body_checks")
	for _, way := range []string{smtpd, "pickup/unix"} {
		here, there := site.seenBy(way, "cleanup_service_name")+"/unix", twin.seenBy(way, "cleanup_service_name")+"/unix"
		if got := same(here, there, true, "header_checks"); !strings.Contains(got, "/^X-Tallyfold:/ IGNORE") {
			t.Errorf("%s lets a forged header pass: %s", way, got)
		}
		same(here, there, false, "mime_header_checks", "nested_header_checks", "milter_header_checks", "body_checks", "syslog_name")
		lost, _ := lo.Difference(strings.Fields(twin.seenBy(there, "message_drop_headers")), strings.Fields(site.seenBy(here, "message_drop_headers")))
		if kept := lo.Without(lost, "content-length", "return-path", "Return-Path"); len(kept) > 0 {
			t.Errorf("%s no longer drops %s", way, kept)
		}
	}
	for name, text := range lo.OmitByKeys(site.text(), []string{"tallyfold.v1.json"}) {
		was := twin.text()[name]
		if strings.Count(text, padded) != strings.Count(text, "/^Subject:") || strings.Count(text, "#") != strings.Count(was, "#") {
			t.Errorf("%s has lost white space or comments", name)
		}
	}
}

func TestConnectAndUndoOnGeneratedSites(t *testing.T) {
	t.Parallel()
	outcomes := map[string]int{}
	for seed := range *generatedSites {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { outcomes[connectEditAndUndo(t, rand.New(rand.NewPCG(seed, 0)))]++ })
	}
	t.Log(outcomes)
}

func connectEditAndUndo(t *testing.T, r *rand.Rand) (outcome string) {
	main, master, smtpd, obstacle := generate(r)
	site, twin := config{t, t.TempDir()}, config{t, t.TempDir()}
	for _, c := range []config{site, twin} {
		putFile(t, c.dir, "main.cf", main)
		putFile(t, c.dir, "master.cf", master)
	}
	show := func(when string) {
		t.Logf("%s:\n%s\n%s", when, site.text()["main.cf"], site.text()["master.cf"])
	}
	refused := func(undo bool, setting string) bool {
		before := site.text()
		err := site.change(undo)
		if (err == nil) != (setting == "") || err != nil && (!strings.Contains(err.Error(), setting) || !maps.Equal(before, site.text())) {
			t.Fatalf("with %q in the way: %v", setting, err)
		}
		return err != nil
	}
	show("at first")
	if refused(false, obstacle) {
		return "connect refuses, as it must"
	}
	show("connected")
	checkConnected(t, site, twin, smtpd)
	if once := site.text(); refused(false, "") || !maps.Equal(once, site.text()) {
		t.Error("a second connect has changed the files")
	}

	count, needs := r.IntN(4), ""
	for i := 0; i < count && needs == ""; i++ {
		e := edits[r.IntN(len(edits))]
		for _, c := range []config{site, twin} {
			for _, file := range []string{"main.cf", "master.cf"} { // postconf would join its line to one that has no end.
				putFile(t, c.dir, file, strings.TrimSuffix(c.text()[file], "\n")+"\n")
			}
			if e.needs == "" || c == site {
				e.apply(c, c == site)
			}
		}
		needs = e.needs
	}
	show("edited")
	if refused(true, needs) {
		return "the undo refuses, as it must"
	}
	show("undone")
	if count == 0 {
		if !maps.EqualFunc(site.text(), twin.text(), func(got, was string) bool {
			return got == was || !strings.HasSuffix(was, "\n") && strings.TrimRight(got, "\r\n") == was // A last line has been ended.
		}) {
			t.Error("the bytes are not as they were")
		}
		return "undone to the byte"
	}
	got, want := site.meaning(), twin.meaning()
	for _, name := range lo.UniqKeys(got, want) {
		if got[name] != want[name] {
			t.Errorf("%s is %q, and the twin has %q", name, got[name], want[name])
		}
	}
	return "undone around edits"
}

// The folders hold a site's files before and after the `connect` of 255bbc7b.
func TestWhatAnEarlierReleaseConnectedIsMendedAndUndone(t *testing.T) {
	t.Parallel()
	open := func(name string) config {
		c := config{t, t.TempDir()}
		must(t, os.CopyFS(c.dir, os.DirFS("testdata/connect-255bbc7b/"+name)))
		return c
	}
	for _, again := range []bool{false, true} {
		site, twin := open("after"), open("before")
		if again {
			must(t, site.change(false))
			if dropped := site.seenBy(site.seenBy("smtp/inet", "cleanup_service_name")+"/unix", "message_drop_headers"); dropped != "bcc resent-bcc" {
				t.Errorf("port 25 drops %q", dropped)
			}
		}
		site.extend("header_checks", "regexp:/later")
		twin.extend("header_checks", "regexp:/later")
		must(t, site.change(true))
		if gone, added := lo.Difference(lo.Entries(twin.meaning()), lo.Entries(site.meaning())); len(gone)+len(added) > 0 || len(site.text()) != 2 {
			t.Errorf("it has %q, and not %q", added, gone)
		}
	}
}
