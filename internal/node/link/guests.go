package link

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// A guest is a stranger that a member serves: a follower, or someone who fetches the network's
// public files. It greets the member in place of a knock, and so never takes a neighbour's turn.
//
// All that guests cost is paid from one budget, so however many come and whatever
// they send, they can slow only each other.
const (
	followerGreeting = "tlyF"
	filesGreeting    = "tlyG"
	contactsGreeting = "tlyC"
	offerGreeting    = "tlyA"
	pastGreeting     = "tlyP"

	// MaxGuests is how many followers a member serves at once, and maxGuestsPerAddress how many from one
	// IPv4 address or IPv6 /64. Further ones are refused, and try other members. Guests that
	// only fetch have as many places again, since a follower that has a link must fetch too.
	MaxGuests           = params.MaxGuests
	maxGuestsPerAddress = 8

	// guestBytesPerSecond is the budget. A frame from a guest, a handshake and each read cost it extra.
	guestBytesPerSecond = 1 << 20
	guestReadCost       = 128
	guestFrameCost      = 1 << 10
	guestHandshakeCost  = 16 << 10
	// maxGuestFrameBytes is several times a follower's longest request.
	maxGuestFrameBytes = 16 << 10
	// maxGuestsQueuedBytes bounds what waits to be sent to all guests. At that, the one with most is dropped.
	maxGuestsQueuedBytes = 16 << 20

	// FirstGuest is the lowest of the ids that name guests in events and in Send.
	FirstGuest = params.FirstGuest
)

// guests is a mesh's guests.
type guests struct {
	budget *rate.Limiter
	files  func(io.Writer) error
	// These may be nil.
	offered  func(io.Reader)
	contacts func(io.Writer) error
	past     func(query []byte) ([]byte, error)
	visit    time.Duration

	mu     sync.Mutex
	places [2 * MaxGuests]*guest // followers first
	queued int
}

type guest struct {
	from   netip.Prefix
	ctx    context.Context
	cancel context.CancelFunc
	heard  chan []byte // its next frame
	wake   chan struct{}

	// guests.mu guards these.
	up, gone bool
	out      [][]byte
	queued   int // bytes, until they have been written
}

// host serves a guest until it leaves.
func (m *Mesh) host(tcp net.Conn, greeting string) {
	defer tcp.Close()
	g := m.guests.seat(m.ctx, tcp.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), greeting)
	if g == nil {
		m.drops.count(nil, errGuestsFull)
		return
	}
	defer m.guests.leave(g)
	context.AfterFunc(g.ctx, func() { tcp.Close() })
	defer time.AfterFunc(m.guests.stay(), g.cancel).Stop()
	if m.guests.budget.WaitN(g.ctx, guestHandshakeCost) != nil {
		return
	}
	conn := paced{tcp, g.ctx, m.guests.budget}
	if greeting == filesGreeting {
		_ = m.guests.files(conn) // The guest sees that they are cut short.
		return
	}
	if greeting == offerGreeting && m.guests.offered != nil {
		defer time.AfterFunc(handshakeTimeout, g.cancel).Stop()
		m.guests.offered(io.LimitReader(conn, maxGuestFrameBytes))
	}
	if greeting == contactsGreeting || greeting == offerGreeting {
		if m.guests.contacts != nil {
			_ = m.guests.contacts(conn) // Likewise.
		}
		return
	}
	if greeting == pastGreeting {
		m.givePast(conn)
		return
	}
	config := m.tlsConfig()
	config.ClientAuth, config.VerifyConnection = tls.NoClientCert, nil
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		_, err := m.checkHello(hello)
		return nil, err
	}
	screen := &screened{paced: conn}
	secure := tls.Server(screen, config)
	handshaking, cancel := context.WithTimeout(g.ctx, handshakeTimeout)
	defer cancel()
	if secure.HandshakeContext(handshaking) == nil {
		m.workers.Go(func() { m.guests.write(g, secure) })
		m.guests.read(g, readerFunc(func(p []byte) (int, error) { return screen.records.take(secure, p) }))
	}
}

// guestVisit is when a guest must give its place up. Followers move on sooner by themselves, if they can.
const guestVisit = time.Hour

// stay differs from guest to guest, or all the links that a follower made at its start would end together.
func (gs *guests) stay() time.Duration { return gs.visit - rand.N(gs.visit/4) }

// seat returns nil if there is no room.
func (gs *guests) seat(ctx context.Context, address netip.Addr, greeting string) *guest {
	places := gs.places[MaxGuests:]
	if greeting == followerGreeting {
		places = gs.places[:MaxGuests]
	}
	address = address.Unmap()
	from, _ := address.Prefix(min(64, address.BitLen()))
	gs.mu.Lock()
	defer gs.mu.Unlock()
	free, alike := -1, 0
	for place, g := range places {
		if g == nil {
			free = place
		} else if g.from == from {
			alike++
		}
	}
	if free < 0 || alike >= maxGuestsPerAddress {
		return nil
	}
	g := &guest{from: from, heard: make(chan []byte), wake: make(chan struct{}, 1)}
	g.ctx, g.cancel = context.WithCancel(ctx)
	places[free] = g
	return g
}

// leave ends a visit. The next poll frees its place.
func (gs *guests) leave(g *guest) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	gs.dismiss(g)
}

func (gs *guests) dismiss(g *guest) {
	g.cancel()
	gs.chargeUnsent(g.queued)
	gs.queued -= g.queued
	g.gone, g.out, g.queued = true, nil, 0
}

// chargeUnsent pays for an answer that was made and never written, or asking and leaving would be free.
func (gs *guests) chargeUnsent(bytes int) {
	for ; bytes > 0; bytes -= sentRecordBytes {
		gs.budget.ReserveN(time.Now(), min(bytes, sentRecordBytes))
	}
}

