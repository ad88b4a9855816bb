package link

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"time"

	"golang.org/x/time/rate"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// A peer that has missed a roster may be nobody's neighbour, and strangers may hold every guest's place.
// So it shows a pass, which is laid out as a knock and then its id, and is given the files from places and a budget that only peers share.
const (
	passGreeting            = "tlyR"
	passDomain   sig.Domain = "pass"
	passBytes               = knockBytes + 4
)

// passes is what a mesh has for those who show one.
type passes struct {
	enrolled func(roster.ID, sig.PublicKey) bool
	turns    turns
	places   chan struct{}
	budget   *rate.Limiter
}

func (m *Mesh) honourPass(tcp net.Conn, pass []byte) error {
	key, dated := sig.PublicKey(pass[keyAt:]), binary.BigEndian.Uint64(pass[dateAt:])
	id := roster.ID(binary.BigEndian.Uint32(pass[knockBytes:]))
	if !m.passes.enrolled(id, key) || !m.network.Verify(key, passDomain, knockBody(m.credentials.Load().self, dated), pass[signatureAt:knockBytes]) {
		return errStranger
	}
	return m.passes.turns.take(m.ctx, id, dated, func(ctx context.Context) {
		defer tcp.Close()
		select {
		case m.passes.places <- struct{}{}:
			defer func() { <-m.passes.places }()
		default:
			m.drops.count(nil, errGuestsFull)
			return
		}
		ctx, cancel := context.WithTimeout(ctx, m.guests.visit)
		defer cancel()
		context.AfterFunc(ctx, func() { tcp.Close() })
		if m.passes.budget.WaitN(ctx, guestHandshakeCost) == nil {
			_ = m.guests.files(paced{tcp, ctx, m.passes.budget}) // The peer sees that they are cut short.
		}
	})
}

// FetchFilesAsPeer is [Mesh.FetchFiles] with a pass. It asks as a guest if the member gives nothing for that.
func (m *Mesh) FetchFilesAsPeer(ctx context.Context, id roster.ID, address string, read func(io.Reader) error) error {
	own := m.credentials.Load()
	if own.key == nil {
		return m.FetchFiles(ctx, address, read)
	}
	pass := binary.BigEndian.AppendUint32(signedGreeting(passGreeting, passDomain, m.network, own.key, id, time.Now()), uint32(own.self))
	refused := false
	err := m.dialer.fetch(ctx, address, string(pass), func(from io.Reader) error {
		refused = true
		return read(readerFunc(func(p []byte) (int, error) {
			n, err := from.Read(p)
			refused = refused && n == 0
			return n, err
		}))
	})
	if err != nil && refused {
		return m.FetchFiles(ctx, address, read)
	}
	return err
}
