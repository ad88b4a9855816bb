//go:build mail

package mail

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/node/home"
)

// rspamdWithoutANode starts one that has the files of contrib/rspamd/export for a module.
func rspamdWithoutANode(t *testing.T, module, resolver, mapPath string) (scan func(mail, want string)) {
	dir, address := openDir(t), freeAddress(t)
	local := filepath.Join(dir, "local.d")
	must(t, os.Mkdir(local, 0o755))
	installContrib(t, "rspamd/digest/r*", local, "local hash =", `require "global_functions"() local hash =`) // As the stock rules do.
	installContrib(t, "rspamd/export/*", local, "/var/lib/rspamd/tallyfold.map", mapPath)
	putFile(t, dir, "tlds", "com\norg\n")
	site := strings.NewReplacer("rbl.", module+".", "rbl {", module+" {").Replace(fmt.Sprintf(rspamdSite, dir, address, resolver))
	startDaemon(t, "rspamd", "--no-fork", "--insecure", "--config", putFile(t, dir, "rspamd.conf", site), "--var", "DBDIR="+dir)
	awaitListening(t, address)
	return func(mail, want string) {
		t.Helper()
		awaitOutput(t, want, mail, "rspamc", "--connect", address, "--timeout", "60", "--ip", "192.0.2.7", "symbols")
	}
}

func (n network) list(keys ...string) {
	for i := range threshold {
		n.claim(i, keys)
	}
	for _, key := range keys {
		n.awaitStatus(0, "claim", key, client.Popular)
	}
}

// The exporting node is away for one listing, and restarted after three more. Of those one is allowed, and one cleared.
func TestAnExportServesRbldnsdAndRspamd(t *testing.T) {
	withEitherWindow(t, 8, testExport)
}

func testExport(t *testing.T, h trace.Header) {
	t.Parallel()
	const own = peers - 1
	n, dir, digests := startWithPortsAnd(t, h), openDir(t), map[string]string{}
	for _, word := range []string{"missed", "lapsed", "allowed", "cleared", "listed"} {
		digests[word] = pyzorDigest(t, bulkMail(word))
	}
	must(t, n.Kill(own))
	n.list(digests["missed"])
	n.awaitStatus(0, "claim", digests["missed"], client.NotPopular)
	must(t, n.Restart(own))
	n.dig(own, "127.0.0.3", digests["missed"], "A")
	must(t, n.Kill(own)) // It loses the name, so that the files have a hash too.
	must(t, os.RemoveAll(filepath.Join(n.nodeDir(own), "data", "remembered", "names.v1")))
	must(t, n.Restart(own))
	n.list(digests["lapsed"], digests["allowed"], digests["cleared"])
	n.allow(own, "fingerprint "+digests["allowed"])
	n.clearKey(digests["cleared"], false)
	n.dig(own, "127.0.0.3", digests["lapsed"], "A")
	must(t, n.Kill(own))
	must(t, n.Restart(own))
	n.dig(own, "127.0.0.3", digests["lapsed"], "A")
	long := strings.Repeat("5", 64)
	n.list(digests["listed"], long)
	n.awaitStatus(own, "claim", long, client.Popular)
	n.awaitStatus(own, "claim", digests["listed"], client.Popular)

	export := func(format string) error {
		if output, err := run(t, "", "tallyfold", "export", "--dir", n.nodeDir(own), "--format", format, "--out", dir+"/"+format); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	eventually(t, func() error { return export("rbldnsd") })
	eventually(t, func() error { return export("rspamd-map") })
	zone := awaitOutput(t, "test", "", "/bin/cat", dir+"/rbldnsd")
	if strings.Count(zone, ":2:") != 3 || strings.Count(zone, ":3:") != 2 {
		t.Errorf("the zone is:\n%s", zone)
	}
	server := freeAddress(t)
	startDaemon(t, "rbldnsd", "-n", "-u", "nobody", "-b", strings.Replace(server, ":", "/", 1), home.DefaultZone+":dnset:"+dir+"/rbldnsd")
	for name, want := range map[string]string{"test": "127.0.0.2", long[1:] + ".5": "127.0.0.2", digests["lapsed"]: "127.0.0.3", digests["allowed"]: "NXDOMAIN", "invalid": "SOA"} {
		awaitDig(t, server, want, name, "A")
	}
	for _, module := range []string{"multimap", "rbl"} {
		scan := rspamdWithoutANode(t, module, server, dir+"/rspamd-map")
		scan(bulkMail("listed"), "Symbol: TALLYFOLD_BULK (3.00)")
		for word, score := range map[string]int{"listed": 3, "lapsed": 2, "missed": 2, "allowed": 0, "cleared": 0, "other": 0} {
			scan(bulkMail(word), fmt.Sprintf("Score: %d.00", score))
		}
	}

	n.strand(own)
	n.awaitStatus(own, "claim", digests["lapsed"], client.Stale)
	if err := export("rbldnsd"); err == nil || !strings.Contains(err.Error(), "stale") || awaitOutput(t, "", "", "/bin/cat", dir+"/rbldnsd") != zone {
		t.Errorf("a stale node's export gave %v, or changed the file", err)
	}
}
