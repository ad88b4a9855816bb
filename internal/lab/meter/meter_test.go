package meter

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
)

func TestProcessSeesItself(t *testing.T) {
	for {
		cpu, resident, err := Process(os.Getpid())
		if err != nil || resident < 1<<20 {
			t.Fatalf("resident = %d, %v", resident, err)
		}
		if cpu > 0 { // Asking uses some.
			return
		}
	}
}

func TestTrafficCountsEachByteOnceAndKeepsIt(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	traffic := NewTraffic(func(local, _ netip.AddrPort) (int, bool) { return 7, local.String() == l.Addr().String() })

	for round := uint64(1); round <= 2; round++ {
		caller, dialErr := net.Dial("tcp", l.Addr().String())
		callee, acceptErr := l.Accept()
		if err := errors.Join(dialErr, acceptErr); err != nil {
			t.Fatal(err)
		}
		_, writeErr := caller.Write(make([]byte, 1000))
		_, readErr := io.ReadFull(callee, make([]byte, 1000))
		if err := errors.Join(writeErr, readErr, traffic.Update(), traffic.Update(), callee.Close(), caller.Close()); err != nil {
			t.Fatal(err)
		}
		if got := traffic.Received(7); got != 1000*round {
			t.Fatalf("received %d bytes, want %d", got, 1000*round)
		}
	}
}
