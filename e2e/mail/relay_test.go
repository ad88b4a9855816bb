//go:build mail

package mail

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
)

// postfixMain delivers all mail for the relay's domain to one maildir. Its last
// setting is that of docs/postfix.md, except for how long it waits.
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
smtpd_milters = { $MILTER, default_action=accept, connect_timeout=$WAIT, command_timeout=$WAIT, content_timeout=$WAIT }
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
	// poseAs has further arguments of swaks, by which a message comes from another client.
	poseAs []string
}

type relayOptions struct {
	flags    []string   // The milter's.
	settings string     // Further lines of main.cf.
	services [][]string // The arguments of each postconf that edits master.cf.
	unix     bool       // The milter listens on a Unix socket.
	wait     string     // How long Postfix waits for the milter; by default, longer than a test does.
}

// relay starts node i's mail server. Unless a flag says otherwise, the milter has patience with its node.
func (n network) relay(i int, o relayOptions) *relay {
	n.t.Helper()
	r := &relay{t: n.t, domain: fmt.Sprintf("relay%d.example", i), smtp: freeAddress(n.t), dir: openDir(n.t), milterAddress: freeAddress(n.t)}
	if o.unix {
		r.milterAddress = filepath.Join(openDir(n.t), "milter")
	}
	r.milterArgs = append([]string{"milter", "--dir", n.nodeDir(i), "--listen", r.milterAddress, "--timeout", patience.String()}, n.flagsAt(i, o.flags)...)
	r.startMilter()
	r.startPostfix(o)
	return r
}

func (r *relay) startMilter() {
	r.t.Helper()
	r.milter = startDaemon(r.t, "tallyfold", r.milterArgs...)
	awaitListening(r.t, r.milterAddress)
}

// lastOfEach leaves out the settings that a later one overrides. Each of Postfix's programs would warn of them,
// even postlogd as it starts, which then waits for itself for ever if the others have filled its socket.
func lastOfEach(main string) string {
	settings := regexp.MustCompile(`(?m)^.*\n(?:[ \t].*\n)*`).FindAllString(main, -1)
	slices.Reverse(settings)
	settings = lo.UniqBy(settings, func(setting string) string {
		name, _, _ := strings.Cut(setting, "=")
		return strings.TrimSpace(name)
	})
	slices.Reverse(settings)
	return strings.Join(settings, "")
}

func (r *relay) startPostfix(o relayOptions) {
	r.t.Helper()
	milter := "inet:" + r.milterAddress
	if o.unix {
		milter = "unix:" + r.milterAddress
	}
	fill := strings.NewReplacer("$DIR", r.dir, "$DOMAIN", r.domain, "$SMTP", r.smtp, "$MILTER", milter, "$WAIT", cmp.Or(o.wait, "100s"))
	for name, text := range map[string]string{"main.cf": lastOfEach(postfixMain + o.settings + "\n"), "master.cf": postfixMaster} {
		must(r.t, os.WriteFile(filepath.Join(r.dir, name), []byte(fill.Replace(text)), 0o644))
	}
	settle := func() { // Postfix waits for a file that is new to settle.
		for _, name := range []string{"main.cf", "master.cf"} {
			must(r.t, os.Chtimes(filepath.Join(r.dir, name), time.Time{}, time.Now().Add(-time.Hour)))
		}
	}
	settle()
	for _, edit := range o.services {
		if output, err := run(r.t, "", "/usr/sbin/postconf", "-c", r.dir, edit[0], strings.Replace(fill.Replace(edit[1]), "smtp/inet", r.smtp+"/inet", 1)); err != nil {
			r.t.Fatalf("postconf: %v\n%s", err, output)
		}
		settle()
	}
	owner, err := user.Lookup("postfix")
	must(r.t, err)
	uid, _ := strconv.Atoi(owner.Uid)
	r.makeDir("data", uid)
	r.makeDir("data/inbox", 65534)
	for _, queue := range strings.Fields(". pid public private incoming active deferred defer bounce trace corrupt hold maildrop") {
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

// send has swaks offer a message, whose lines end in LF, to a user of the relay. It returns Postfix's answer.
func (r *relay) send(user, message string) (reply string) {
	r.t.Helper()
	output, err := run(r.t, strings.NewReplacer("\n.", "\r\n..", "\n", "\r\n").Replace(message)+".", "swaks", append([]string{
		"--server", r.smtp, "--helo", "client.example", "--timeout", "90",
		"--from", "bounces@sender.example", "--to", user + "@" + r.domain, "--no-data-fixup", "--suppress-data", "--data", "-",
	}, r.poseAs...)...)
	found := replyToData.FindStringSubmatch(output)
	if found == nil {
		r.t.Fatalf("swaks: %v\n%s", err, output)
	}
	return found[1]
}

// collect takes the next messages out of the mailbox, which must get no more.
func (r *relay) collect(count int) (messages []string) {
	r.t.Helper()
	var arrived []string
	eventually(r.t, func() error {
		if arrived, _ = filepath.Glob(filepath.Join(r.dir, "data/inbox/new/*")); len(arrived) != count {
			return fmt.Errorf("the mailbox at %s has %d new messages, want %d", r.domain, len(arrived), count)
		}
		return nil
	})
	for _, path := range arrived {
		text, err := os.ReadFile(path)
		must(r.t, errors.Join(err, os.Remove(path)))
		messages = append(messages, string(text))
	}
	return messages
}

var ourHeader = regexp.MustCompile(`(?mi)^X-Tallyfold\s*: ?(.*)$`)

// fate sends a message. It returns Postfix's refusal, or else what X-Tallyfold
// headers the message has in the mailbox, where its body must be as it was sent.
func (r *relay) fate(user, message string) string {
	r.t.Helper()
	if reply := r.send(user, message); !strings.HasPrefix(reply, "250 ") {
		return reply
	}
	_, sent, _ := strings.Cut(message, "\n\n")
	header, body, _ := strings.Cut(r.collect(1)[0], "\n\n")
	if body != sent {
		r.t.Fatalf("sent %.200q, and %.200q arrived", sent, body)
	}
	values := []string{}
	for _, found := range ourHeader.FindAllStringSubmatch(header, -1) {
		values = append(values, found[1])
	}
	return fmt.Sprint("delivered ", values)
}

// expect sends a message whose fate must match a pattern, and returns the pattern's last group.
// A node is right to be stale while the machine stalls; then the message is sent again.
func (r *relay) expect(user, message, pattern string) string {
	r.t.Helper()
	var found []string
	eventually(r.t, func() error {
		got := r.fate(user, message)
		if found = regexp.MustCompile("^" + pattern).FindStringSubmatch(got); found != nil {
			return nil
		}
		err := fmt.Errorf("at %s, a message's fate is %q; want %q", r.domain, got, pattern)
		if !strings.HasPrefix(got, "delivered [stale") {
			r.t.Fatal(err)
		}
		return err
	})
	return found[len(found)-1]
}

// await sends a message until its fate begins as wanted.
func (r *relay) await(user, message, prefix string) {
	r.t.Helper()
	eventually(r.t, func() error {
		if got := r.fate(user, message); !strings.HasPrefix(got, prefix) {
			return fmt.Errorf("at %s, a message's fate is %q; want %q", r.domain, got, prefix)
		}
		return nil
	})
}
