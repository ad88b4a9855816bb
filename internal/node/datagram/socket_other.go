//go:build !linux

package datagram

import (
	"errors"
	"net"
	"time"
)

type socket struct {
	conn     *net.UDPConn
	question [MaxBytes + 1]byte
	reply    []byte
}

func noteArrivals(*net.UDPConn) {}

func newSocket(conn *net.UDPConn, _ time.Duration) (*socket, error) { return &socket{conn: conn}, nil }

// listenBeside fails, since only Linux spreads clients over sockets.
func listenBeside(*net.UDPConn) (*net.UDPConn, error) { return nil, errors.ErrUnsupported }

// exchange answers one question.
func (s *socket) exchange(handle responder, settle Settle) error {
	n, from, err := s.conn.ReadFromUDPAddrPort(s.question[:])
	if err != nil || n > MaxBytes {
		return err
	}
	if s.reply = handle(s.reply[:0], s.question[:n], from, time.Now()); settle() && len(s.reply) > 0 {
		_, _ = s.conn.WriteToUDPAddrPort(s.reply, from) // The client will ask again.
	}
	return nil
}
