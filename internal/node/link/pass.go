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
// So it shows a pass, which is laid out as a knock and then its id, and is given the files, or a page of past listings, from places and a budget that only peers share.
const (
	passGreeting                = "tlyR"
	pastPassGreeting            = "tlyQ"
	passDomain       sig.Domain = "pass"
	passBytes                   = knockBytes + 4
)

// passes is what a mesh has for those who show one.
type passes struct {
	enrolled func(roster.ID, sig.PublicKey) bool
	// Pages have turns of their own, since a later pass ends the visit of an earlier one.
	turns, pastTurns turns
	places           chan struct{}
	desks            desks
	budget           *rate.Limiter
}

// takePlace is desks.take for the files. Nobody gives way here: they can take minutes, and are of use only whole.
func (ps *passes) takePlace(roster.ID, context.CancelFunc) (leave func()) {
	select {
	case ps.places <- struct{}{}:
		return func() { <-ps.places }
	default:
		return nil
	}
}

func (m *Mesh) honourPass(tcp net.Conn, pass []byte) error {
	key, dated := sig.PublicKey(pass[keyAt:]), binary.BigEndian.Uint64(pass[dateAt:])
	id := roster.ID(binary.BigEndian.Uint32(pass[knockBytes:]))
	if !m.passes.enrolled(id, key) || !m.network.Verify(key, passDomain, knockBody(m.credentials.Load().self, dated), pass[signatureAt:knockBytes]) {
		return errStranger
	}
	turns, take, give := &m.passes.turns, m.passes.takePlace, func(conn paced) { _ = m.guests.files(conn) } // The peer sees that they are cut short.
	if string(pass[:keyAt]) == pastPassGreeting {
		turns, take, give = &m.passes.pastTurns, m.passes.desks.take, m.givePast
	}
	return turns.take(m.ctx, id, dated, func(ctx context.Context) {
		defer tcp.Close()
		ctx, cancel := context.WithTimeout(ctx, m.guests.visit)
		defer cancel()
		leave := take(id, cancel)
		if leave == nil {
			m.drops.count(nil, errGuestsFull)
			return
		}
		defer leave()
		context.AfterFunc(ctx, func() { tcp.Close() })
		if m.passes.budget.WaitN(ctx, guestHandshakeCost) == nil {
			give(paced{tcp, ctx, m.passes.budget})
		}
	})
}

// FetchFilesAsPeer is [Mesh.FetchFiles] with a pass. It asks as a guest if the member gives nothing for that.
func (m *Mesh) FetchFilesAsPeer(ctx context.Context, id roster.ID, address string, read func(io.Reader) error) error {
	return m.fetchAsPeer(ctx, id, address, passGreeting, filesGreeting, "", read)
}

// fetchAsPeer sends a request after a pass with one greeting, or else after a guest's.
func (m *Mesh) fetchAsPeer(ctx context.Context, id roster.ID, address, asPeer, asGuest, request string, read func(io.Reader) error) error {
	own := m.credentials.Load()
	if own.key == nil {
		return m.dialer.fetch(ctx, address, asGuest+request, read)
	}
	pass := binary.BigEndian.AppendUint32(signedGreeting(asPeer, passDomain, m.network, own.key, id, time.Now()), uint32(own.self))
	refused := false
	err := m.dialer.fetch(ctx, address, string(pass)+request, func(from io.Reader) error {
		refused = true
		return read(readerFunc(func(p []byte) (int, error) {
			n, err := from.Read(p)
			refused = refused && n == 0
			return n, err
		}))
	})
	if err != nil && refused {
		return m.dialer.fetch(ctx, address, asGuest+request, read)
	}
	return err
}
