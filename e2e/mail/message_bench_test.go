//go:build mail

package mail

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	protocol "github.com/d--j/go-milter"

	"tallyfold.org/tallyfold/client"
)

// BenchmarkMessage times a message of 2 KB through the milter and the scan port: a new one, and one that is listed. Give it -benchtime 1x.
func BenchmarkMessage(b *testing.B) {
	n, address, scanPort := start(b, "claim"), freeAddress(b), freeAddress(b)
	startDaemon(b, "tallyfold", "milter", "--dir", n.nodeDir(0), "--listen", address, "--scan", scanPort)
	awaitListening(b, scanPort)
	words := strings.Fields(strings.ToLower(pitch + news))
	fresh := func() (text string) {
		for i := range 360 {
			text += words[rand.IntN(len(words))] + []string{"\n", " "}[min(1, i%10)]
		}
		return text
	}
	listed := fresh()
	key := keysOf(b, letter("watches.example", 0, listed), "")[0]
	for i := range threshold {
		n.claim(i, []string{key})
	}
	n.awaitStatus(0, "claim", key, client.Popular)

	for _, tc := range []struct {
		name, want string
		body       func() string
	}{{"new", "", fresh}, {"listed", client.Popular, func() string { return listed }}} {
		for _, way := range []string{"milter", "scan"} {
			timeEach(b, way+"/"+tc.name, 801, func() func() {
				body, id := tc.body(), fmt.Sprintf("%010X", rand.Uint32())
				return func() {
					var header string
					if way == "milter" {
						header = throughMilter(b, address, id, body)
					} else {
						header = string(fetch(b, "POST", "http://"+scanPort+"/scan", []byte("Message-ID: <"+id+"@a.example>\n"+letter("watches.example", 0, body))))
					}
					if header = strings.TrimSpace(header); !strings.HasPrefix(header, tc.want) || !strings.Contains(header, "fingerprint=") {
						b.Fatal(header)
					}
				}
			})
		}
	}
}

// throughMilter speaks as a mail server does, on a connection of its own, and returns the header that the message is given.
func throughMilter(b *testing.B, address, id, body string) string {
	macros := protocol.NewMacroBag()
	macros.Set(protocol.MacroQueueId, id)
	macros.Set(protocol.MacroMTAFQDN, "mx.relay0.example")
	session, err := protocol.NewClient("tcp", address).Session(macros)
	must(b, err)
	defer session.Close()
	step := func(_ *protocol.Action, err error) { must(b, err) }
	step(session.Conn("client.example", protocol.FamilyInet, 2525, "192.0.2.7"))
	step(session.Helo("client.example"))
	step(session.Mail("office@watches.example", ""))
	step(session.Rcpt(id+"@relay0.example", ""))
	step(session.DataStart())
	step(session.HeaderField("From", " office@watches.example", nil))
	step(session.HeaderField("Subject", " For you", nil))
	step(session.HeaderEnd())
	changes, _, err := session.BodyReadFrom(strings.NewReader(strings.ReplaceAll(body, "\n", "\r\n")))
	if err != nil || len(changes) != 1 {
		b.Fatal(changes, err)
	}
	return changes[0].HeaderValue
}
