package link

import (
	"slices"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// A poller finds the sockets that have something to read. Nobody ever waits on it.
type poller struct {
	fds []unix.PollFd
	ids []roster.ID
}

func (p *poller) open() error { return nil }

// watch lasts until the same id has another socket. Meanwhile a closed one may be named in vain.
func (p *poller) watch(fd int, id roster.ID) error {
	i := slices.Index(p.ids, id)
	if i < 0 {
		i, p.ids, p.fds = len(p.ids), append(p.ids, id), append(p.fds, unix.PollFd{})
	}
	p.fds[i] = unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}
	return nil
}

// ready names the readable sockets. If the call fails, the next one names them.
func (p *poller) ready(each func(id roster.ID, ended bool)) {
	if n, _ := unix.Poll(p.fds, 0); n <= 0 {
		return
	}
	for i, polled := range p.fds {
		if polled.Revents != 0 {
			each(p.ids[i], false) // An end stays readable.
		}
	}
}

func (p *poller) close() error { return nil }

// isCut says whether anything has yet to be acknowledged. The kernel of a slow or stopped process goes on acknowledging.
func isCut(fd int) bool {
	unacknowledged, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NWRITE)
	return err != nil || unacknowledged > 0
}
