package clearing

// This file keeps a book level with those of a node's neighbours. A node hears only from those that it has
// greeted, and is sent only what it asks for. While no plea changes, nothing is sent.

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/wire"
)

// A frame is a zero byte, which begins none of the core's, and one of these.
const (
	greeting  byte = iota + 1 // asks for offers, now and whenever there is news
	offering                  // the sender's wholeness; then signers, each with the edition that it has on disk
	wanting                   // signers whose pleas the sender asks for
	giving                    // one of those, and its plea unless the sender no longer has any
	returning                 // the last plea that the receiver signed under an earlier id
	piece                     // the next bytes of a plea, for a follower. The giving has its last
	more                      // asks for what follows a piece
	recalling                 // asks for the pleas of members that no roster names any more
	recalled                  // one of those
)

// Carries says whether a frame is for [Exchange.Receive].
func Carries(frame []byte) bool { return len(frame) > 0 && frame[0] == 0 }

// An Exchange is not safe for concurrent use. Its times are by a clock that does not jump.
type Exchange struct {
	// Intact says that the node is not known to have lost any plea that it had, and Follows that it is no member. Its owner sets both at the start.
	Intact, Follows bool
	// Rebooted says that its disk may be a snapshot, Intact as it seems.
	Rebooted bool
	// Lot is a random number, by which followers ask different hosts first.
	Lot uint
	// Self is a member's id.
	Self roster.ID
	// Sound says that the node may deny items: enough others vouch for its list, or it has given up waiting for those who are away.
	Sound bool

	network *sig.Network
	book    *Book
	links   map[roster.ID]*link
	// neighbours are those that it takes pleas from.
	neighbours []roster.ID
	// busy has the links that the next tick must see to, and offered is the book's changes at the last.
	busy    []roster.ID
	offered uint64

	intake intake
	// served outlasts a link, or a new one would bring a new allowance.
	served map[roster.ID]allowance

	// behind is set from a start or a cut until half of the neighbours have given what they had then.
	behind, cutOff bool
	diskIsBehind   bool
	// begun is set once that has first been so. Until then, halfSince is when it became so for half.
	begun     bool
	halfSince time.Duration
	// assured is set once the node has been shown to have all that was confirmed before its start. Giving up the wait does not show that.
	assured bool
	// resigned is set once it has given that wait up.
	resigned bool
}

type link struct {
	source
	client
	recall
	busy bool
}

// NewExchange returns one that has no links, and is behind.
func NewExchange(network *sig.Network, book *Book) *Exchange {
	return &Exchange{
		network: network, book: book, links: map[roster.ID]*link{}, served: map[roster.ID]allowance{},
		intake: intake{own: map[Signer]allowance{}, searches: map[Signer]*search{}}, behind: true,
	}
}

// SetNeighbours says whom to take pleas from. Any link may ask for them.
func (x *Exchange) SetNeighbours(now time.Duration, ids []roster.ID) {
	x.neighbours = slices.Clone(ids)
	for _, id := range ids {
		x.wake(id)
	}
	maps.DeleteFunc(x.served, func(_ roster.ID, a allowance) bool { return a.whole(now) })
	x.intake.forget(now)
	voices := x.book.Voices()
	for _, l := range x.links {
		maps.DeleteFunc(l.has, func(s Signer, _ Edition) bool { return !voices.Hears(s) })
	}
}

// LinkUp starts afresh with a peer or a follower.
func (x *Exchange) LinkUp(id roster.ID) {
	x.LinkDown(id)
	x.links[id] = &link{}
	x.wake(id)
}

// LinkDown forgets a link.
func (x *Exchange) LinkDown(id roster.ID) {
	delete(x.links, id)
	x.busy = slices.DeleteFunc(x.busy, func(other roster.ID) bool { return other == id })
	if id >= params.FirstGuest { // The next in that place is another. All guests share one budget besides.
		delete(x.served, id)
	}
}

func (x *Exchange) wake(id roster.ID) {
	if l := x.links[id]; l != nil && !l.busy {
		l.busy, x.busy = true, append(x.busy, id)
	}
}

