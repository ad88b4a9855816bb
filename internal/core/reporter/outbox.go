package reporter

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// A way leads to the member of a committee that serves a path.
type way struct {
	committee, path int32
	via             roster.ID // or noVia
}

const noVia = ^roster.ID(0)

func along(committee, path int) way { return way{int32(committee), int32(path), noVia} }

// An outbox gathers messages. Reports or terms of one kind and epoch, on one way, share one.
type outbox struct {
	messages []wire.Message
	parcels  map[address]parcel
}

type address struct {
	way
	kind  uint32 // So wide that the key has no padding, and is hashed in one piece.
	epoch uint64
}

type parcel struct{ place, count int32 }

// flush returns what has been gathered. That is lent until the reporter's next call.
func (o *outbox) flush() (messages []wire.Message) {
	messages, o.messages = o.messages, o.messages[:0]
	if clear(o.parcels); len(messages) > params.TickReports {
		*o = outbox{}
	}
	return messages
}

// envelope returns an empty message.
func (r *Reporter) envelope(kind wire.Kind, epoch uint64, w way) wire.Message {
	m := wire.Message{Kind: kind, Period: r.seat.Rules.Period(epoch), Lazy: kind.Lazy()}
	if w.via != noVia {
		m = m.Through(w.via)
	}
	return m.Along(int(w.path), r.seat.Self, r.endOf(w))
}

func (r *Reporter) endOf(w way) roster.ID {
	return r.seat.Rules.Layout.At(int(w.committee), int(w.path))
}

// post adds a packed report or a term to its message, unless the way's first hop is not heard.
func (r *Reporter) post(kind wire.Kind, epoch uint64, w way, packed []byte) bool {
	out, to := &r.out, address{w, uint32(kind), epoch}
	p := out.parcels[to]
	if p.count%rules.MaxBatchReports == 0 {
		m := r.envelope(kind, epoch, w)
		if !r.open(m) {
			return false
		}
		p.place, out.messages = int32(len(out.messages)), append(out.messages, m)
	}
	if out.parcels == nil {
		out.parcels = map[address]parcel{}
	}
	out.messages[p.place].Body = append(out.messages[p.place].Body, packed...)
	out.parcels[to] = parcel{p.place, p.count + 1}
	return true
}

// isFar says whether anybody is between this peer and the end of a way.
func (r *Reporter) isFar(w way) bool {
	return r.endOf(w) != r.seat.Self && !r.seat.Router.IsNeighbour(r.endOf(w))
}

// detours takes so many open ways to a far member, through the vias from the first on. They do not rest on this peer's
// committee, where liars may have the very seats that honest members have in the other. As far as can be, each enters that from another.
func (r *Reporter) detours(w way, count, first int, take func(way) (open bool)) {
	if !r.isFar(w) {
		return
	}
	layout, end := r.seat.Rules.Layout, int(w.committee)
	taken := make([]roster.ID, 0, params.Detours)
	entrances := append(make([]int, 0, 2+params.Detours), end, layout.Before(r.seat.Committee(), end))
	for i := 0; i < 2*len(r.vias) && len(taken) < count; i++ {
		w.via = r.vias[(first+int(w.path)*count+i)%len(r.vias)]
		entrance, mayShare := layout.Before(layout.PlaceOf(w.via).Committee, end), i >= len(r.vias)
		if (mayShare || !slices.Contains(entrances, entrance)) && !slices.Contains(taken, w.via) && take(w) {
			taken, entrances = append(taken, w.via), append(entrances, entrance)
		}
	}
}
