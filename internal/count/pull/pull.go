// Package pull fetches what neighbours have offered, from one at a time.
//
// Links lose nothing silently, so each source is asked once. One that is slow
// to answer is asked last and for less, but never shut out: an honest one may
// only be busy, and it will not offer again.
package pull

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// ID names a bundle or a notice by the start of its hash.
type ID [16]byte

const (
	// maxAsked bounds what one source is asked for at once.
	maxAsked = 32
	// maxOwed bounds what one neighbour can be waiting for; more is ignored.
	maxOwed = 1 << 10
	// serveBytesPerTick is one neighbour's share of our uplink.
	serveBytesPerTick = 128 << 10
	// repeatBytesPerSecond is its share for what it has had before, as an honest one seldom has.
	repeatBytesPerSecond = 32 << 10
	// unreliable is how many asks in a row a source must fail to be treated as a liar.
	unreliable = 3
	// briskAsks bounds the copies that come of taking slow sources for liars.
	briskAsks = 4
)

// Config says what is being pulled.
type Config struct {
	Topic wire.Topic
	// Timeout is how long a source has before the next is asked.
	Timeout time.Duration
	// Brisk gives the first sources of a new thing only a round trip each. It is for what is small and urgent.
	Brisk bool
	// MaxOffers is as much as an honest source can have. More is ignored.
	MaxOffers int
	Has       func(ID) bool
	// Load returns the encoded message that answers an ask, or nil.
	Load func(ID) []byte
}

// Queue is the wants and debts of one topic in one epoch.
type Queue struct {
	Config
	view  *role.View
	wants map[ID]*want
	// order has the wants that wait for a time. Those that wait for a source to have room are parked
	// in a line at each of their sources, and cost a tick nothing, however many a liar has offered.
	order   []*want
	lines   map[roster.ID][]*want
	sources map[roster.ID]*source
	owed    map[roster.ID][]ID
	served  map[serving]bool
	repeats post.Meter[roster.ID]
}

type serving struct {
	to roster.ID
	id ID
}

type want struct {
	id      ID
	untried []roster.ID
	tried   []roster.ID // the last is being waited for, if asked is set
	asked   bool
	parked  bool
	backlog bool
	offers  []offer       // each neighbour's first
	askedAt time.Duration // or first offered
}

type offer struct {
	by roster.ID
	at time.Duration
}

type source struct{ offers, asked, failures int }

func (s *source) hasRoom() bool {
	return s.asked < maxAsked && (s.failures < unreliable || s.asked < maxAsked/8)
}

// New returns an empty queue.
func New(v *role.View, c Config) *Queue {
	return &Queue{
		Config: c, view: v, wants: map[ID]*want{}, sources: map[roster.ID]*source{}, owed: map[roster.ID][]ID{},
		lines: map[roster.ID][]*want{}, served: map[serving]bool{}, repeats: post.Meter[roster.ID]{PerSecond: repeatBytesPerSecond},
	}
}

// Offering returns the message that offers ids; all says that we have no others.
func (q *Queue) Offering(ids []ID, all bool) []byte {
	return wire.Encode(&wire.Message_Offer{Offer: q.Offer(ids, all)})
}

// Asking returns the message that has a neighbour offer everything again.
func (q *Queue) Asking() []byte { return wire.Encode(&wire.Message_Ask{Ask: q.Offer(nil, true)}) }

// Offer is Offering, not yet encoded.
func (q *Queue) Offer(ids []ID, all bool) *wire.Offer {
	o := &wire.Offer{Epoch: q.view.Epoch, Topic: q.Topic, All: all, Ids: make([]byte, 0, len(ids)*len(ID{}))}
	for _, id := range ids {
		o.Ids = append(o.Ids, id[:]...)
	}
	return o
}

