//go:build mail

package mail

// This file tests the recipes' own time limits against a node that waits for its disk.

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

// slowDown has each of node i's syncs take 1.5 s.
func (n network) slowDown(i int) {
	strace := startDaemon(n.t, "strace", "-f", "-o", os.DevNull, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=1.5s", "-p", fmt.Sprint(n.PID(i)))
	eventually(n.t, func() error {
		if !strings.Contains(strace.output(), "attached") {
			return fmt.Errorf("strace says %q", strace.output())
		}
		return nil
	})
}

// Each message is sent once, since a second copy need not wait for the disk.
func TestEveryRecipeWaitsForASlowDisk(t *testing.T) {
	t.Parallel()
	const last = peers - 1
	n, site := startWithPorts(t), spamAssassinSite(t)
	installContrib(t, "spamassassin/pyzor/*", site, "/etc/spamassassin", site, "127.0.0.1:24441", n.settings(last).Pyzor.Listen)
	putFile(t, site, "z.cf", "dns_available no\nuse_bayes 0\nadd_header all Tests [_TESTS_]\n")
	rspamd, postfix := n.startRspamdWith(last, strings.Replace(rspamdSite, " timeout = 5s;", "", 1)), n.relay(last, relayOptions{flags: []string{"--timeout", "2s"}})
	pills, rings, watches := bulkMail("pills"), bulkMail("rings"), letter("watches.example", 0, pitch)
	keys := append(keysOf(t, watches, ""), pyzorDigest(t, pills), pyzorDigest(t, rings))
	for i := range threshold {
		n.claim(i, keys)
	}
	for _, key := range keys {
		n.awaitStatus(last, "claim", key, client.Popular)
	}
	for range 20 { // Unbound learns to expect a quick answer.
		rspamd(bulkMail("clocks"), "Score: ")
	}

	n.slowDown(last)
	if got, _ := run(t, pills, "spamassassin", "--nocreate-prefs", "--siteconfigpath", site, "--configpath", site+"/rules", "--prefspath", site+"/none"); !strings.Contains(got, "TALLYFOLD_BULK") {
		t.Errorf("SpamAssassin gives:\n%s", got)
	}
	if got := rspamd(rings, "Score: "); !strings.Contains(got, "TALLYFOLD_BULK (3.00)") {
		t.Errorf("Rspamd gives:\n%s", got)
	}
	if got := postfix.fate("reader", watches); !strings.HasPrefix(got, "delivered [popular;") {
		t.Errorf("behind Postfix it is %s", got)
	}
}
