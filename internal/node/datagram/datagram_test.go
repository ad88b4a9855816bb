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
func greet(reply, question []byte, from netip.Addr) []byte {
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
	go func() { stopped <- port.Serve(ctx, func() Handler { return greet }) }()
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
