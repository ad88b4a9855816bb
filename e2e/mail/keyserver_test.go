//go:build mail

package mail

import (
	"net"
	"slices"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

// serveKeys runs a DNS server with the signers' keys, and returns its address.
// It fails for any other name.
func serveKeys(t testing.TB, signers ...opendkimSigner) string {
	t.Helper()
	conn, err := net.ListenPacket("udp", freeAddress(t))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	go func() {
		for packet := make([]byte, 1500); ; {
			n, from, err := conn.ReadFrom(packet)
			if err != nil {
				return
			}
			var query dnsmessage.Message
			if query.Unpack(packet[:n]) == nil && len(query.Questions) == 1 {
				answer, _ := keyFor(query, signers).Pack()
				conn.WriteTo(answer, from)
			}
		}
	}()
	return conn.LocalAddr().String()
}

func keyFor(query dnsmessage.Message, signers []opendkimSigner) *dnsmessage.Message {
	name := query.Questions[0].Name
	answer := &dnsmessage.Message{
		Header:    dnsmessage.Header{ID: query.ID, Response: true, Authoritative: true, RCode: dnsmessage.RCodeServerFailure},
		Questions: query.Questions,
	}
	for _, s := range signers {
		if name.String() == "mail._domainkey."+s.domain+"." {
			var text dnsmessage.TXTResource
			for piece := range slices.Chunk([]byte(s.record), 255) {
				text.TXT = append(text.TXT, string(piece))
			}
			answer.RCode = dnsmessage.RCodeSuccess
			answer.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: name, Class: dnsmessage.ClassINET}, Body: &text}}
		}
	}
	return answer
}
