package datagram

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A port at [::] must take IPv6, even if it takes nothing else. A datagram whose source is ::ffff:127.0.0.1 may
// come from any machine, so the port must drop it, or give its handler an address that is not loopback's.
func TestAMappedSourceIsNotTakenForLoopback(t *testing.T) {
	plain, err := net.ListenUDP("udp6", &net.UDPAddr{IP: net.IPv6loopback})
	if err != nil {
		t.Skip("this machine has no IPv6:", err)
	}
	defer plain.Close()
	if err = sendAsMappedLoopback(plain.LocalAddr()); err == nil {
		plain.SetReadDeadline(time.Now().Add(2 * time.Second))
		_, err = plain.Read(make([]byte, 10))
	}
	if err != nil {
		t.Skip("such a datagram cannot be sent here, or is not delivered:", err)
	}

	port, err := Listen("[::]:0")
	if err != nil {
		t.Fatal(err)
	}
	senders, done := make(chan netip.Addr, 1), make(chan error)
	go func() {
		done <- port.Serve(t.Context(), func(Later) Handler {
			return func(reply, _ []byte, from netip.Addr, _ time.Time) []byte {
				select {
				case senders <- from:
				default:
				}
				return reply
			}
		})
	}()
	t.Cleanup(func() { <-done })
	if err := sendAsMappedLoopback(port.Addr()); err != nil {
		t.Fatal(err)
	}
	select {
	case from := <-senders:
		if from.Unmap().IsLoopback() {
			t.Errorf("an IPv6 datagram from ::ffff:127.0.0.1 reached the handler as one from %v", from)
		}
	case <-time.After(2 * time.Second):
	}
}

// sendAsMappedLoopback sends an IPv6 datagram from ::ffff:127.0.0.1 to a port at ::1. It needs a raw socket, and so root.
func sendAsMappedLoopback(port net.Addr) error {
	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	const text = "hello!"
	const length = 8 + len(text)
	source, target := netip.MustParseAddr("::ffff:127.0.0.1").As16(), netip.IPv6Loopback().As16()
	udp := []byte{0x0f, 0xa0, 0, 0, 0, byte(length), 0, 0}
	binary.BigEndian.PutUint16(udp[2:], uint16(port.(*net.UDPAddr).Port))
	rest := slices.Concat(source[:], target[:], udp, []byte(text))
	sum := length + unix.IPPROTO_UDP
	for word := range slices.Chunk(rest, 2) {
		sum += int(binary.BigEndian.Uint16(word))
	}
	binary.BigEndian.PutUint16(rest[len(source)+len(target)+6:], uint16(0xffff-sum%0xffff))
	header := []byte{6 << 4, 0, 0, 0, 0, byte(length), unix.IPPROTO_UDP, 64}
	return unix.Sendto(fd, append(header, rest...), 0, &unix.SockaddrInet6{Addr: target})
}
