//go:build mail

package mail

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/knownbug"
)

// These are daemon, nobody, as which a trap's command runs, and two ids with no account, of which a user can take the second.
const ordinaryUser, mailAccount, virtualUsers, lentID = "1", "65534", "54321", "154321"

// asUser runs a copy of a program, since that user may not reach ours.
func asUser(t *testing.T, uid, stdin, name string, args ...string) (string, error) {
	t.Helper()
	program, err := os.ReadFile(programPath(t, name))
	must(t, err)
	dir := openDir(t)
	defer os.RemoveAll(dir)
	return run(t, stdin, "/bin/sh", append([]string{"-c", `chmod 755 "$0" && exec setpriv --reuid ` + uid + ` --regid ` + uid + ` --clear-groups "$0" "$@"`, putFile(t, dir, name, string(program))}, args...)...)
}

func TestAnotherLocalUserCannotReadWhoWroteToWhom(t *testing.T) {
	t.Parallel()
	site, spam := setUpAlone(t), letter("watches.example", 0, pitch)
	site.tallyfold(spam, "report", "--spam")
	site.host("mx", byTheGuide(t)).expect("reader", spam, local(client.Spam, 4))
	for uid, want := range map[string]bool{"0": true, ordinaryUser: false, mailAccount: false, virtualUsers: false} {
		for _, path := range []string{"scored", "marks", "senders", "local/" + keysOf(t, spam, "")[0]} {
			if got, err := asUser(t, uid, "", "curl", "-sS", "--fail-with-body", "--noproxy", "*", "http://"+site.api+"/v1/mail/"+path); (err == nil) != want || !want && !strings.Contains(got, "may not do this") {
				t.Errorf("user %s, %s: %v: %s", uid, path, err, got)
			}
		}
		if got, err := asUser(t, uid, "", "tallyfold", "status", "--api", site.api); err != nil {
			t.Errorf("user %s has no status: %s", uid, got)
		}
	}
	must(t, site.program.signal(syscall.SIGTERM))
	awaitOutput(t, "stopped", "", "/bin/cat", site.program.logPath)
	if got, _ := asUser(t, ordinaryUser, "", "grep", "-rlsa", "watches.example", site.dir); got != "" {
		t.Errorf("an ordinary user can read %s", got)
	}
}

func TestAnotherLocalUserCannotHaveMailCalledSpam(t *testing.T) {
	t.Parallel()
	site, wanted := setUpAlone(t), letter("watches.example", 0, pitch)
	mx := site.host("mx", byTheGuide(t))
	post := func(uid, url, body string, headers ...string) error {
		args := []string{"-sS", "--fail", "--noproxy", "*", "--data-binary", "@-", "http://" + url}
		for _, header := range headers {
			args = append(args, "-H", header)
		}
		_, err := asUser(t, uid, body, "curl", args...)
		return err
	}
	for _, header := range []string{"Reporter: operator", "Reporter: trap", "Reporter: filter", "Client-IP: 192.0.2.1", "Reporter: user ada"} {
		if post(ordinaryUser, site.scan+"/spam", wanted, header) == nil || post(lentID, site.scan+"/spam", wanted, header) == nil {
			t.Errorf("it has reported with %s", header)
		}
	}
	for _, uid := range []string{ordinaryUser, mailAccount, virtualUsers} {
		if got, err := asUser(t, uid, wanted, "tallyfold", "report", "--spam", "--api", site.api); err == nil || !strings.Contains(got, "sudo") {
			t.Errorf("%s has reported as the operator: %s", uid, got)
		}
	}
	if got, _ := asUser(t, ordinaryUser, "{}", "curl", "-s", "--noproxy", "*", "--json", "@-", "http://"+site.api+"/v1/mail"); !strings.Contains(got, "may not do this") {
		t.Errorf("its mail counts at the API: %s", got)
	}
	_ = post(ordinaryUser, site.milter, "") // It is no milter's client, and fails in any case.
	awaitOutput(t, "refusing a connection", "", "/bin/cat", site.program.logPath)
	mx.expect("reader", wanted, unscored)

	// It has one voice, as any user with a Junk folder has.
	for _, name := range []string{"daemon", "Daemon@relay.example"} {
		must(t, post(ordinaryUser, site.scan+"/spam", wanted, "Reporter: user "+name))
		if got, err := asUser(t, ordinaryUser, wanted, "tallyfold", "report", "--spam", "--user", name+"@a.example", "--api", site.api); err != nil {
			t.Fatal(got)
		}
	}
	mx.expect("reader", wanted, local(client.Related, 1))
	must(t, post(virtualUsers, site.scan+"/spam", wanted, "Reporter: user cleo"))
	mx.expect("reader", wanted, local(client.Spam, 4))
	if post(ordinaryUser, site.scan+"/not-spam", wanted, "Reporter: user cleo") == nil {
		t.Error("it has withdrawn another's report")
	}

	// Virtual users each have their own.
	must(t, post(ordinaryUser, site.scan+"/not-spam", wanted))
	must(t, post(virtualUsers, site.scan+"/spam", wanted, "Reporter: user dirk"))
	mx.expect("reader", wanted, local(client.Spam, 4))
	must(t, post(virtualUsers, site.scan+"/not-spam", wanted, "Reporter: user dirk"))
	mx.expect("reader", wanted, local(client.Related, 1))
}

func TestAnotherLocalUserCannotHaveMailCountedThatNobodyGot(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "X404", "its copies have counted", shownLogs) {
		return
	}
	site, wanted, got := setUpAlone(t), letter("watches.example", 0, pitch), ""
	for i := range 12 {
		got, _ = asUser(t, ordinaryUser, fmt.Sprintf("Message-ID: <%d@a.example>\n%s", i, wanted), "curl", "-s", "--noproxy", "*", "--data-binary", "@-", "http://"+site.scan+"/scan")
	}
	if strings.Contains(got, "evidence=local") {
		t.Errorf("its copies have counted: %s", got)
	}
}