func (x *Exchange) wakeAll() {
	for _, id := range slices.Sorted(maps.Keys(x.links)) {
		x.wake(id)
	}
}

var errUncalledFor = errors.New("a frame about pleas that is unknown, or was not asked for")

// Receive takes a frame that it [Carries]. An error says that no honest node sent it.
func (x *Exchange) Receive(now time.Duration, from roster.ID, frame []byte) error {
	l, r := x.links[from], wire.NewReader(frame[1:])
	if l == nil {
		return errUncalledFor
	}
	x.wake(from)
	switch r.Byte() {
	case greeting:
		l.greetedUs = true
		return r.End()
	case offering:
		return x.takeOffers(&l.source, r)
	case wanting:
		return l.takeWants(r)
	case giving:
		return x.takePlea(now, &l.source, r)
	case piece:
		return x.takePiece(now, &l.source, r)
	case more:
		l.resume()
		return r.End()
	case recalling:
		return errors.Join(r.End(), x.takeRecalling(from, &l.recall))
	case recalled:
		return x.takeRecalled(&l.recall, r.Rest())
	case returning:
		return x.takeFormer(&l.source, r.Rest())
	}
	return errUncalledFor
}

// Tick sends what is due. While the node is cutOff, as its list shows, all that it is offered is something that it has missed.
func (x *Exchange) Tick(now time.Duration, cutOff bool, send func(to roster.ID, frame []byte)) {
	if changes := x.book.Changes(); changes != x.offered {
		x.offered = changes
		x.wakeAll()
	}
	x.behind, x.intake.room = x.behind || cutOff, tickShares
	busy := x.busy
	x.busy = nil
	for _, id := range busy {
		l := x.links[id]
		reply := func(frame []byte) { send(id, frame) }
		// A newcomer has its neighbours an epoch before they have it.
		if !l.greeted && (slices.Contains(x.neighbours, id) || l.greetedUs && id < params.FirstGuest) {
			l.greeted = true
			reply([]byte{0, greeting})
			x.askForFormer(&l.recall, reply)
		}
		if cutOff && !x.cutOff { // What came in this tick may have waited through a pause.
			l.oweAll()
		}
		x.serve(now, id, &l.client, reply)
		x.giveFormer(now, id, &l.recall, reply)
		x.fetch(now, id, &l.source, reply)
		if l.busy = false; len(l.queue) > 0 || len(l.wants) > 0 || len(l.ungiven) > 0 {
			x.wake(id)
		}
	}
	if len(x.busy) > 1 { // Links take turns at being asked first.
		x.busy = append(x.busy[1:], x.busy[0])
	}
	before := x.wholeness()
	if x.cutOff = cutOff; x.behind || !x.assured {
		x.catchUp(now)
	}
	x.diskIsBehind = x.book.Waits(now - params.Lag)
	if x.begun = x.begun || !x.behind; x.wholeness() != before {
		x.wakeAll()
	}
}

// Behind says that the book may lack what the network has long had. The node must then give no answer.
func (x *Exchange) Behind() bool { return x.behind || x.diskIsBehind }

// Assured says that a signer may build on the book's plea: it has signed no later one that was confirmed.
func (x *Exchange) Assured() bool { return x.assured }

// HeldByMost says whether most of this node and its neighbours have a plea on disk, or a later one.
func (x *Exchange) HeldByMost(p *Plea) bool {
	holders := 1
	for _, id := range x.neighbours {
		if l := x.links[id]; l != nil && !p.Edition.After(l.has[p.Signer]) {
			holders++
		}
	}
	return 2*holders > len(x.neighbours)+1
}

func appendOffer(b []byte, s Signer, e Edition) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(s.appendTo(b), e.Roster), e.Serial), e.Digest[:]...)
}

func readOffer(r *wire.Reader) (s Signer, e Edition) {
	s, e = readSigner(r), Edition{Roster: r.Uint64(), Serial: r.Uint64()}
	r.Fill(e.Digest[:])
	return s, e
}
