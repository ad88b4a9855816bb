//go:build mail

package mail

// This file connects a running Postfix whose settings or surroundings are in the way.

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/samber/lo"
)

func (r *relay) files() map[string]string {
	all := map[string]string{}
	for _, name := range []string{"main.cf", "master.cf", "tallyfold.v1.json"} {
		text, _ := os.ReadFile(filepath.Join(r.dir, name))
		all[name] = string(text)
	}
	return all
}

// failToConnect wants an error with these words, and the files as they were.
func (r *relay) failToConnect(want string, flags ...string) {
	r.t.Helper()
	before := r.files()
	output, err := run(r.t, "", "tallyfold", append([]string{"connect", "postfix", "--config", r.dir, "--service", r.smtp, "--milter", r.milterAddress}, flags...)...)
	if err == nil || !strings.Contains(output, want) || !maps.Equal(before, r.files()) {
		r.t.Errorf("want a failure for %q, and no change: %v\n%s", want, err, output)
	}
}

func (r *relay) stored(message string) string {
	r.t.Helper()
	if reply := r.send("reader", message); !strings.HasPrefix(reply, "250 ") {
		r.t.Fatal(reply)
	}
	return r.collect(1)[0]
}

func TestAConnectedPostfixDropsAndAddsTheFieldsThatItDid(t *testing.T) {
	t.Parallel()
	site := setUpAlone(t)
	r := site.host("mx", unconnected("message_drop_headers = bcc, resent-bcc, return-path, Disposition-Notification-To\nlocal_header_rewrite_clients = static:all\n"))
	r.connect()
	r.collect(1)
	const hidden = "Bcc: ada@a.example\nResent-Bcc: ada@a.example\nDisposition-Notification-To: ada@a.example\n"
	if got := r.stored(hidden + "Return-Path: <ada@a.example>\nFrom: nas@b.example\n\n" + news); strings.Contains(got, "ada@") || !strings.Contains(got, "Message-Id:") || !ourHeader.MatchString(got) {
		t.Errorf("it arrived as:\n%s", got)
	}
	site.program.stop()
	if got := r.stored(hidden + letter("choir.example", 0, news)); strings.Contains(got, "ada@") {
		t.Errorf("while the milter is down, it arrived as:\n%s", got)
	}
}

func TestConnectKeepsTheRealHeaderFromTheRuleAgainstForgedOnes(t *testing.T) {
	t.Parallel()
	site := setUpAlone(t)
	r := site.host("mx", unconnected("milter_header_checks = $header_checks\n"))
	r.connect()
	expectAll(t, r.collect(1)[0], `X-Tallyfold: not_popular`)
	r.postconf("-e", "milter_header_checks = $header_checks")
	awaitOutput(t, "FAIL  postfix     milter_header_checks removes", "", "tallyfold", "doctor", "--mail-only", "--postfix", r.dir)

	back := freeAddress(t)
	site.host("filtered", unconnected("content_filter = amavis:\n", "-M "+back+"/inet="+back+" inet n - n - - smtpd -o content_filter= -o smtpd_milters=")).failToConnect("hands back to " + back)
}

func TestDoctorDoesNotVouchForMiltersThatAMapChooses(t *testing.T) {
	t.Parallel()
	r := setUpAlone(t).host("mx", unconnected(""))
	r.connect()
	r.postconf("-e", "smtpd_milter_maps = cidr:{ { !127.0.0.0/8 DISABLE } }")
	awaitOutput(t, "warn  postfix     mail from this machine reaches the node, but smtpd_milter_maps", "", "tallyfold", "doctor", "--mail-only", "--postfix", r.dir)
}

func TestAConnectThatFailsPutsTheFilesBack(t *testing.T) {
	t.Parallel()
	n := start(t, "claim")
	r := n.relay(0, unconnected(""))
	must(t, n.Kill(0))
	r.failToConnect("no answer from its node")
	r.await("reader", letter("choir.example", 0, news), "delivered []")
}

func TestAnUndoThatWouldCloseAPortIsRefused(t *testing.T) {
	t.Parallel()
	r, other := setUpAlone(t).host("mx", unconnected("")), freeAddress(t)
	r.connect()
	r.postconf("-M", other+"/inet="+other+" inet n - n - - smtpd -o cleanup_service_name=inbound")
	r.failToConnect(other+"/inet/cleanup_service_name", "--undo")
}

func TestConnectBehindAProxyWithARelativeFolderAndALinkedFile(t *testing.T) {
	t.Parallel()
	r := setUpAlone(t).host("mx", unconnected("smtpd_upstream_proxy_protocol = haproxy\n"))
	link, target := filepath.Join(r.dir, "main.cf"), filepath.Join(r.dir, "kept.cf")
	must(t, os.Rename(link, target))
	must(t, os.Symlink(target, link))
	relative, err := filepath.Rel(lo.Must(filepath.EvalSymlinks(lo.Must(os.Getwd()))), r.dir)
	must(t, err)
	expectAll(t, r.connect("--config", relative), `Postfix reaches the milter`)
	expectAll(t, r.collect(1)[0], `X-Tallyfold: not_popular`)
	expectAll(t, string(lo.Must(os.ReadFile(target))), `\ntallyfold = `)
}
