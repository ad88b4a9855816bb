package access

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"
)

// socketID, diagRequest and diagAnswer are those of sock_diag(7).
type socketID struct {
	FromPort, ToPort [2]byte
	From, To         [16]byte
	Interface        uint32
	Cookie           [2]uint32
}

type diagRequest struct {
	Header                       unix.NlMsghdr
	Family, Protocol, Extra, Pad uint8
	States                       uint32
	ID                           socketID
}

type diagAnswer struct {
	Header                              unix.NlMsghdr
	Family, State, Timer, Retransmits   uint8
	ID                                  socketID
	Expires, Unread, Unsent, UID, Inode uint32
}

// socketOwner returns the user of the TCP socket on this machine that connects from and to these addresses.
func socketOwner(from, to netip.AddrPort) (uid uint32, err error) {
	const every = ^uint32(0)
	request := diagRequest{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: every, ID: socketID{Cookie: [2]uint32{every, every}}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if from.Addr().Is6() {
		request.Family = unix.AF_INET6
	}
	binary.BigEndian.PutUint16(request.ID.FromPort[:], from.Port())
	binary.BigEndian.PutUint16(request.ID.ToPort[:], to.Port())
	copy(request.ID.From[:], from.Addr().AsSlice())
	copy(request.ID.To[:], to.Addr().AsSlice())
	answer, err := askKernel(request)
	switch {
	case err != nil && !errors.Is(err, unix.ENOENT):
		return 0, fmt.Errorf("the kernel does not say (%w); see that the service may use AF_NETLINK", err)
	// What is left of a closed socket seems to be root's. And for one that is gone, the kernel gives any that listens at its port.
	case err != nil || answer.Inode == 0 || answer.ID.ToPort != request.ID.ToPort:
		return 0, errClosed
	}
	return answer.UID, nil
}

func askKernel(request diagRequest) (answer diagAnswer, err error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return answer, err
	}
	defer unix.Close(fd)
	packet, _ := binary.Append(nil, binary.NativeEndian, request) // Its size is fixed.
	if _, err := unix.Write(fd, packet); err != nil {
		return answer, err
	}
	packet = make([]byte, 512) // The answer is there when the write returns.
	if _, err := unix.Read(fd, packet); err != nil {
		return answer, err
	}
	_, _ = binary.Decode(packet, binary.NativeEndian, &answer) // The buffer is long enough.
	if answer.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return answer, unix.Errno(-int32(binary.NativeEndian.Uint32(packet[unix.SizeofNlMsghdr:])))
	}
	return answer, nil
}
