package thrift

import (
	"net"
	"syscall"
)

// Listener gives TCP connections whose reads and writes do not wake the runtime's monitor thread.
type Listener struct{ net.Listener }

// Accept implements [net.Listener].
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if tcp, ok := accepted.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &conn{tcp, raw}, nil
		}
	}
	return accepted, err
}

// A conn leaves the end of its stream, and a write that must wait or has failed, to package net.
type conn struct {
	*net.TCPConn
	raw syscall.RawConn
}

func (c *conn) Read(p []byte) (n int, err error) {
	_ = c.raw.Read(func(fd uintptr) bool { // If this fails, so does the next.
		n, err = ReadNow(int(fd), p)
		return err != syscall.EAGAIN
	})
	if n > 0 {
		return n, nil
	}
	return c.TCPConn.Read(p)
}

func (c *conn) Write(p []byte) (n int, _ error) {
	_ = c.raw.Write(func(fd uintptr) bool { // Likewise.
		n, _ = WriteNow(int(fd), p)
		return true
	})
	if n = max(n, 0); n == len(p) {
		return n, nil
	}
	more, err := c.TCPConn.Write(p[n:])
	return n + more, err
}
