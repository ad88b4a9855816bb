package link

import (
	"container/list"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/thrift"
)

// acceptRetry is the pause after a failure to accept, such as running out of files.
const acceptRetry = 100 * time.Millisecond

// accept lets each incoming connection into the lobby, where it has to knock. One that knocks as
// a neighbour takes that neighbour's turn to shake hands. So a stranger can have only a place in the
// lobby, and only until a newcomer needs it. Addresses count for nothing, so it gains nothing by having
// many, or by sharing a neighbour's.
func (m *Mesh) accept() {
	lobby := &lobby{places: make(chan struct{}, access.Places(maxWaiting, 8))}
	turns := &turns{of: map[roster.ID]*turn{}}
	for m.ctx.Err() == nil {
		tcp, err := m.listener.Accept()
		if err != nil {
			sleep(m.ctx, acceptRetry)
			continue
		}
		leave := lobby.enter(tcp)
		m.workers.Go(func() {
			knock, err := m.awaitKnock(tcp)
			if leave(); err == nil {
				err = m.letIn(tcp, knock, turns)
			}
			if err != nil {
				m.drops.count(err, errHandshake)
				tcp.Close()
			}
		})
	}
}

func (m *Mesh) letIn(tcp net.Conn, knock []byte, turns *turns) error {
	if string(knock[:keyAt]) == sealGreeting {
		giveAtOnce(tcp, m.sealAfter(binary.BigEndian.Uint64(knock[keyAt:])))
		return nil
	}
	if string(knock) == noteGreeting {
		giveAtOnce(tcp, m.ownNote(time.Now()))
		return nil
	}
	if len(knock) < knockBytes {
		m.host(tcp, string(knock))
		return nil
	}
	if len(knock) == passBytes {
		return m.honourPass(tcp, knock)
	}
	id, dated, err := m.checkKnock(knock)
	if err != nil {
		return err
	}
	if m.credentials.Load().self < id && m.crossings.underWay(crossing{with: id, outgoing: true}) {
		return errDuplicate
	}
	if turns.isLatest(id, dated) { // Or an eavesdropper's copies would keep us from dialling.
		defer m.crossings.begin(crossing{with: id})()
	}
	return turns.take(m.ctx, id, dated, func(ctx context.Context) {
		if c := m.handshake(ctx, tcp, id, false); c != nil {
			m.arrive(ctx, arrival{conn: c})
		}
	})
}

// awaitKnock reads a knock, a pass or a request for a seal, or just the greeting of a guest.
func (m *Mesh) awaitKnock(tcp net.Conn) ([]byte, error) {
	defer context.AfterFunc(m.ctx, func() { tcp.Close() })()
	knock := make([]byte, passBytes)
	if err := readInTime(tcp, knock[:keyAt]); err != nil {
		return nil, err
	}
	switch said := string(knock[:keyAt]); {
	case said == greeting:
		return knock[:knockBytes], readInTime(tcp, knock[keyAt:knockBytes])
	case (said == passGreeting || said == pastPassGreeting) && m.passes.enrolled != nil && m.guests.files != nil:
		return knock, readInTime(tcp, knock[keyAt:])
	case said == sealGreeting && m.sealAfter != nil:
		return knock[:askSealBytes], readInTime(tcp, knock[keyAt:askSealBytes])
	case said == noteGreeting:
		return knock[:keyAt], nil
	case m.guests.files != nil && (said == followerGreeting || said == filesGreeting || said == contactsGreeting || said == offerGreeting || said == pastGreeting):
		return knock[:keyAt], nil
	default:
		return nil, errHandshake
	}
}

// readInTime fills a buffer by the connection's deadline, which the lobby may bring forward.
func readInTime(tcp net.Conn, into []byte) error {
	n, err := io.ReadFull(tcp, into)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	// A busy node may not have looked yet. A knock that has come counts, however many came behind it.
	if n+readArrived(tcp, into[n:]) < len(into) {
		return errBusy
	}
	return nil
}

// readArrived reads without waiting, whatever the connection's deadline.
func readArrived(tcp net.Conn, into []byte) (n int) {
	if raw, err := tcp.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { n, _ = thrift.ReadNow(int(fd), into) }) // After any failure nothing has arrived.
	}
	return max(n, 0)
}

// A lobby holds the connections that have yet to knock. When it is full the
// oldest leaves, never the newest: a neighbour knocks as soon as it has connected.
type lobby struct {
	places  chan struct{}
	mu      sync.Mutex
	waiting list.List // of net.Conn, the oldest first
}

// enter waits only for the oldest to leave, which it is told to do at once.
func (l *lobby) enter(tcp net.Conn) (leave func()) {
	select {
	case l.places <- struct{}{}:
	default:
		l.hurryOldest()
		l.places <- struct{}{}
	}
	tcp.SetReadDeadline(time.Now().Add(handshakeTimeout))
	l.mu.Lock()
	defer l.mu.Unlock()
	place := l.waiting.PushBack(tcp)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.waiting.Remove(place)
		tcp.SetReadDeadline(time.Time{})
		<-l.places
	}
}

func (l *lobby) hurryOldest() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if oldest := l.waiting.Front(); oldest != nil {
		oldest.Value.(net.Conn).SetReadDeadline(time.Now())
	}
}

// turns gives each neighbour one incoming handshake at a time, and one in each handshakeGap.
type turns struct {
	mu sync.Mutex
	of map[roster.ID]*turn
}

type turn struct {
	// ctx is that of the latest knock to be let in, and is done once that has had its turn.
	ctx    context.Context
	cancel context.CancelFunc
	dated  uint64
	latest uint64    // of all that were let in
	nextAt time.Time // of a handshake
}

// take calls shake in the neighbour's turn, or returns an error. A later knock takes the turn from an
// earlier one, which may be a dead connection's, or a copy that an eavesdropper has played back.
// A free turn goes to any knock, so a clock that was set back shuts nobody out.
func (ts *turns) take(ctx context.Context, id roster.ID, dated uint64, shake func(context.Context)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t, wait, ok := ts.claim(id, turn{ctx: ctx, cancel: cancel, dated: dated})
	if !ok || !sleep(ctx, wait) {
		return errBusy
	}
	ts.mu.Lock()
	t.nextAt = time.Now().Add(handshakeGap)
	ts.mu.Unlock()
	shake(ctx)
	return nil
}

func (ts *turns) claim(id roster.ID, next turn) (t *turn, wait time.Duration, ok bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	switch t = ts.of[id]; {
	case t == nil:
		t = &turn{}
		ts.of[id] = t
	case t.ctx.Err() == nil && next.dated <= t.dated:
		return nil, 0, false
	default:
		t.cancel()
	}
	next.nextAt, next.latest = t.nextAt, max(t.latest, next.dated)
	*t = next
	return t, time.Until(t.nextAt), true
}

func (ts *turns) isLatest(id roster.ID, dated uint64) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.of[id] == nil || dated > ts.of[id].latest
}

// sleep says whether ctx outlasted it.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
