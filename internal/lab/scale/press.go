package scale

import (
	"time"

	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// edition is one that a node has accepted and passed on, as extras have it.
type edition struct {
	at           time.Duration
	number       uint64
	frame, offer []byte
	entries      []entryOf // of the items that are followed
}

type entryOf struct {
	*item
	index int32
}

type slot struct {
	epoch  uint64
	number uint32
}

// isNew says whether a notice is an edition that extras lack, or a finding that other panels have yet to echo.
func (w *world) isNew(n *wire.Notice) bool {
	if n.Topic == wire.Topic_TOPIC_EDITIONS {
		return w.bySlot[slot{n.Epoch, n.Slot}] == nil
	}
	return w.echoed != nil && n.Topic == w.panel(n.Epoch).EditionTopic() && !w.echoed[slot{n.Epoch, n.Slot}]
}

// notice takes note of a notice that a node sends, if it is the first to.
func (s *shard) notice(n *wire.Notice) {
	if s.w.isNew(n) {
		s.seen = append(s.seen, n)
	}
}

// publish starts the editions that a shard has seen on their way to everyone.
func (w *world) publish(s *shard) {
	for _, n := range s.seen {
		if !w.isNew(n) {
			continue
		}
		if n.Topic != wire.Topic_TOPIC_EDITIONS {
			w.echoed[slot{n.Epoch, n.Slot}] = true
			w.echo(n)
			continue
		}
		digest := gossip.Digest(n)
		id := pull.ID(digest[:])
		e := &edition{
			at: w.clock.Now(), number: uint64(len(w.editions)), frame: frameOf(&wire.Message_Notice{Notice: n}),
			offer: frameOf(&wire.Message_Offer{Offer: &wire.Offer{Epoch: n.Epoch, Topic: n.Topic, Ids: id[:]}}),
		}
		w.editions, w.bySlot[slot{n.Epoch, n.Slot}], w.byID[id] = append(w.editions, e), e, e
		w.enter(e, n)
		for _, c := range w.slice {
			w.push(s, e, roster.ID(n.Author), c)
		}
	}
	s.seen = nil
}

// enter files an edition's entries under their items.
func (w *world) enter(e *edition, n *wire.Notice) {
	entries, _ := proof.UnpackEntries(n.Body) // The node has read them.
	for _, entry := range entries {
		it := w.items[entry.Item]
		if it == nil && entry.Count == 0 {
			continue // An echo.
		}
		if it == nil {
			it = w.follow(entry.Item, Stray)
		}
		e.entries = append(e.entries, entryOf{it, int32(len(it.entries))})
		if it.entries = append(it.entries, printed{entry, e}); len(it.entries) == 1 && it.onCall != nil {
			it.onCall()
		}
	}
}

// push sends an edition down its author's lane to a committee, unless a liar is on the way or a node does it.
func (w *world) push(s *shard, e *edition, author roster.ID, committee int) {
	root, _ := w.layout.Place(author)
	lane := &wire.Parcel{Lane: uint32(root.Seat), Committee: uint32(committee)}
	for at, from := e.at, author; w.serves(from); at += s.wait(post.Now) {
		to, onward := w.next(from, lane)
		if !onward {
			return
		}
		at += w.latency(from, to)
		if to == w.layout.At(committee, root.Seat) && w.peers[from].node == nil {
			s.post(at, event{what: frameComes, to: to, from: from, bytes: e.frame})
		}
		from = to
	}
}

// reaches returns when a peer that is no node has an edition.
func (w *world) reaches(e *edition, id roster.ID) time.Duration {
	const golden = 0x9e3779b97f4a7c15
	lot := (e.number<<32 | uint64(id)) * golden
	lot = (lot ^ lot>>32) * golden
	return e.at + w.spread.delays[lot>>32%uint64(len(w.spread.delays))]
}

// tellReporters sends new entries to those of the shard's peers that hold their items.
func (s *shard) tellReporters() {
	for ; s.told < len(s.w.editions); s.told++ {
		e := s.w.editions[s.told]
		for _, entry := range e.entries {
			for _, id := range entry.holders[s.index] {
				s.post(s.w.reaches(e, id), event{what: entryComes, to: id, item: entry.item, index: entry.index})
			}
		}
	}
}
