package clearing

import (
	"errors"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxWants is how many pleas may be awaited on one link.
const maxWants = 16

// servePace is what one link can have us send, besides each new plea once.
var servePace = pace{perSecond: 16 << 10, burst: 4 << 20}

// client is a link as one that takes pleas from us.
type client struct {
	greetedUs, told, toldWhole bool
	// toldUntil is the book's changes at the last offers.
	toldUntil uint64
	wants     []Signer
}

func (c *client) takeWants(r *wire.Reader) error {
	for r.More() {
		if len(c.wants) == maxWants {
			return errors.New("too many pleas are asked for at once")
		}
		c.wants = append(c.wants, readSigner(r))
	}
	return r.Err()
}

func newOffering(whole bool) []byte {
	if whole {
		return []byte{0, offering, 1}
	}
	return []byte{0, offering, 0}
}

func (x *Exchange) serve(now time.Duration, id roster.ID, c *client, send func([]byte)) {
	due := !c.told || c.toldWhole != x.whole()
	if c.greetedUs && (due || c.toldUntil != x.book.Changes()) {
		if !c.told {
			x.returnFormer(id, send)
		}
		var news []*Plea
		news, c.toldUntil = x.book.Since(c.toldUntil)
		frame := newOffering(x.whole())
		for _, p := range news {
			frame = appendOffer(frame, p.Signer, p.Edition)
			if c.told { // Or liars' news, which an honest link must fetch, would use up its allowance.
				x.served[id] -= servePace.costOf(p.encoded)
			}
		}
		if len(news) > 0 || due {
			c.told, c.toldWhole = true, x.whole()
			send(frame)
		}
	}
	// A tick sends little, so that the core's frames do not wait long behind it.
	for sent := 0; len(c.wants) > 0 && sent < memberBytes && x.served[id].open(now, servePace); c.wants = c.wants[1:] {
		frame := c.wants[0].appendTo([]byte{0, giving})
		if p := x.book.Plea(c.wants[0]); p != nil {
			frame = append(frame, p.encoded...)
		}
		x.served[id], sent = x.served[id].after(now, servePace, frame), sent+len(frame)
		send(frame)
	}
}
