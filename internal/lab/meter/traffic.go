package meter

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"syscall"
)

// Traffic adds up the bytes that IPv4 TCP connections have received, by owner.
// It counts TCP's payload, so TLS's overhead but no packet headers. What a
// connection receives between the last Update and its end is missed.
type Traffic struct {
	owner   func(local, remote netip.AddrPort) (int, bool)
	byOwner map[int]uint64
	// bySocket forgets nothing: a listing can miss a connection while others
	// open and close, and it must not count twice when it shows again.
	bySocket map[uint64]uint64
}

// NewTraffic counts the connections to which owner gives an owner.
func NewTraffic(owner func(local, remote netip.AddrPort) (int, bool)) *Traffic {
	return &Traffic{owner: owner, bySocket: map[uint64]uint64{}, byOwner: map[int]uint64{}}
}

// Received returns the owner's total as of the last Update.
func (t *Traffic) Received(owner int) uint64 { return t.byOwner[owner] }

// Update reads every connection's counter from the kernel.
func (t *Traffic) Update() error {
	return eachConnection(func(c connection) {
		if owner, ok := t.owner(c.local, c.remote); ok && c.received > t.bySocket[c.cookie] {
			t.byOwner[owner] += c.received - t.bySocket[c.cookie]
			t.bySocket[c.cookie] = c.received
		}
	})
}

type connection struct {
	cookie        uint64 // The kernel never reuses one.
	local, remote netip.AddrPort
	received      uint64
}

// From sock_diag(7), linux/inet_diag.h and linux/tcp.h.
const (
	sockDiagByFamily = 20
	stateEstablished = 1
	inetDiagInfo     = 2

	requestBytes        = 56  // struct inet_diag_req_v2
	messageBytes        = 72  // struct inet_diag_msg
	bytesReceivedOffset = 128 // In struct tcp_info.
)

func eachConnection(do func(connection)) error {
	fd, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	if err != nil {
		return fmt.Errorf("opening sock_diag: %w", err)
	}
	defer syscall.Close(fd)
	if _, err := syscall.Write(fd, dumpRequest()); err != nil {
		return fmt.Errorf("asking sock_diag: %w", err)
	}
	for buffer := make([]byte, 64<<10); ; {
		n, err := syscall.Read(fd, buffer)
		if err != nil {
			return fmt.Errorf("reading sock_diag: %w", err)
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:n])
		if err != nil {
			return fmt.Errorf("reading sock_diag: %w", err)
		}
		for _, m := range messages {
			switch {
			case m.Header.Type == syscall.NLMSG_DONE:
				return nil
			case m.Header.Type == syscall.NLMSG_ERROR || len(m.Data) < messageBytes:
				return fmt.Errorf("this kernel's sock_diag does not list TCP connections: %w", syscall.ENOTSUP)
			}
			do(parseConnection(m.Data))
		}
	}
}

func dumpRequest() []byte {
	order := binary.NativeEndian
	request := make([]byte, syscall.NLMSG_HDRLEN+requestBytes)
	order.PutUint32(request, uint32(len(request)))
	order.PutUint16(request[4:], sockDiagByFamily)
	order.PutUint16(request[6:], syscall.NLM_F_REQUEST|syscall.NLM_F_DUMP)
	body := request[syscall.NLMSG_HDRLEN:]
	body[0], body[1], body[2] = syscall.AF_INET, syscall.IPPROTO_TCP, 1<<(inetDiagInfo-1)
	order.PutUint32(body[4:], 1<<stateEstablished)
	return request
}

func parseConnection(message []byte) connection {
	order := binary.NativeEndian
	endpoint := func(port, address int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(message[address:])), binary.BigEndian.Uint16(message[port:]))
	}
	c := connection{local: endpoint(4, 8), remote: endpoint(6, 24), cookie: order.Uint64(message[44:])}
	const header = syscall.SizeofRtAttr
	for rest := message[messageBytes:]; len(rest) >= header; {
		length, kind := int(order.Uint16(rest)), order.Uint16(rest[2:])
		if length < header || length > len(rest) {
			break
		}
		if kind == inetDiagInfo && length >= header+bytesReceivedOffset+8 {
			c.received = order.Uint64(rest[header+bytesReceivedOffset:])
		}
		rest = rest[min(len(rest), (length+3)&^3):]
	}
	return c
}
