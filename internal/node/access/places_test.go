package access

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
)

const placesToken = "a-token-that-no-stranger-has"

// port serves with two places. A request for /hold is answered when release is closed.
type port struct {
	*testing.T
	address       string
	held, release chan struct{}
}

func openPort(t *testing.T) port { return openPortWith(t, Gate{Token: placesToken}) }

func openPortWith(t *testing.T, gate Gate) port {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p := port{t, l.Addr().String(), make(chan struct{}, 8), make(chan struct{})}
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/hold" {
			p.held <- struct{}{}
			<-p.release
		}
	})}
	go gate.Serve(server, l, 2)
	t.Cleanup(func() { server.Close() })
	return p
}

func (p port) dial() net.Conn { return p.dialFrom(nil) }

func (p port) dialFrom(from net.IP) net.Conn {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).Dial("tcp", p.address)
	if err != nil {
		p.Fatal(err)
	}
	p.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	return conn
}

func (p port) ask(conn net.Conn, path string) net.Conn {
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", path, placesToken)
	return conn
}

func (p port) answered(conn net.Conn) net.Conn {
	p.Helper()
	if answer, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || answer.StatusCode != http.StatusOK {
		p.Fatalf("a client got %v, %v", answer, err)
	}
	return conn
}

func (p port) closed(conn net.Conn) {
	p.Helper()
	if _, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		p.Fatalf("a connection over the cap is still open: %v", err)
	}
}

func TestStrangersGiveWayOnlyToEachOther(t *testing.T) {
	p := openPort(t)
	regular := p.answered(p.ask(p.dial(), "/"))
	first := p.dial()
	for range maxStrangers {
		p.dial()
	}
	p.closed(first)
	p.answered(p.ask(regular, "/"))
	p.answered(p.ask(p.dial(), "/"))
}

// flood has strangers connect from another address, until the first of them is turned out.
func (p port) flood() { p.floodFrom(1) }

func (p port) floodFrom(addresses int) {
	first := p.dialFrom(net.IPv4(127, 0, 0, 2))
	for i := range maxStrangers {
		p.dialFrom(net.IPv4(127, 0, 0, byte(2+i%addresses)))
	}
	p.closed(first)
}

func TestStrangersDoNotTurnOutAClientWhoseAddressHasShownTheToken(t *testing.T) {
	p := openPort(t)
	p.answered(p.ask(p.dial(), "/")).Close()
	slow := p.dial()
	p.floodFrom(200)
	p.answered(p.ask(slow, "/"))
}

func TestStrangersDoNotTurnOutAClientOnItsFirstVisit(t *testing.T) {
	p := openPort(t)
	slow := p.dial()
	p.flood()
	p.answered(p.ask(slow, "/"))
}

// Until it has sent anything, such a client cannot be told from one of them.
func TestStrangersWithManyAddressesDoNotTurnOutAClientOnItsFirstVisit(t *testing.T) {
	if knownbug.Open(t, "D3", `a client got`) {
		return
	}
	p := openPort(t)
	slow := p.dial()
	p.floodFrom(200)
	p.answered(p.ask(slow, "/"))
}

func TestClientsBeyondThePlacesWaitTheirTurn(t *testing.T) {
	p := openPort(t)
	idle := p.answered(p.ask(p.dial(), "/"))
	var clients []net.Conn
	for range 5 {
		clients = append(clients, p.ask(p.dial(), "/hold"))
	}
	<-p.held
	<-p.held
	p.closed(idle)
	if time.Sleep(200 * time.Millisecond); len(p.held) > 0 {
		t.Error("more requests are in hand than there are places")
	}
	close(p.release)
	for _, conn := range clients {
		p.answered(conn)
	}
}

func TestConnectionsThatAskNothingGiveWay(t *testing.T) {
	p := openPortWith(t, Gate{})
	first, second := p.dial(), p.dial()
	p.answered(p.ask(p.dial(), "/"))
	p.closed(first)
	p.answered(p.ask(second, "/"))
}
