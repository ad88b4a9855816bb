//go:build mail

package mail

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

// rspamdSite is the stock configuration's way to our files, without the modules that would ask the Internet.
const rspamdSite = `
options {
  pidfile = "%[1]s/pid"; tempdir = "%[1]s"; hs_cache_dir = "%[1]s"; disable_hyperscan = true;
  url_tld = "%[1]s/tlds"; task_timeout = 60s;
  dns { nameserver = ["%[3]s"]; timeout = 5s; }
}
logging { type = "console"; level = "warning"; }
worker "normal" { bind_socket = "%[2]s"; count = 1; }
actions { reject = 15; }
lua = "%[1]s/local.d/rspamd.lua";
modules { path = "$PLUGINSDIR/rbl.lua"; }
rbl { .include "%[1]s/local.d/rbl.conf" }
group "rbl" { .include "%[1]s/local.d/rbl_group.conf" }
`

// startRspamd runs an Rspamd that uses node i, and returns a function that scans a message until the result has what is wanted.
func (n network) startRspamd(i int) (scan func(mail, want string) string) {
	return n.startRspamdWith(i, rspamdSite)
}

func (n network) startRspamdWith(i int, site string) (scan func(mail, want string) string) {
	dir, address := openDir(n.t), freeAddress(n.t)
	must(n.t, os.Mkdir(filepath.Join(dir, "local.d"), 0o755))
	installContrib(n.t, "rspamd/digest/r*", filepath.Join(dir, "local.d"), "SECRET", dnsSecret, "local hash =", strictRules+"local hash =")
	putFile(n.t, dir, "tlds", "com\norg\n")
	config := putFile(n.t, dir, "rspamd.conf", fmt.Sprintf(site, dir, address, n.startUnbound(i)))
	startDaemon(n.t, "rspamd", "--no-fork", "--insecure", "--config", config, "--var", "DBDIR="+dir)
	awaitListening(n.t, address)
	return func(mail, want string) string {
		n.t.Helper()
		return awaitOutput(n.t, want, mail, "rspamc", "--connect", address, "--timeout", "60", "--ip", "192.0.2.7", "symbols")
	}
}

// encodedMails are campaigns for which Rspamd must find the digest that Pyzor does.
func encodedMails() []string {
	lines := func(word string) string { return strings.TrimPrefix(bulkMail(word), bulkHeader+"\n") }
	page := "<html><head><style>p { color: red; margin: 0 auto; }\n</style></head><body><!-- a > b, and so on -->\n" +
		strings.Repeat("<p>Fish &amp; cr&egrave;me &#8364;1 <b>for&nbsp;all</b> of you at <a href=\"https://example.com/\">our shop</a></p>\n", 7) + "</body></html>\n"
	return []string{
		bulkMail("rings"),
		bulkHeader + "\nHello bob@x.org, see http://x.y or incomprehensible offers\nhere, on a short page that has\nonly three lines in all, but a fair few words.\n",
		bulkHeader + "Content-Type: text/plain; charset=utf-8\nContent-Transfer-Encoding: base64\n\n" + base64.StdEncoding.EncodeToString([]byte(lines("пирожки"))) + "\n",
		bulkHeader + "Content-Type: text/plain; charset=iso-8859-1\nContent-Transfer-Encoding: quoted-printable\n\n" + lines("cr=EA=\npes"),
		bulkHeader + "Content-Type: text/html\n\n" + page,
		bulkHeader + "Content-Type: multipart/mixed; boundary=b\n\n--b\n\n" + lines("hats") + "--b\nContent-Type: text/html\n\n" + page +
			"--b\nContent-Type: application/pdf\nContent-Transfer-Encoding: base64\n\n" + strings.Repeat("QUJD", 19) + "\nQUJDREVG\n--b--\n",
	}
}

func TestRspamdCountsAndFlags(t *testing.T) {
	t.Parallel()
	n := startWithPorts(t)
	const last = peers - 1
	first, unaware := n.startRspamd(0), n.startRspamd(last)
	short := bulkHeader + "\nSent from my phone\n"

	// Rspamd's sighting is the one that makes up the threshold.
	for _, mail := range append([]string{short}, encodedMails()...) {
		for i := 1; i < threshold; i++ {
			n.pyzor(i, "(200, 'OK')", mail, "report")
		}
	}
	if result := first(short, "Score: 0.00"); strings.Contains(result, "TALLYFOLD") {
		t.Errorf("a nearly empty message was looked up:\n%s", result)
	}
	for _, mail := range encodedMails() {
		digest := pyzorDigest(t, mail)
		first(mail, "Symbol: TALLYFOLD_BULK (3.00)["+digest)
		unaware(mail, "Symbol: TALLYFOLD_BULK (3.00)["+digest)
	}
	n.awaitStatus(last, "claim", pyzorDigest(t, short), client.NotPopular)
	unaware(bulkMail("lemons"), "Score: 0.00")
	unaware("X-Refuse: yes\n"+bulkMail("rings"), "Symbol: TALLYFOLD_BULK (3.00)")

	n.strand(last)
	if result := unaware(bulkMail("rings"), "TALLYFOLD_BULK_FAIL"); !strings.Contains(result, "Score: 0.00") {
		t.Errorf("a stale node added to the score:\n%s", result)
	}
}
