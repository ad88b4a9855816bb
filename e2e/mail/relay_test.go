//go:build mail

package mail

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/mail"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

// postfixMain delivers all mail for the relay's domain to one maildir. Its last
// two settings are those of docs/operating.md, but that a test says how long to wait.
const postfixMain = `compatibility_level = 3.6
queue_directory = $DIR/queue
data_directory = $DIR/data
maillog_file = /dev/stdout
myhostname = mx.$DOMAIN
mydestination =
mynetworks =
inet_protocols = ipv4
inet_interfaces = all
alias_maps =
smtpd_peername_lookup = no
smtpd_client_event_limit_exceptions = static:all
in_flow_delay = 0
message_size_limit = 50000000
virtual_mailbox_domains = $DOMAIN
virtual_mailbox_base = $DIR/data
virtual_mailbox_maps = static:inbox/
virtual_uid_maps = static:65534
virtual_gid_maps = static:65534
smtpd_milters = { inet:$MILTER, default_action=accept, connect_timeout=$WAIT, command_timeout=$WAIT, content_timeout=$WAIT }
`

const postfixMaster = `$SMTP inet n - n - - smtpd
cleanup unix n - n - 0 cleanup
qmgr unix n - n 300 1 qmgr
rewrite unix - - n - - trivial-rewrite
bounce unix - - n - 0 bounce
defer unix - - n - 0 bounce
trace unix - - n - 0 bounce
proxymap unix - - n - - proxymap
virtual unix - n n - - virtual
postlog unix-dgram n - n - 1 postlogd
`

// relay is Debian's Postfix, with a milter that asks one node.
type relay struct {
	t                 testing.TB
	domain, smtp, dir string
	milter            *daemon
	milterArgs        []string
	milterAddress     string
}

type relayOptions struct {
	flags    []string // The milter's.
	settings string   // Further lines of main.cf.
	wait     string   // How long Postfix waits for the milter; by default, longer than a test does.
}

// relay starts node i's mail server. Unless a flag says otherwise, the milter has patience with its node.
func (n network) relay(i int, o relayOptions) *relay {
	n.t.Helper()
	r := &relay{t: n.t, domain: fmt.Sprintf("relay%d.example", i), smtp: freeAddress(n.t), dir: openDir(n.t), milterAddress: freeAddress(n.t)}
	r.milterArgs = append([]string{"milter", "--dir", n.nodeDir(i), "--listen", r.milterAddress, "--timeout", patience.String()}, o.flags...)
	r.startMilter()
	r.startPostfix(o)
	return r
}

func (r *relay) startMilter() {
	r.t.Helper()
	r.milter = startDaemon(r.t, "tallyfold", r.milterArgs...)
	awaitListening(r.t, r.milterAddress)
}

func (r *relay) startPostfix(o relayOptions) {
	r.t.Helper()
	fill := strings.NewReplacer("$DIR", r.dir, "$DOMAIN", r.domain, "$SMTP", r.smtp, "$MILTER", r.milterAddress, "$WAIT", cmp.Or(o.wait, "100s"))
	for name, text := range map[string]string{"main.cf": postfixMain + o.settings + "\n", "master.cf": postfixMaster} {
		path := filepath.Join(r.dir, name)
		must(r.t, os.WriteFile(path, []byte(fill.Replace(text)), 0o644))
		// Postfix waits for a file that is new to settle.
		must(r.t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	}
	owner, err := user.Lookup("postfix")
	must(r.t, err)
	uid, _ := strconv.Atoi(owner.Uid)
	r.makeDir("data", uid)
	r.makeDir("data/inbox", 65534)
	for _, queue := range strings.Fields(". pid public private incoming active deferred defer bounce trace corrupt hold") {
		r.makeDir("queue/"+queue, uid)
	}
	startDaemon(r.t, "/usr/lib/postfix/sbin/master", "-c", r.dir, "-d")
	awaitListening(r.t, r.smtp)
}

func (r *relay) makeDir(name string, uid int) {
	r.t.Helper()
	path := filepath.Join(r.dir, name)
	must(r.t, errors.Join(os.Mkdir(path, 0o755), os.Chmod(path, 0o755), os.Chown(path, uid, -1)))
}

// replyToData finds, in what swaks prints, the server's answer to the end of a message.
var replyToData = regexp.MustCompile(`(?m)^ -> \d+ lines sent\n<(?:-|\*\*) +(\d{3} .*)$`)

// send has swaks offer a message for a user of the relay, and returns Postfix's answer.
func (r *relay) send(user, message string) (reply string) {
	r.t.Helper()
	output, err := run(r.t, message, "swaks", "--server", r.smtp, "--helo", "client.example", "--timeout", "90",
		"--from", "bounces@sender.example", "--to", user+"@"+r.domain, "--no-data-fixup", "--suppress-data", "--data", "-")
	found := replyToData.FindStringSubmatch(output)
	if found == nil {
		r.t.Fatalf("swaks: %v\n%s", err, output)
	}
	return found[1]
}

// deliver sends a message that must be accepted, and returns it as it reached the mailbox.
func (r *relay) deliver(user, message string) *mail.Message {
	r.t.Helper()
	if reply := r.send(user, message); !strings.HasPrefix(reply, "250 ") {
		r.t.Fatalf("%s did not accept a message: %s", r.domain, reply)
	}
	var arrived []string
	eventually(r.t, func() error {
		if arrived, _ = filepath.Glob(filepath.Join(r.dir, "data/inbox/new/*")); len(arrived) != 1 {
			return fmt.Errorf("the mailbox at %s has %d new messages, want 1", r.domain, len(arrived))
		}
		return nil
	})
	text, err := os.ReadFile(arrived[0])
	must(r.t, errors.Join(err, os.Remove(arrived[0])))
	m, err := mail.ReadMessage(bytes.NewReader(text))
	must(r.t, err)
	return m
}

// expectHeader delivers a message, and returns the one X-Tallyfold header that it arrives with.
func (r *relay) expectHeader(user, message, prefix string) string {
	r.t.Helper()
	got := r.deliver(user, message).Header["X-Tallyfold"]
	if len(got) != 1 || !strings.HasPrefix(got[0], prefix) {
		r.t.Fatalf("at %s, the message has the headers %q; want one, beginning %q", r.domain, got, prefix)
	}
	return got[0]
}

func (r *relay) expectRefusal(user, message, code string) {
	r.t.Helper()
	if reply := r.send(user, message); !strings.HasPrefix(reply, code+" ") {
		r.t.Fatalf("%s answered %q, want %s", r.domain, reply, code)
	}
}
