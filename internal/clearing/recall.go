package clearing

// This file refills a node's former pleas. No roster names their keys, so anyone could make them up and fill
// the room. A node therefore takes only those that most of its neighbours have.

import (
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// recall is a link's part in that.
type recall struct {
	// given has the hashes of the pleas that it has given. It is nil unless it was asked.
	given      map[[32]byte]bool
	givenBytes int
	// ungiven has the pleas that it has asked for, and has yet to be given.
	ungiven []*Plea
	askedUs bool
}

// askForFormer follows a greeting. A node that may have lost some asks, and so does a new one, which has none.
func (x *Exchange) askForFormer(r *recall, send func([]byte)) {
	if !x.Follows && (!x.Intact || len(x.book.formerPleas()) == 0) {
		r.given = map[[32]byte]bool{}
		send([]byte{0, recalling})
	}
}

func (b *Book) formerPleas() []*Plea {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return slices.SortedFunc(maps.Values(b.former), newestFirst)
}

func (x *Exchange) takeRecalling(from roster.ID, r *recall) error {
	if r.askedUs || from >= params.FirstGuest {
		return errUncalledFor
	}
	r.askedUs, r.ungiven = true, x.book.formerPleas()
	return nil
}

// giveFormer uses only an allowance that is whole, since a node waits for the other pleas, and not for these.
func (x *Exchange) giveFormer(now time.Duration, id roster.ID, r *recall, send func([]byte)) {
	if len(r.ungiven) > 0 && x.served[id].whole(now) {
		frame := append([]byte{0, recalled}, r.ungiven[0].encoded...)
		x.served[id], r.ungiven = x.served[id].after(now, servePace, frame), r.ungiven[1:]
		send(frame)
	}
}

func (x *Exchange) takeRecalled(r *recall, encoded []byte) error {
	r.givenBytes += len(encoded) + pleaCostBytes
	if r.given == nil || r.givenBytes > maxFormerBytes {
		return errUncalledFor
	}
	hash, givers := sha256.Sum256(encoded), 0
	if r.given[hash] {
		return errUncalledFor
	}
	r.given[hash] = true
	for _, id := range x.neighbours {
		if l := x.links[id]; l != nil && l.given[hash] {
			givers++
		}
	}
	if givers != len(x.neighbours)/2+1 {
		return nil
	}
	p, err := Read(x.network, encoded)
	if err != nil {
		return err
	}
	b := x.book
	b.mu.Lock()
	defer b.mu.Unlock()
	b.retire(p)
	b.changes.Add(1)
	return nil
}
