package node

import (
	"log/slog"
	"net"
	"os"
	"time"
)

// notifyTimeout keeps a service manager that has stopped reading from holding the node up.
const notifyTimeout = time.Second

// notifyReady tells systemd that the service is up, if systemd started it. See sd_notify(3).
func notifyReady(log *slog.Logger) {
	socket := os.Getenv("NOTIFY_SOCKET")
	if socket == "" {
		return
	}
	conn, err := net.Dial("unixgram", socket)
	if err == nil {
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(notifyTimeout)) // It fails only once closed.
		_, err = conn.Write([]byte("READY=1"))
	}
	if err != nil {
		log.Warn("could not notify systemd", "error", err)
	}
}
