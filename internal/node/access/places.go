package access

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

// maxStrangers bounds the connections to an HTTP port that have yet to be admitted. Each can hold a request's headers.
const maxStrangers = 1024

// crowdingShare is the part of the lobby beyond which one address's connections are the first to give way.
const crowdingShare = 16

// maxFamiliar bounds the addresses that are known to have been admitted. When it is reached, all are forgotten.
const maxFamiliar = 4096

// firstRequest is how long a new connection keeps its place from a client that waits, though it has asked nothing.
const firstRequest = time.Second

// Places returns how many connections of one kind to hold: most, or fewer if that is over one
// of so many equal parts of the process's descriptors. The rest are for its files and its links.
func Places(most, parts int) int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return most
	}
	return int(max(1, min(uint64(most), uint64(limit.Cur)/uint64(parts))))
}

// Serve puts the gate before a server's handler, and serves as [http.Server.Serve] does.
//
// Admitted clients have so many places. When all are taken, one that is between requests gives way, or one that is late with its first, or else the newcomer waits.
// Any other connection is in a lobby, where the oldest gives way, or the oldest of an address that crowds it.
// So a stranger can take neither a client's place nor the process's descriptors.
// Connections from addresses that have been admitted before wait apart, in half of the lobby at least, where no flood from elsewhere turns them out.
func (g Gate) Serve(server *http.Server, l net.Listener, places int) error {
	h := &hall{free: make(chan struct{}, 1), places: places, lobbyPlaces: Places(maxStrangers, 8), visitors: map[net.Conn]*visitor{}, familiar: map[netip.Addr]bool{}, crowds: map[netip.Addr]int{}}
	next := server.Handler
	server.Handler = g.Wrap(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v := r.Context().Value(visitorKey{}).(*visitor)
		if v.account == nil { // Before any wait, in which the client may leave.
			v.account = new(g.Allowed.accountAt(v.conn))
		}
		if g.Token != "" && g.shownToken(r) {
			r = r.WithContext(context.WithValue(r.Context(), tokenKey{}, true))
		}
		if !h.seat(r.Context(), v) {
			panic(http.ErrAbortHandler) // To return would answer 200.
		}
		next.ServeHTTP(w, r)
	}))
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		from, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
		v := &visitor{conn: conn, from: from.Addr(), came: time.Now()}
		ctx, v.cancel = context.WithCancel(ctx)
		h.enter(v, g.admitsAddress(v.from))
		return context.WithValue(ctx, visitorKey{}, v)
	}
	server.ConnState = h.note
	return server.Serve(l)
}

// A hall is a port's connections. Each is in one of its five lists, which have the oldest first.
type hall struct {
	places, lobbyPlaces int
	free                chan struct{} // a place may be had

	mu       sync.Mutex
	visitors map[net.Conn]*visitor
	familiar map[netip.Addr]bool
	crowds   map[netip.Addr]int // the visitors from each address
	// The lobby has strangers and the returning. The silent have a place, and have yet to ask anything.
	strangers, returning, silent, busy, idle list.List
}

type visitor struct {
	conn   net.Conn
	from   netip.Addr
	came   time.Time
	cancel context.CancelFunc
	in     *list.List // nil once it has left
	at     *list.Element
	// account is set by its first request.
	account *Account
}

type (
	visitorKey struct{}
	tokenKey   struct{}
)

// AccountOf returns who has made a request to [Gate.Serve]. Whoever shows the token is the operator.
func AccountOf(r *http.Request) Account {
	v, served := r.Context().Value(visitorKey{}).(*visitor)
	if !served || r.Context().Value(tokenKey{}) != nil {
		return Account{}
	}
	return *v.account
}

func (v *visitor) move(to *list.List) {
	if v.in != nil {
		v.in.Remove(v.at)
	}
	if v.in = to; to != nil {
		v.at = to.PushBack(v)
	}
}

func (h *hall) enter(v *visitor, admitted bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.visitors[v.conn] = v
	h.crowds[v.from]++
	if admitted && h.makeRoom() {
		v.move(&h.silent)
		return
	}
	if h.familiar[v.from] {
		v.move(&h.returning)
	} else {
		v.move(&h.strangers)
	}
	if h.strangers.Len()+h.returning.Len() > h.lobbyPlaces {
		longer := &h.strangers
		if h.returning.Len() > longer.Len() {
			longer = &h.returning
		}
		h.dismiss(h.firstToGo(longer))
	}
}

func (h *hall) firstToGo(waiting *list.List) *visitor {
	for e := waiting.Front(); e != nil; e = e.Next() {
		if v := e.Value.(*visitor); h.crowds[v.from] > h.lobbyPlaces/crowdingShare {
			return v
		}
	}
	return oldest(waiting)
}

// seat waits for a place, and returns false if the connection has ended.
func (h *hall) seat(ctx context.Context, v *visitor) bool {
	for waited := false; ; waited = true {
		h.mu.Lock()
		if len(h.familiar) >= maxFamiliar {
			clear(h.familiar)
		}
		h.familiar[v.from] = true
		left := v.in == nil
		seated := !left && (v.in == &h.silent || v.in == &h.busy || v.in == &h.idle || h.makeRoom())
		if seated {
			v.move(&h.busy)
		}
		h.mu.Unlock()
		if left || seated {
			if waited {
				h.wakeOne() // There may be room for another.
			}
			return seated
		}
		select {
		case <-h.free:
		case <-time.After(firstRequest):
		case <-ctx.Done():
			return false
		}
	}
}

func (h *hall) makeRoom() bool {
	switch {
	case h.silent.Len()+h.busy.Len()+h.idle.Len() < h.places:
	case h.silent.Len() > 0 && time.Since(oldest(&h.silent).came) >= firstRequest:
		h.dismiss(oldest(&h.silent))
	case h.idle.Len() > 0:
		h.dismiss(oldest(&h.idle))
	default:
		return false
	}
	return true
}

func oldest(l *list.List) *visitor { return l.Front().Value.(*visitor) }

func (h *hall) dismiss(v *visitor) {
	v.move(nil)
	delete(h.visitors, v.conn)
	if h.crowds[v.from]--; h.crowds[v.from] == 0 {
		delete(h.crowds, v.from)
	}
	v.cancel()
	v.conn.Close()
}

func (h *hall) note(conn net.Conn, state http.ConnState) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch v := h.visitors[conn]; {
	case v == nil:
	case state == http.StateActive && (v.in == &h.idle || v.in == &h.silent):
		v.move(&h.busy)
	case state == http.StateIdle && v.in == &h.busy:
		v.move(&h.idle)
		h.wakeOne()
	case state == http.StateClosed:
		h.dismiss(v)
		h.wakeOne()
	}
}

func (h *hall) wakeOne() {
	select {
	case h.free <- struct{}{}:
	default:
	}
}
