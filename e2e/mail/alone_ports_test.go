//go:build mail

package mail

// This file tests that a site's own reports reach the ports, export and watch.

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/node/home"
)

// checkOwnReports takes a node with both ports, at which nobody has had the spam.
func checkOwnReports(t *testing.T, dir string) {
	config, err := home.ReadConfig(dir)
	must(t, err)
	site, client, spam := &loneSite{t: t, dir: dir}, openDir(t), letter("watches.example", 0, pitch)
	putFile(t, client, "servers", config.Pyzor.Listen+"\n")
	digest := pyzorDigest(t, spam)
	expect := func(flagged bool) {
		t.Helper()
		check, name := "(200, 'OK')\t0\t0", "NXDOMAIN"
		if flagged {
			check, name = "(200, 'Reported as spam at this site')\t5\t0", "spam evidence=local"
		}
		awaitOutput(t, check, spam, "pyzor", "--homedir", client, "check")
		awaitDig(t, config.DNS.Listen, name, digest+".claim", "TXT")
		if list := awaitOutput(t, "test ", "", "tallyfold", "export", "--dir", dir, "--format", "rspamd-map"); strings.Contains(list, digest) != flagged {
			t.Fatalf("flagged is %v, and the export is:\n%s", flagged, list)
		}
	}
	expect(false)
	site.tallyfold(spam, "report", "--spam", "--user", "ada")
	expect(false)
	site.tallyfold(spam, "report", "--spam", "--user", "bram")
	expect(true)
	site.tallyfold(spam, "report", "--undo", "--user", "ada")
	expect(false)
	_, key, _ := strings.Cut(strings.TrimSpace(site.tallyfold(spam, "report", "--spam")), "fingerprint=")
	expect(true)
	site.tallyfold("", "allow", "fingerprint", key)
	expect(false)
}

func TestAloneASitesReportsReachThePortsAndTheExport(t *testing.T) {
	t.Parallel()
	site := setUpAlone(t)
	site.program.stop()
	config, err := home.ReadConfig(site.dir)
	must(t, err)
	config.Pyzor.Listen, config.DNS.Listen = freeAddress(t), freeAddress(t)
	must(t, home.WriteConfig(site.dir, config))
	site.start()
	checkOwnReports(t, site.dir)
}

func TestInANetworkASitesReportsReachThePortsAndTheExport(t *testing.T) {
	t.Parallel()
	n := startWithPorts(t)
	checkOwnReports(t, n.nodeDir(0))
}

func TestAloneAWatchNamesTheCopiesOfWhatTheSiteReports(t *testing.T) {
	t.Parallel()
	site, spam := setUpAlone(t), letter("watches.example", 0, pitch)
	mx, watcher := site.host("mx", relayOptions{}), startDaemon(t, "tallyfold", "watch", "--json", "--dir", site.dir)
	early := mx.deliver("early", spam)
	mx.deliver("letter", letter("choir.example", 0, news))
	_, key, _ := strings.Cut(strings.TrimSpace(site.tallyfold(spam, "report", "--spam")), "fingerprint=")
	awaitEvents(t, watcher, key, "listed popular, "+early)
	late := mx.deliver("late", spam)
	site.tallyfold(spam, "report", "--undo")
	awaitEvents(t, watcher, key, "listed popular, "+early, fmt.Sprintf("withdrawn, %s, %s", early, late))
	if printed, err := os.ReadFile(watcher.logPath); err != nil || strings.Count(string(printed), "\n") != 2 {
		t.Errorf("%v: %s", err, printed)
	}
}
