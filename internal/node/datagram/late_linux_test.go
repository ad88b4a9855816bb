package datagram

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestAQuestionThatWaitedOutAPauseIsDropped(t *testing.T) {
	port, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	port.MaxWait = 200 * time.Millisecond
	client, err := net.Dial("udp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	time.Sleep(2 * time.Second) // The kernel begins to date packets a moment after it is first asked to.
	client.Write([]byte("old"))
	time.Sleep(2 * port.MaxWait)
	go port.Serve(t.Context(), func(Later) Handler {
		return func(reply, question []byte, _ netip.Addr, _ time.Time) []byte { return append(reply, question...) }
	})
	for range 60 {
		client.Write([]byte("new"))
		client.SetReadDeadline(time.Now().Add(time.Second))
		reply := make([]byte, 3)
		if _, err := client.Read(reply); err == nil {
			if string(reply) != "new" {
				t.Errorf("it answered the %s question", reply)
			}
			return
		}
	}
	t.Error("it answers no question")
}

func TestAQuestionThatWaitedIsDatedWhenItCame(t *testing.T) {
	port, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	client, err := net.Dial("udp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	time.Sleep(2 * time.Second) // As above.
	client.Write([]byte("old"))
	time.Sleep(time.Second)
	woke, dates := time.Now(), make(chan time.Time, 1)
	go port.Serve(t.Context(), func(Later) Handler {
		return func(reply, _ []byte, _ netip.Addr, came time.Time) []byte { dates <- came; return reply }
	})
	if came := <-dates; came.After(woke) {
		t.Errorf("it is dated %v after the port began to read", came.Sub(woke))
	}
}