// read hands a guest's frames to poll, one at a time. A signal comes as a nil frame.
func (gs *guests) read(g *guest, from io.Reader) {
	for {
		var header [headerBytes]byte
		if _, err := io.ReadFull(from, header[:]); err != nil {
			return
		}
		var frame []byte
		if length := binary.BigEndian.Uint32(header[:]); length <= maxGuestFrameBytes {
			frame = make([]byte, length)
		} else if length < signalHere {
			return
		}
		if _, err := io.ReadFull(from, frame); err != nil || gs.budget.WaitN(g.ctx, guestFrameCost) != nil {
			return
		}
		select {
		case g.heard <- frame:
		case <-g.ctx.Done():
			return
		}
	}
}

func (gs *guests) write(g *guest, to io.Writer) {
	defer gs.leave(g)
	for {
		select {
		case <-g.wake:
		case <-g.ctx.Done():
			return
		}
		gs.mu.Lock()
		out := g.out
		g.out = nil
		gs.mu.Unlock()
		for _, message := range out {
			if _, err := to.Write(message); err != nil {
				return
			}
			gs.mu.Lock()
			if !g.gone {
				g.queued, gs.queued = g.queued-len(message), gs.queued-len(message)
			}
			gs.mu.Unlock()
		}
	}
}

// poll appends the guests' events. It takes a guest's next frame only once all that was sent to it has
// been written, so the budget bounds the work of answering as well as the answers.
func (gs *guests) poll(events []Event) []Event {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	for place, g := range gs.places {
		id := FirstGuest + roster.ID(place)
		if g == nil || g.queued > 0 {
			continue
		}
		if g.gone {
			if gs.places[place] = nil; g.up {
				events = append(events, Event{Peer: id, Kind: Down})
			}
			continue
		}
		select {
		case frame := <-g.heard:
			if !g.up {
				g.up, events = true, append(events, Event{Peer: id, Kind: Up})
			}
			if frame != nil {
				events = append(events, Event{Peer: id, Kind: Frame, Frame: frame})
			}
		default:
		}
	}
	return events
}

func (gs *guests) send(to roster.ID, frame []byte) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	g := gs.places[to-FirstGuest]
	if g == nil || !g.up || g.gone {
		gs.chargeUnsent(len(frame))
		return
	}
	message := append(binary.BigEndian.AppendUint32(make([]byte, 0, headerBytes+len(frame)), uint32(len(frame))), frame...)
	g.out, g.queued, gs.queued = append(g.out, message), g.queued+len(message), gs.queued+len(message)
	select {
	case g.wake <- struct{}{}:
	default:
	}
	if gs.queued > maxGuestsQueuedBytes {
		gs.dismiss(gs.furthestBehind())
	}
}

func (gs *guests) furthestBehind() (worst *guest) {
	for _, g := range gs.places {
		if g != nil && (worst == nil || g.queued > worst.queued) {
			worst = g
		}
	}
	return worst
}

// count returns how many followers have a link.
func (gs *guests) count() (n int) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	for _, g := range gs.places {
		if g != nil && g.up {
			n++
		}
	}
	return n
}

// paced is a guest's connection. It pays for every byte, in pieces so that guests take turns, and fails when the guest stalls.
type paced struct {
	net.Conn
	ctx    context.Context
	budget *rate.Limiter
}

func (p paced) Read(into []byte) (int, error) {
	p.SetReadDeadline(time.Now().Add(silenceTimeout))
	n, err := p.Conn.Read(into[:min(len(into), sentRecordBytes)])
	if err == nil {
		err = p.budget.WaitN(p.ctx, n+guestReadCost)
	}
	return n, err
}

func (p paced) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		piece, n := data[written:min(len(data), written+sentRecordBytes)], 0
		if err = p.budget.WaitN(p.ctx, len(piece)); err == nil {
			p.SetWriteDeadline(time.Now().Add(silenceTimeout))
			n, err = p.Conn.Write(piece)
		}
		written += n
	}
	return written, err
}

// screened is a follower's connection, under TLS.
type screened struct {
	paced
	records records
}

func (s *screened) Read(into []byte) (int, error) { return s.records.give(s.paced.Read, into) }

// FetchFiles asks the member at an address for its network's public files, and gives the stream to read.
// Nothing vouches for that stream: the caller must check what it holds.
func FetchFiles(ctx context.Context, address string, read func(io.Reader) error) error {
	return dialer{}.fetch(ctx, address, filesGreeting, read)
}

// FetchFiles is the function of that name, from the address and ports that the mesh dials its links from.
func (m *Mesh) FetchFiles(ctx context.Context, address string, read func(io.Reader) error) error {
	return m.dialer.fetch(ctx, address, filesGreeting, read)
}

// FetchContacts is FetchFiles for what the member knows of where the authorities are.
func (m *Mesh) FetchContacts(ctx context.Context, address string, read func(io.Reader) error) error {
	return m.dialer.fetch(ctx, address, contactsGreeting, read)
}

// OfferContact is [Mesh.FetchContacts] for an authority, which first says where it is.
func OfferContact(ctx context.Context, address string, contact []byte, read func(io.Reader) error) error {
	return dialer{}.fetch(ctx, address, offerGreeting+string(contact), read)
}

func (d dialer) fetch(ctx context.Context, address, greeting string, read func(io.Reader) error) error {
	tcp, err := d.connect(ctx, address)
	if err != nil {
		return err
	}
	defer tcp.Close()
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	if _, err := io.WriteString(tcp, greeting); err != nil {
		return err
	}
	return read(paced{tcp, ctx, rate.NewLimiter(rate.Inf, 0)})
}
