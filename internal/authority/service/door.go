package service

import (
	"container/list"
	"context"
	"crypto/tls"
	"hash/maphash"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/sig"
)

const (
	// maxConnections is the most that are open, besides those of authorities.
	maxConnections = 2048
	// sources is how many lots the callers' networks are hashed into.
	sources = 128
	// maxRequest is the most bytes that are read from the start of one request to that of the next, unless it brings a version.
	maxRequest = 24 << 10
)

// A door is a listener that bounds the open connections, and what each may send.
//
// Connections wait in lines: by where they come from, and by whether they have sent anything. When there are too many,
// the longest line loses the one that has gone longest without a request. So a flood closes its own connections,
// unless it speaks, and comes from many networks or from its victim's.
type door struct {
	net.Listener
	config *tls.Config
	most   int
	seed   maphash.Seed
	// turnedAway is set whenever a caller may have been lost. It is for the reader to clear.
	turnedAway atomic.Bool

	mu      sync.Mutex
	lines   [2 * sources]list.List // of *guest, the longest unused first; the silent, and then the others
	waiting int                    // in all the lines
	// kept has the latest connection of each authority, which is in no line.
	kept map[sig.PublicKey]*guest
}

// guest is a connection, below its TLS.
type guest struct {
	*remote.Socket
	door   *door
	source int
	spoke  atomic.Bool

	line  *list.List // nil if it is kept or closed
	place *list.Element
}

type guestKey struct{}

func newDoor(listener net.Listener, key *sig.PrivateKey, most int) *door {
	return &door{Listener: listener, config: remote.TLS(key), most: most, seed: maphash.MakeSeed(), kept: map[sig.PublicKey]*guest{}}
}

func (d *door) Accept() (net.Conn, error) {
	tcp, err := d.Listener.Accept()
	if err != nil {
		d.turnedAway.Store(true)
		return nil, err
	}
	g := &guest{Socket: remote.NewSocket(tcp), door: d, source: d.sourceOf(tcp.RemoteAddr())}
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.waiting >= d.most {
		d.closeOne()
	}
	d.move(g, &d.lines[g.source])
	return tls.Server(g, d.config), nil
}

// sourceOf takes a block of addresses that one party may well have for one source.
func (d *door) sourceOf(address net.Addr) int {
	from, _ := netip.ParseAddrPort(address.String()) // All that are not IP are one source.
	ip, bits := from.Addr().Unmap(), 48
	if ip.Is4() {
		bits = 24
	}
	block, _ := ip.Prefix(bits)
	return int(maphash.Comparable(d.seed, block) % sources)
}

func (d *door) closeOne() {
	longest := &d.lines[0]
	for i := range d.lines {
		if d.lines[i].Len() > longest.Len() {
			longest = &d.lines[i]
		}
	}
	g := longest.Front().Value.(*guest)
	d.move(g, nil)
	d.turnedAway.Store(true)
	g.Socket.Close()
}

// move puts g at the back of a line, or in none.
func (d *door) move(g *guest, line *list.List) {
	if g.line != nil {
		g.line.Remove(g.place)
		d.waiting--
	}
	if g.line = line; line != nil {
		g.place = line.PushBack(g)
		d.waiting++
	}
}

func withGuest(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, guestKey{}, c.(*tls.Conn).NetConn())
}

func guestOf(r *http.Request) *guest { return r.Context().Value(guestKey{}).(*guest) }

// used notes a request, and whether an authority made it.
func (d *door) used(r *http.Request, authority bool) {
	g := guestOf(r)
	g.Allow(maxRequest)
	d.mu.Lock()
	defer d.mu.Unlock()
	if g.line == nil {
		return
	}
	if !authority {
		d.move(g, g.line)
		return
	}
	if earlier := d.kept[caller(r)]; earlier != nil {
		d.move(earlier, &d.lines[sources+earlier.source])
	}
	d.move(g, nil)
	d.kept[caller(r)] = g
}

func (g *guest) Read(p []byte) (int, error) {
	n, err := g.Socket.Read(p)
	if d := g.door; n > 0 && !g.spoke.Swap(true) {
		d.mu.Lock()
		defer d.mu.Unlock()
		if g.line != nil {
			d.move(g, &d.lines[sources+g.source])
		}
	}
	return n, err
}

func (g *guest) Close() error {
	d := g.door
	d.mu.Lock()
	defer d.mu.Unlock()
	d.move(g, nil)
	for key, kept := range d.kept {
		if kept == g {
			delete(d.kept, key)
		}
	}
	return g.Socket.Close()
}
