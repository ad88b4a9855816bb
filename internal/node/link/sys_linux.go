package link

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/network/roster"
)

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
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(id)})
}

// ready names the sockets on which something new has come, and says which have ended. If the call fails, the next one names them.
func (p *poller) ready(each func(id roster.ID, ended bool)) {
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events[0])), maxReady, 0, 0, 0)
	for _, event := range p.events[:max(0, int(n))] {
		each(roster.ID(event.Fd), event.Events != unix.EPOLLIN)
	}
}

func (p *poller) close() error { return unix.Close(p.fd) }

// isCut says whether TCP is trying again in vain. The kernel of a slow or stopped process goes on acknowledging.
func isCut(fd int) bool {
	tcp, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err != nil || tcp.Retransmits > 1 || tcp.Probes > 1
}
