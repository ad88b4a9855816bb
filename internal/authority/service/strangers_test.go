package service

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// A stranger shows a client certificate of 250 kB that is all empty URIs. Parsed, it takes 19 MB
// for as long as the connection is open. An authority allows 2,048 connections.
func TestAStrangersCertificateCostsLittleMemory(t *testing.T) {
	const connections = 32
	h, key := newHall(t, 1, 1, time.Minute), authoritytest.Key("stranger")
	h.start(0)
	names, err := asn1.Marshal(asn1.RawValue{Tag: asn1.TagSequence, IsCompound: true, Bytes: slices.Repeat([]byte{0x86, 0}, 125_000)})
	check(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), ExtraExtensions: []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: names}}}
	der, err := x509.CreateCertificate(nil, template, template, key.Std().Public(), key.Std())
	check(t, err)
	config := remote.TLS(key)
	config.Certificates[0].Certificate = [][]byte{der}

	before := liveHeap()
	for range connections {
		c, err := tls.Dial("tcp", h.contacts[0].Address, config)
		if err != nil {
			continue // To refuse such a certificate is right.
		}
		defer c.NetConn().Close() // The stranger's own buffers are not kept, and so not counted.
		fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: a\r\n\r\n", remote.GenesisPath)
		if response, err := http.ReadResponse(bufio.NewReader(c), nil); err == nil {
			response.Body.Close()
		}
	}
	time.Sleep(time.Second) // The authority may not yet have let go of the last that it refused.
	each := (liveHeap() - before) / connections
	if all := each * maxConnections; all > 1<<30 {
		t.Errorf("for %d kB sent, the authority keeps %d MB for each of a stranger's connections: %d GB for the %d that it allows",
			len(der)/1000, each/1e6, all/1e9, maxConnections)
	}
}

// A lying member begins to send the largest version on many connections, and never ends.
func TestAMembersUploadsCostLittleMemory(t *testing.T) {
	const connections = 64
	h := newHall(t, 1, 1, time.Minute)
	h.start(0)
	before := liveHeap()
	for range connections {
		c, err := tls.Dial("tcp", h.contacts[0].Address, remote.TLS(h.peers[0]))
		check(t, err)
		defer c.NetConn().Close()
		c.SetDeadline(time.Now().Add(time.Second)) // Not to read it is right.
		fmt.Fprintf(c, "POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n", remote.VersionsPath, roster.MaxDifference)
		c.Write(make([]byte, roster.MaxDifference-1))
	}
	time.Sleep(time.Second)
	if all := (liveHeap() - before) / connections * maxConnections; all > 1<<30 {
		t.Errorf("one member can make the authority keep %d MB", all/1e6)
	}
}

func TestALargeVersionReachesAService(t *testing.T) {
	h := newHall(t, 1, 1, time.Minute)
	h.start(0)
	draft := h.first.Next(2)
	for i := range 5000 {
		c := authoritytest.Card(i)
		draft.Join(c.Key, c.VoteKey, c.Address)
	}
	second, err := draft.Roster()
	check(t, err)
	second, err = founding.SignWith(second, &h.genesis.Policy, h.net, h.keys)
	check(t, err)
	check(t, h.outside.AddRoster(second))
	h.hello(0, h.peers[0], remote.Hello{})
	if h.latest(0).Version != 2 {
		t.Error("the service did not take it")
	}
}

// A closed port refuses at once, and a filtered one never answers.
func TestAProbeDoesNotTellAClosedPortByItsSpeed(t *testing.T) {
	t.Parallel()
	h, key, closed := newHall(t, 1, 1, time.Minute), authoritytest.Key("applicant"), listen(t)
	closed.Close()
	request, began := h.invitation(0, "invitation").Apply(h.net, h.card(key, closed.Addr().String())), time.Now()
	if _, err := h.reopen().consider(t.Context(), key.Public(), request); err == nil || time.Since(began) < remote.Timeout/2 {
		t.Errorf("after %v it says: %v", time.Since(began), err)
	}
}
