package clearing

import (
	"errors"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxWants is how many pleas may be awaited on one link.
const maxWants = 16

// pieceBytes of pleas are sent to a follower before it must ask for more. Its heartbeats wait behind them: for under a second, if all of a host's guests fetch.
const pieceBytes = 12 << 10

// servePace is what one link can have us send, besides each new plea once.
var servePace = pace{perSecond: 16 << 10, burst: 4 << 20}

// client is a link as one that takes pleas from us.
type client struct {
	greetedUs, told bool
	toldWholeness   byte
	// toldUntil is the book's changes at the last offers.
	toldUntil uint64
	wants     []Signer
	// unsent is the rest of the first plea that a follower wants, and unasked the bytes that it has been sent since it last asked.
	unsent  []byte
	unasked int
	paused  bool
}

func (c *client) resume() { c.unasked, c.paused = 0, false }

func (c *client) takeWants(r *wire.Reader) error {
	c.resume()
	for r.More() {
		if len(c.wants) == maxWants {
			return errors.New("too many pleas are asked for at once")
		}
		c.wants = append(c.wants, readSigner(r))
	}
	return r.Err()
}

func newOffering(wholeness byte) []byte { return []byte{0, offering, wholeness} }

func (x *Exchange) serve(now time.Duration, id roster.ID, c *client, send func([]byte)) {
	due := !c.told || c.toldWholeness != x.wholeness()
	// No offer comes between the pieces of a plea, which must be no older than any offer before its end.
	if c.greetedUs && c.unsent == nil && (due || c.toldUntil != x.book.Changes()) {
		if !c.told {
			x.returnFormer(id, send)
		}
		var news []*Plea
		news, c.toldUntil = x.book.Since(c.toldUntil)
		frame := newOffering(x.wholeness())
		for _, p := range news {
			frame = appendOffer(frame, p.Signer, p.Edition)
			if c.told { // Or liars' news, which an honest link must fetch, would use up its allowance.
				x.served[id] -= servePace.costOf(p.encoded)
			}
		}
		if len(news) > 0 || due {
			c.told, c.toldWholeness = true, x.wholeness()
			send(frame)
		}
	}
	// A tick sends little, so that the core's frames do not wait long behind it.
	for sent := 0; len(c.wants) > 0 && !c.paused && sent < memberBytes && x.served[id].open(now, servePace); {
		frame := c.give(x.book, id >= params.FirstGuest)
		x.served[id], sent = x.served[id].after(now, servePace, frame), sent+len(frame)
		send(frame)
	}
}

// give returns the next frame of what is wanted.
func (c *client) give(book *Book, inPieces bool) []byte {
	signer, encoded := c.wants[0], c.unsent
	if p := book.Plea(signer); p != nil && encoded == nil {
		encoded = p.encoded
	}
	if room := pieceBytes - c.unasked; inPieces && len(encoded) > room {
		c.unsent, c.paused = encoded[room:], true
		return append(signer.appendTo([]byte{0, piece}), encoded[:room]...)
	}
	c.wants, c.unsent, c.unasked = c.wants[1:], nil, c.unasked+len(encoded)
	return append(signer.appendTo([]byte{0, giving}), encoded...)
}
