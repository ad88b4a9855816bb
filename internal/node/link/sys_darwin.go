package link

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// tuneSocket prepares a socket that will dial, or listen and pass its options on.
func tuneSocket(_, _ string, raw syscall.RawConn) error {
	var refused error
	err := raw.Control(func(fd uintptr) {
		refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(ackTimeout.Seconds()))
	})
	return errors.Join(err, refused)
}
