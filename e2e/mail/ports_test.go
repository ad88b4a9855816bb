//go:build mail

package mail

// This file has what the tests of the Pyzor port and the DNS list share.

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/node/home"
)

const dnsSecret = "6b1f0c9e7a5d4c3b2a190807"

// startWithPorts runs a network of claims in which every node has both ports open.
func startWithPorts(t *testing.T) network {
	t.Helper()
	return startWithPortsAnd(t, header("claim"))
}

func startWithPortsAnd(t *testing.T, h trace.Header) network {
	t.Helper()
	return startWith(t, cluster.Options{Header: h, Configure: func(c *home.Config) {
		c.Pyzor.Listen, c.DNS.Listen, c.DNS.Secret = freeAddress(t), freeAddress(t), dnsSecret
	}})
}

func TestThePortsAnswerFromMemory(t *testing.T) {
	withEitherWindow(t, 10, testThePortsMemory)
}

func testThePortsMemory(t *testing.T, h trace.Header) {
	t.Parallel()
	const last = peers - 1
	n, spam := startWithPortsAnd(t, h), bulkMail("clocks")
	digest, rspamd, site := pyzorDigest(t, spam), n.startRspamd(last), spamAssassinSite(t)
	putFile(t, site, "pyzor.cf", fmt.Sprintf("pyzor_options --homedir %s\n", n.pyzorHome(last)))
	for i := range threshold {
		n.claim(i, []string{digest})
	}
	n.dig(last, "127.0.0.2", digest, "A")

	n.dig(last, "127.0.0.3", digest, "A")
	n.dig(last, `"remembered age_s=`, digest, "TXT")
	n.awaitStatus(last, "claim", digest, client.NotPopular)
	var output string
	prints := func(want string, program func() string) {
		n.onceLapsed(h, last, digest, func() error {
			if output = program(); !strings.Contains(output, want) {
				return fmt.Errorf("there is no %q in:\n%s", want, output)
			}
			return nil
		})
	}
	prints("Symbol: TALLYFOLD_BULK_REMEMBERED (2.00)", func() string { return rspamd(spam, "Score: ") })
	if !strings.Contains(output, "Score: 2.00") {
		t.Errorf("a memory scores more than once:\n%s", output)
	}
	prints(" s ago')\t5\t0", func() string { return awaitOutput(t, "\t", spam, "pyzor", "--homedir", n.pyzorHome(last), "check") })
	awaitRules(t, site, spam, "PYZOR_CHECK")

	n.allow(last, "fingerprint "+digest)
	n.dig(last, "status: NXDOMAIN", digest, "A")
}

// Among nine, five claims are popular, and four are only reported.
func TestAFewClaimsHideNoPastListingFromTheHeaderOrThePorts(t *testing.T) {
	t.Parallel()
	const members, asked = 9, 0 // It is one of the four, so asking it adds no holder.
	h, spam := lapsing(10), personalised(asked)
	h.Nodes, h.Popular, h.Rare = members, 5.0/members, 2.0/members
	n, key, digest := startWithPortsAnd(t, h), keysOf(t, spam, "")[0], pyzorDigest(t, spam)
	r, keys := n.relay(asked, relayOptions{}), []string{key, digest}
	list := func(holders int, status string) {
		for i := range holders {
			n.claim(i, keys)
		}
		for _, k := range keys {
			n.awaitStatus(asked, "claim", k, status)
		}
	}
	list(5, client.Popular)
	list(0, client.NotPopular)

	list(4, client.Reported)
	awaitOutput(t, "remembered: it was listed", "", "tallyfold", "check", "--dir", n.nodeDir(asked), key)
	r.await("reader", spam, "delivered [remembered; score=2;")
	n.dig(asked, "127.0.0.3", digest, "A")
	n.pyzor(asked, " s ago')\t5\t0", spam, "check")
	for _, k := range keys { // Those answers did not wait for the claims to lapse.
		n.awaitStatus(asked, "claim", k, client.Reported)
	}
}

func (n network) settings(i int) home.Config {
	n.t.Helper()
	config, err := home.ReadConfig(n.nodeDir(i))
	must(n.t, err)
	return config
}

// strand kills every node but one, which soon finds itself stale.
func (n network) strand(survivor int) {
	n.t.Helper()
	for i := range peers {
		if i != survivor {
			must(n.t, n.Kill(i))
		}
	}
}

// awaitOutput runs a program until it prints what is wanted. Even a
// healthy node may be stale for a moment on a busy machine.
func awaitOutput(t testing.TB, want, stdin, name string, args ...string) (output string) {
	t.Helper()
	eventually(t, func() error {
		var err error
		if output, err = run(t, stdin, name, args...); !strings.Contains(output, want) {
			return fmt.Errorf("%s %s printed no %q (%v):\n%s", name, strings.Join(args, " "), want, err, output)
		}
		return nil
	})
	return output
}

// installContrib copies files of contrib/ into dir, with each old string replaced by the new one after it.
func installContrib(t testing.TB, pattern, dir string, oldNew ...string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join("../../contrib", pattern))
	if len(paths) == 0 {
		t.Fatalf("contrib has no %s (%v)", pattern, err)
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		must(t, err)
		putFile(t, dir, filepath.Base(path), strings.NewReplacer(oldNew...).Replace(string(text)))
	}
}

func putFile(t testing.TB, dir, name, text string) (path string) {
	t.Helper()
	path = filepath.Join(dir, name)
	must(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}

const bulkHeader = "From: shop@example.com\nTo: reader@example.org\nSubject: An offer\nMessage-ID: <1@example.com>\nMIME-Version: 1.0\n"

// bulkMail returns a message that differs from any with another word, which must be under ten letters.
func bulkMail(word string) string {
	return bulkHeader + "\n" + strings.Repeat("Buy our fine "+word+" today, while the last few are still in stock.\n", 6)
}

func TestJunkDatagramsDoNoHarm(t *testing.T) {
	t.Parallel()
	n := startWithPorts(t)
	for _, address := range []string{n.settings(0).Pyzor.Listen, n.settings(0).DNS.Listen} {
		conn, err := net.Dial("udp", address)
		must(t, err)
		defer conn.Close()
		for i := range 2000 {
			junk := make([]byte, []int{0, 1, 12, 40, 500, 5000, 65000}[i%7])
			rand.Read(junk)
			copy(junk, []string{"", "Op: report\nThread: 1\nPV: 2\nOp-Digest: ", "\x00\x01\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00"}[i%3])
			_, err := conn.Write(junk)
			must(t, err)
		}
	}
	n.pyzor(0, "(200, 'OK')", "", "ping")
	n.dig(0, "127.0.0.2", "test", "A")
}