// Offered takes a neighbour's offer.
func (q *Queue) Offered(from roster.ID, o *wire.Offer) {
	s := q.sources[from]
	if s == nil {
		s = &source{}
		q.sources[from] = s
	}
	now := q.view.Now.Mono
	for ids := o.Ids; len(ids) >= len(ID{}) && s.offers < q.MaxOffers; ids = ids[len(ID{}):] {
		id := ID(ids)
		if q.Has(id) {
			continue
		}
		w := q.wants[id]
		if w == nil {
			w = &want{id: id, askedAt: now}
			q.wants[id], q.order = w, append(q.order, w)
		}
		w.backlog = w.backlog || o.All
		if !slices.ContainsFunc(w.offers, func(o offer) bool { return o.by == from }) {
			w.offers = append(w.offers, offer{from, now})
		}
		if !slices.Contains(w.untried, from) && (o.All || !slices.Contains(w.tried, from)) {
			w.untried = append(w.untried, from)
			s.offers++
			if w.parked {
				q.lines[from] = append(q.lines[from], w)
			}
		}
	}
}

// Got says that a thing has come. It returns whether it was wanted, and
// whether as part of all that a neighbour had.
func (q *Queue) Got(id ID, from roster.ID) (wanted, backlog bool) {
	w := q.wants[id]
	if w == nil {
		return false, false
	}
	if slices.Contains(w.tried, from) {
		q.sources[from].failures = 0
	}
	q.forget(w)
	return true, w.backlog
}

// Asked says whether a thing was asked of a neighbour, and has not come.
func (q *Queue) Asked(id ID, of roster.ID) bool {
	w := q.wants[id]
	return w != nil && slices.Contains(w.tried, of)
}

// Sources returns the neighbours that have offered a thing that has not come.
func (q *Queue) Sources(id ID) []roster.ID {
	if w := q.wants[id]; w != nil {
		return slices.Concat(w.untried, w.tried)
	}
	return nil
}

func (q *Queue) forget(w *want) {
	if w.asked {
		q.sources[w.tried[len(w.tried)-1]].asked--
	}
	for _, id := range w.untried {
		q.sources[id].offers--
	}
	delete(q.wants, w.id)
}

// Owe takes a neighbour's ask.
func (q *Queue) Owe(to roster.ID, o *wire.Offer) {
	for ids := o.Ids; len(ids) >= len(ID{}) && len(q.owed[to]) < maxOwed; ids = ids[len(ID{}):] {
		q.owed[to] = append(q.owed[to], ID(ids))
	}
}

// Tick asks for what is due, and answers asks.
func (q *Queue) Tick() {
	if len(q.order) == 0 && len(q.lines) == 0 && len(q.owed) == 0 {
		return
	}
	asks := map[roster.ID][]ID{}
	for _, id := range slices.Sorted(maps.Keys(q.lines)) {
		q.moveLine(id, asks)
	}
	timeout := q.view.Stretch(q.Timeout, 3) // By the strain as it is now: that of the moment of asking may have passed.
	q.order = slices.DeleteFunc(q.order, func(w *want) bool {
		if q.wants[w.id] == w && q.view.Now.Mono-w.askedAt >= q.patience(w, timeout) {
			q.advance(w, asks)
		}
		return q.wants[w.id] != w || w.parked
	})
	for _, id := range q.view.Office.Up() {
		if ids := asks[id]; ids != nil {
			q.view.Office.Send(id, wire.Encode(&wire.Message_Ask{Ask: q.Offer(ids, false)}), post.Now)
		}
	}
	q.Serve()
}

// moveLine asks for as many parked wants as a source has room for. If it has gone, they all stop waiting for it.
func (q *Queue) moveLine(id roster.ID, asks map[roster.ID][]ID) {
	line, gone := q.lines[id], !q.view.Office.IsUp(id)
	for ; len(line) > 0 && (gone || q.sources[id].hasRoom()); line = line[1:] {
		if w := line[0]; q.wants[w.id] == w && w.parked {
			if q.advance(w, asks); !w.parked {
				q.order = append(q.order, w)
			}
		}
	}
	if q.lines[id] = line; len(line) == 0 {
		delete(q.lines, id)
	}
}

