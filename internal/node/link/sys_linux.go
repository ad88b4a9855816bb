package link

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// The calls below cannot block, so they are made behind the scheduler's back.
// An ordinary system call wakes the runtime's monitor thread.

func readNow(fd int, p []byte) (int, error) {
	return outcome(unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.MSG_DONTWAIT, 0, 0))
}

func writeNow(fd int, p []byte) (int, error) {
	return outcome(unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0))
}

func outcome(n, _ uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// maxReady is how many links one Poll reads. Beyond it they take turns.
const maxReady = 512

// A poller finds the sockets that have something to read. Nobody ever waits on it.
type poller struct {
	fd     int
	events [maxReady]unix.EpollEvent
}

func (p *poller) open() (err error) {
	p.fd, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return err
}

// watch lasts until the socket is closed.
func (p *poller) watch(fd int, id roster.ID) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(id)})
}

// ready names the readable sockets. If the call fails, the next one names them.
func (p *poller) ready(each func(roster.ID)) {
	n, _ := outcome(unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events[0])), maxReady, 0, 0, 0))
	for _, event := range p.events[:n] {
		each(roster.ID(event.Fd))
	}
}

func (p *poller) close() error { return unix.Close(p.fd) }

// isCut says whether TCP is trying again in vain. The kernel of a slow or stopped process goes on acknowledging.
func isCut(fd int) bool {
	tcp, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err != nil || tcp.Retransmits > 1 || tcp.Probes > 1
}
