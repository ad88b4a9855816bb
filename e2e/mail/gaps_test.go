//go:build mail

package mail

// This file shows mail that is still not counted, cleared or marked.

import (
	"net"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/cluster"
)

func TestMailIsCountedThoughItsNodeIsAwayForEpochs(t *testing.T) {
	t.Parallel()
	h, spam := header("claim"), letter("watches.example", 0, pitch)
	h.Epoch = 10
	n := startWith(t, cluster.Options{Header: h})
	r, keys := n.relay(0, relayOptions{}), keysOf(t, spam, "")
	for i := 1; i < threshold; i++ {
		n.claim(i, keys)
	}
	must(t, n.Kill(0))
	r.expect("reader", spam, `delivered \[unavailable`)
	time.Sleep(20 * time.Second)
	must(t, n.Restart(0))
	time.Sleep(20 * time.Second)
	if got, _ := n.client(1).Lookup(t.Context(), keys[0], "claim"); got.Status != client.Popular && got.Remembered == nil {
		t.Error("it was never counted")
	}
}

func TestAGatewaysMailIsCountedThoughItsNodeIsAwayForEpochs(t *testing.T) {
	t.Parallel()
	h, spam := header("stamp"), letter("watches.example", 0, pitch)
	h.Epoch = 10
	n := startWith(t, cluster.Options{Header: h})
	gateways := n.relays(threshold, "--source", ownSource)
	must(t, n.Kill(0))
	for _, g := range gateways {
		g.expect("reader", spam, `delivered`)
	}
	time.Sleep(30 * time.Second)
	must(t, n.Restart(0))
	n.awaitStatus(1, "stamp", keysOf(t, spam, "")[0], client.Popular)
}

func TestAMessageThatIsClearedPartlyByFingerprintHasItsDigestCleared(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "F49", "its digest is not cleared", shownLogs) {
		return
	}
	n, key, file := start(t, "claim"), keysOf(t, parishNews, "")[0], putFile(t, t.TempDir(), "news.eml", parishNews)
	for i, named := range []string{key, file, file} {
		n.clear(i, named)
	}
	n.awaitCleared(key, true, n.apis(1)...)
	if got, _ := n.client(0).Clearing(t.Context(), pyzorDigest(t, parishNews)); !got.Cleared {
		t.Error("its digest is not cleared")
	}
}

// headerAfterCutthrough returns our header of a message that Exim has passed on with cutthrough_delivery.
func headerAfterCutthrough(t *testing.T, message string) string {
	store := &relay{t: t, domain: "relay.example", smtp: freeAddress(t), dir: openDir(t), milterAddress: freeAddress(t)}
	store.startPostfix(relayOptions{})
	host, port, _ := net.SplitHostPort(store.smtp)
	exim := eximBefore(t, freeAddress(t), "transport = inbox", "transport = onward", "acl_smtp_rcpt = accept", "acl_smtp_rcpt = cut",
		"begin acl\n", "begin acl\ncut:\n accept control = dkim_disable_verify\n control = cutthrough_delivery\n",
		"begin transports\n", "begin transports\nonward:\n driver = smtp\n allow_localhost\n hosts = "+host+"\n port = "+port+"\n")
	exim.send("reader", message)
	return ourHeader.FindString(store.collect(1)[0])
}

func TestEximsCutthroughPassesNoForgedHeader(t *testing.T) {
	t.Parallel()
	if got := headerAfterCutthrough(t, "X-Tallyfold: allowed\n"+letter("watches.example", 0, pitch)); !strings.Contains(got, "unavailable") {
		t.Errorf("it has %q", got)
	}
}

func TestEximsCutthroughGivesMailItsHeader(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "F57", "it has no header", shownLogs) {
		return
	}
	if headerAfterCutthrough(t, letter("watches.example", 0, pitch)) == "" {
		t.Error("it has no header")
	}
}

// shownLogs matches the first line of the logs that a failed test prints.
const shownLogs = `^$| printed:$`
