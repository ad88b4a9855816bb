package link

import (
	"context"
	"encoding/binary"
	"io"
	"net"

	"tallyfold.org/tallyfold/internal/network/roster"

	"tallyfold.org/tallyfold/internal/node/thrift"
)

// A peer that cannot get the rosters may still learn that it lacks one. It sends the number of its latest, and is sent the seal of a later.
// That is written without waiting, so it needs no place and no budget, which strangers could use up.
const (
	sealGreeting = "tlyS"
	askSealBytes = len(sealGreeting) + 8
)

// giveAtOnce writes as much as the socket takes without waiting, and hangs up.
func giveAtOnce(tcp net.Conn, answer []byte) {
	defer tcp.Close()
	if raw, err := tcp.(*net.TCPConn).SyscallConn(); err == nil && len(answer) > 0 {
		_ = raw.Control(func(fd uintptr) { _, _ = thrift.WriteNow(int(fd), answer) }) // The peer sees that it is cut short.
	}
}

// FetchSeal returns what Config.SealAfter gives at the member with an address. The caller must check it.
func (m *Mesh) FetchSeal(ctx context.Context, address string, after uint64) (seal []byte, err error) {
	err = m.dialer.fetch(ctx, address, string(binary.BigEndian.AppendUint64([]byte(sealGreeting), after)), func(from io.Reader) error {
		seal, err = io.ReadAll(io.LimitReader(from, roster.MaxSealSize))
		return err
	})
	return seal, err
}