// park has a want wait for the first of its sources to have room.
func (q *Queue) park(w *want) {
	if w.parked {
		return
	}
	w.parked = true
	for _, id := range w.untried {
		q.lines[id] = append(q.lines[id], w)
	}
}

// Serve is the part of Tick that answers asks.
func (q *Queue) Serve() {
	for _, id := range q.view.Office.Up() {
		q.serve(id)
	}
	for id, ids := range q.owed {
		if len(ids) == 0 || !q.view.Office.IsUp(id) {
			delete(q.owed, id)
		}
	}
}

// patience is for how long a want is left alone. Before the first ask that is while a copy
// that was pushed may still be queued: on a crowded machine an offer often overtakes it.
func (q *Queue) patience(w *want, timeout time.Duration) time.Duration {
	switch {
	case w.asked && q.Brisk && !w.backlog && len(w.untried) > 0 && len(w.tried) <= briskAsks:
		return min(cmp.Or(q.view.AnswerTime(w.tried[len(w.tried)-1]), timeout), timeout)
	case w.asked:
		return timeout
	case len(w.tried) == 0:
		return q.view.Queueing()
	}
	return 0
}

// advance gives up on a want's source, and picks the next if one has room.
func (q *Queue) advance(w *want, asks map[roster.ID][]ID) {
	if w.asked {
		s := q.sources[w.tried[len(w.tried)-1]]
		s.asked, s.failures, w.asked = s.asked-1, s.failures+1, false
	}
	best, least := -1, 0
	w.untried = slices.DeleteFunc(w.untried, func(id roster.ID) bool {
		gone := !q.view.Office.IsUp(id) // It will offer again when it is back.
		if gone {
			q.sources[id].offers--
		}
		return gone
	})
	for i, id := range w.untried {
		s := q.sources[id]
		// Equals are drawn by lot: liars can always be the first to offer.
		if cost := (s.failures*maxAsked+s.asked)<<8 | q.view.Random.IntN(1<<8); s.hasRoom() && (best < 0 || cost < least) {
			best, least = i, cost
		}
	}
	if len(w.untried) == 0 {
		q.forget(w)
	}
	if best < 0 {
		q.park(w)
		return
	}
	id := w.untried[best]
	w.untried, w.tried = slices.Delete(w.untried, best, best+1), append(w.tried, id)
	w.asked, w.parked, w.askedAt = true, false, q.view.Now.Mono
	q.sources[id].offers--
	q.sources[id].asked++
	asks[id] = append(asks[id], w.id)
}

func (q *Queue) serve(to roster.ID) {
	for sent := 0; len(q.owed[to]) > 0 && sent < serveBytesPerTick; q.owed[to] = q.owed[to][1:] {
		s := serving{to, q.owed[to][0]}
		if q.served[s] && !q.repeats.Allow(q.view.Now.Mono, to, 0) {
			return
		}
		if message := q.Load(s.id); message != nil {
			if q.served[s] {
				q.repeats.Allow(q.view.Now.Mono, to, len(message))
			}
			q.view.Office.Send(to, message, post.Now)
			q.served[s], sent = true, sent+len(message)
		}
	}
}

// Backlog says whether anything is still wanted from all that a neighbour had.
func (q *Queue) Backlog() bool {
	return q.wantsAny(func(w *want) bool { return w.backlog })
}

// Lacks says whether something has not come that more than so many neighbours
// offered that long ago. The first offer says nothing: it may be a liar's, made before there was anything to fetch.
func (q *Queue) Lacks(neighbours int, longer time.Duration) bool {
	return q.wantsAny(func(w *want) bool {
		return len(w.offers) > neighbours && q.view.Now.Mono-w.offers[neighbours].at >= longer
	})
}

func (q *Queue) wantsAny(such func(*want) bool) bool {
	for _, w := range q.wants {
		if such(w) {
			return true
		}
	}
	return false
}
