//go:build mail

package mail

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"tallyfold.org/tallyfold/internal/node/home"
)

// dig asks node i about a name in its zone until it prints what is wanted.
func (n network) dig(i int, want, labels, kind string) {
	n.t.Helper()
	awaitDig(n.t, n.settings(i).DNS.Listen, want, labels, kind)
}

func awaitDig(t testing.TB, server, want, labels, kind string) {
	t.Helper()
	host, port, _ := net.SplitHostPort(server)
	awaitOutput(t, want, "", "dig", "-r", "@"+host, "-p", port, labels+"."+home.DefaultZone, kind)
}

// startUnbound runs a resolver that passes node i's zone on to it, and refuses all else.
func (n network) startUnbound(i int) (address string) {
	dir, address := openDir(n.t), freeAddress(n.t)
	at := func(address string) string { return strings.Replace(address, ":", "@", 1) }
	installContrib(n.t, "rspamd/digest/unbound-tallyfold.conf", dir, "127.0.0.1@7453", at(n.settings(i).DNS.Listen))
	startDaemon(n.t, "unbound", "-d", "-c", putFile(n.t, dir, "unbound.conf", `
server:
  interface: `+at(address)+`
  username: ""
  chroot: ""
  pidfile: ""
  use-syslog: no
  do-ip6: no
  qname-minimisation-strict: yes
  local-zone: "." refuse
  local-zone: "`+home.DefaultZone+`" transparent
include: "`+dir+`/unbound-tallyfold.conf"
`))
	awaitDig(n.t, address, "127.0.0.2", "test", "A")
	return address
}

func TestDig(t *testing.T) {
	t.Parallel()
	n := startWithPorts(t)
	const miss, last = "status: NXDOMAIN", peers - 1
	// 32 bytes are one character too many for a label.
	spam, lookedUp := strings.Repeat("5", 63)+".5", strings.Repeat("7", 40)
	resolver := n.startUnbound(0)

	for i := range peers {
		n.dig(i, miss, lookedUp, "A")
	}
	awaitDig(t, resolver, miss, spam+".seen-"+dnsSecret, "A")
	for i := 1; i < threshold; i++ {
		n.dig(i, "status: N", spam+".seen-"+dnsSecret, "A") // NXDOMAIN, or for the last perhaps NOERROR.
	}
	n.dig(last, "127.0.0.2", spam, "A")
	n.dig(last, `"count=4 scheme=claim counted_in=`, spam+".claim", "TXT")
	awaitDig(t, resolver, "127.0.0.2", spam+".seen-"+dnsSecret, "A")
	n.dig(last, miss, lookedUp, "A")

	n.allow(1, "fingerprint "+strings.ReplaceAll(spam, ".", ""))
	n.dig(1, miss, spam, "A")

	n.strand(last)
	n.dig(last, "status: SERVFAIL", spam, "A")
}

// Unbound doubles its wait with each timeout, and gives a server up at two minutes.
func TestUnboundAsksAgainSoonAfterALongOutage(t *testing.T) {
	t.Parallel()
	n := startWithPorts(t)
	resolver := n.startUnbound(0)
	must(t, n.Kill(0))
	asker, err := net.Dial("udp", resolver)
	must(t, err)
	defer asker.Close()
	for i := range 250 { // One message a second.
		name := dnsmessage.MustNewName(fmt.Sprintf("%040d.%s.", i, home.DefaultZone))
		query, err := (&dnsmessage.Message{
			Header:    dnsmessage.Header{ID: uint16(i), RecursionDesired: true},
			Questions: []dnsmessage.Question{{Name: name, Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}},
		}).Pack()
		must(t, err)
		_, err = asker.Write(query)
		must(t, err)
		time.Sleep(time.Second)
	}
	must(t, n.Restart(0))
	awaitDig(t, resolver, "status: NXDOMAIN", strings.Repeat("7", 40), "A")
}
