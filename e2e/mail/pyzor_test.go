//go:build mail

package mail

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

// pyzorHome returns a client's folder, whose one line names node i.
func (n network) pyzorHome(i int) string {
	dir := openDir(n.t)
	putFile(n.t, dir, "servers", n.settings(i).Pyzor.Listen+"\n")
	return dir
}

// pyzor runs the stock client against node i until it prints what is wanted.
func (n network) pyzor(i int, want, mail, command string) {
	n.t.Helper()
	awaitOutput(n.t, want, mail, "pyzor", "--homedir", n.pyzorHome(i), command)
}

func pyzorDigest(t testing.TB, mail string) string {
	t.Helper()
	digest, err := run(t, mail, "pyzor", "--homedir", openDir(t), "digest")
	must(t, err)
	return strings.TrimSpace(digest)
}

func TestPyzorClient(t *testing.T) {
	t.Parallel()
	n := startWithPorts(t)
	const clean, hit, last = "(200, 'OK')\t0\t0", "(200, 'OK')\t5\t0", peers - 1
	spam, oneShort, empty := bulkMail("watches"), bulkMail("apples"), bulkHeader+"\nok\n"

	for i := range threshold - 1 {
		n.pyzor(i, clean, oneShort, "check")
		n.pyzor(i, "(200, 'OK')", oneShort, "report") // The same relay again.
		n.pyzor(i, clean, empty, "check")
		n.pyzor(i, clean, spam, "check")
	}
	n.pyzor(threshold, clean, empty, "check")
	n.pyzor(threshold, "(200, 'OK')", spam, "report")
	n.pyzor(last, "\tCount: 4\n", spam, "info")
	n.pyzor(last, "\tCount: 0\n", oneShort, "info")
	n.awaitStatus(last, "claim", pyzorDigest(t, empty), client.NotPopular)
	n.pyzor(0, hit, spam, "check") // Four holders, raised to what SpamAssassin scores.
	n.pyzor(last, hit, spam, "check")

	n.pyzor(last, "(403, ", spam, "whitelist")
	n.allow(0, "fingerprint "+pyzorDigest(t, spam))
	n.pyzor(0, "(200, 'OK')\t0\t1", spam, "check")

	n.strand(last)
	n.pyzor(last, "(503, 'Stale, ", spam, "check")
}

// spamAssassinSite returns a folder of site settings with only the plugins that these tests need.
func spamAssassinSite(t testing.TB) string {
	site := openDir(t)
	putFile(t, site, "plugins.pre", "loadplugin Mail::SpamAssassin::Plugin::Check\n"+
		"loadplugin Mail::SpamAssassin::Plugin::BodyEval\nloadplugin Mail::SpamAssassin::Plugin::Pyzor\n")
	// The last file has the last word. On a busy machine a short timeout would lose a sighting.
	putFile(t, site, "z.cf", "pyzor_timeout 60\ndns_available no\nuse_bayes 0\nadd_header all Tests [_TESTS_]\n")
	// Of the stock rules, the others would ask the Internet.
	must(t, os.Mkdir(filepath.Join(site, "rules"), 0o755))
	must(t, os.Symlink("/usr/share/spamassassin/25_pyzor.cf", filepath.Join(site, "rules", "25_pyzor.cf")))
	return site
}

// awaitRules scans a message until it hits exactly those rules.
func awaitRules(t testing.TB, site, mail, rules string) {
	t.Helper()
	awaitOutput(t, "X-Spam-Tests: ["+rules+"]", mail, "spamassassin", "--nocreate-prefs",
		"--siteconfigpath", site, "--configpath", filepath.Join(site, "rules"), "--prefspath", filepath.Join(site, "none"))
}

func TestSpamAssassin(t *testing.T) {
	t.Parallel()
	n := startWithPorts(t)
	stock := func(i int) string {
		site := spamAssassinSite(t)
		putFile(t, site, "pyzor.cf", fmt.Sprintf("pyzor_options --homedir %s\n", n.pyzorHome(i)))
		return site
	}
	contributed := func(i int) string {
		site := spamAssassinSite(t)
		installContrib(t, "spamassassin/pyzor/*", site, "/etc/spamassassin", site, "127.0.0.1:24441", n.settings(i).Pyzor.Listen)
		return site
	}
	spam, short := bulkMail("pills"), bulkHeader+"\nSent from my phone\n"

	for i, site := range []string{stock(0), contributed(1), stock(2)} {
		awaitRules(t, site, spam, "none")
		n.pyzor(i, "(200, 'OK')", short, "report")
	}
	for _, mail := range []string{spam, short} {
		n.pyzor(threshold, "(200, 'OK')", mail, "report")
	}
	const last = peers - 1
	// Its own scan would be a sighting, and make up for one that was lost.
	n.awaitStatus(last, "claim", pyzorDigest(t, spam), client.Popular)
	awaitRules(t, stock(last), spam, "PYZOR_CHECK")
	awaitRules(t, contributed(last), spam, "PYZOR_CHECK,TALLYFOLD_BULK")
	awaitRules(t, contributed(last), short, "PYZOR_CHECK")

	n.strand(last)
	awaitRules(t, stock(last), spam, "none")
	awaitRules(t, contributed(last), spam, "none")
}
