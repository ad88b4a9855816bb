package datagram

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"
)

// greet answers with the client's address and the question's length, unless that is "hush".
func greet(reply, question []byte, from netip.Addr, _ time.Time) []byte {
	if bytes.Equal(question, []byte("hush")) {
		return reply
	}
	return fmt.Append(reply, from, " ", len(question))
}

func TestEachClientGetsItsOwnAnswers(t *testing.T) {
	port, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	// All is sent before the server starts, so that batches mix clients, silences and oversized questions.
	clients := make([]net.Conn, batch/2)
	for i := range clients {
		if clients[i], err = net.Dial("udp", port.Addr().String()); err != nil {
			t.Fatal(err)
		}
		defer clients[i].Close()
		for _, question := range [][]byte{[]byte("hush"), make([]byte, MaxBytes+1), make([]byte, i)} {
			if _, err := clients[i].Write(question); err != nil {
				t.Fatal(err)
			}
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- port.Serve(ctx, func(Later) Handler { return greet }) }()
	for i, client := range clients {
		client.SetDeadline(time.Now().Add(time.Minute))
		reply := make([]byte, 100)
		if n, err := client.Read(reply); err != nil || string(reply[:n]) != fmt.Sprint("127.0.0.1 ", i) {
			t.Errorf("client %d got %q, %v", i, reply[:n], err)
		}
	}
	stop()
	if err := <-stopped; err != nil {
		t.Error(err)
	}
}

func TestAnAddressHasOnePort(t *testing.T) {
	port, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	if second, err := Listen(port.Addr().String()); err == nil {
		second.Close()
		t.Error("a second node could take a share of the first one's clients")
	}
}

// Linux delivers an IPv6 datagram from another machine whose source is ::ffff:127.0.0.1, and a socket
// of both families cannot tell it from one of loopback. So a port with an IPv4 address must take no IPv6.
func TestAPortWithAnIPv4AddressTakesNoIPv6(t *testing.T) {
	port, err := Listen("0.0.0.0:0")
	if err != nil {
		t.Fatal(err)
	}
	done := make(chan error)
	go func() {
		done <- port.Serve(t.Context(), func(Later) Handler {
			return func(reply, question []byte, _ netip.Addr, _ time.Time) []byte { return append(reply, question...) }
		})
	}()
	t.Cleanup(func() { <-done })
	conn, err := net.DialUDP("udp6", nil, &net.UDPAddr{IP: net.IPv6loopback, Port: port.Addr().(*net.UDPAddr).Port})
	if err != nil {
		t.Skip("this machine has no IPv6:", err)
	}
	defer conn.Close()
	conn.Write([]byte("hello"))
	conn.SetReadDeadline(time.Now().Add(2 * time.Second))
	if _, err := conn.Read(make([]byte, 10)); err == nil {
		t.Errorf("asked to listen at 0.0.0.0, it listens at %v and answers over IPv6", port.Addr())
	}
}

func TestALateAnswerGoesToWhoeverAsked(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		port, err := Listen(address)
		if err != nil {
			t.Skip("this machine has no IPv6:", err)
		}
		const clients = 8
		answers, done := make(chan func(), clients), make(chan error)
		go func() {
			done <- port.Serve(t.Context(), func(later Later) Handler {
				return func(reply, question []byte, _ netip.Addr, _ time.Time) []byte {
					answer, text := later(), bytes.Clone(question)
					answers <- func() { answer(text) }
					return reply
				}
			})
		}()
		t.Cleanup(func() { <-done })
		var conns []net.Conn
		var waiting []func()
		for i := range clients {
			conn, err := net.Dial("udp", port.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			fmt.Fprint(conn, i)
			conns, waiting = append(conns, conn), append(waiting, <-answers)
		}
		for i, conn := range conns {
			waiting[i]()
			conn.SetDeadline(time.Now().Add(time.Minute))
			reply := make([]byte, 10)
			if n, err := conn.Read(reply); err != nil || string(reply[:n]) != fmt.Sprint(i) {
				t.Errorf("client %d got %q, %v", i, reply[:n], err)
			}
		}
	}
}
