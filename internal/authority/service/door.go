package service

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// maxConnections is the most that are open, besides those of authorities.
const maxConnections = 2048

// A door bounds the open connections. When there are too many, the one that has gone longest without
// a request is closed, never the newest, so nobody can shut others out by holding connections open.
type door struct {
	most int

	mu     sync.Mutex
	order  list.List // of net.Conn, the longest unused first
	places map[net.Conn]*list.Element
	// kept has the latest connection of each authority, which is never closed to make room.
	kept map[[32]byte]net.Conn
}

type connectionKey struct{}

func newDoor(most int) *door {
	return &door{most: most, places: map[net.Conn]*list.Element{}, kept: map[[32]byte]net.Conn{}}
}

func (d *door) enter(ctx context.Context, c net.Conn) context.Context {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.places[c] = d.order.PushBack(c)
	for d.order.Len() > d.most {
		oldest := d.order.Front().Value.(net.Conn)
		d.remove(oldest)
		oldest.(*tls.Conn).NetConn().Close() // Closing the TLS connection could wait for its peer.
	}
	return context.WithValue(ctx, connectionKey{}, c)
}

// used notes a request, and whether an authority made it.
func (d *door) used(r *http.Request, authority bool) {
	c := r.Context().Value(connectionKey{}).(net.Conn)
	d.mu.Lock()
	defer d.mu.Unlock()
	place, open := d.places[c]
	if !open {
		return
	}
	if d.order.MoveToBack(place); !authority {
		return
	}
	if earlier := d.kept[caller(r)]; earlier != nil {
		d.places[earlier] = d.order.PushFront(earlier)
	}
	d.remove(c)
	d.kept[caller(r)] = c
}

func (d *door) changed(c net.Conn, state http.ConnState) {
	if state != http.StateClosed {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.remove(c)
	for key, kept := range d.kept {
		if kept == c {
			delete(d.kept, key)
		}
	}
}

func (d *door) remove(c net.Conn) {
	if place, ok := d.places[c]; ok {
		d.order.Remove(place)
		delete(d.places, c)
	}
}
