package access

import (
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Waited returns how long ago the kernel got the latest bytes of a request to [Gate.Serve], or zero if it cannot tell.
func Waited(r *http.Request) (waited time.Duration) {
	v, served := r.Context().Value(visitorKey{}).(*visitor)
	if !served {
		return 0
	}
	conn, isTCP := v.conn.(syscall.Conn)
	if !isTCP {
		return 0
	}
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails only once the connection is closed.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				waited = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return waited
}
