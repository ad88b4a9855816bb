package scale

import (
	"time"

	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/lab/scale/lockstep"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/peer"
	"tallyfold.org/tallyfold/internal/wire"
)

// The numbers of wire.proto's Parcel.
var hastes = []post.Haste{post.Lazy, post.Soon, post.Now}

const firstSeat = 2

// cargo is what a parcel carries, for the books.
type cargo uint8

const (
	forJurors cargo = iota
	reports
	receipts
	probes
	missing
)

// tagOf returns the first byte of every message of a kind.
func tagOf(k wire.Kind) byte { return wire.Encode(k)[0] }

var cargoes = func() (byTag [256]cargo) {
	for c, k := range map[cargo]wire.Kind{
		reports: &wire.Message_Reports{Reports: &wire.Reports{}}, receipts: &wire.Message_Receipts{Receipts: &wire.Receipts{}},
		probes: &wire.Message_Probe{Probe: &wire.Roots{}}, missing: &wire.Message_Missing{Missing: &wire.Roots{}},
	} {
		byTag[tagOf(k)] = c
	}
	return byTag
}()

func (c cargo) isReply() bool { return c == receipts || c == missing }

// consignment is a cargo, and the committee whose work it is.
type consignment struct {
	cargo
	committee int32
}

func (w *world) consignment(p *wire.Parcel) consignment {
	c := consignment{cargoes[p.Message[0]], int32(p.Committee)}
	if c.cargo != reports && c.cargo != probes {
		origin, _ := w.layout.Place(roster.ID(p.Origin))
		c.committee = int32(origin.Committee)
	}
	return c
}

// next returns whom a peer passes a parcel to, or false if the parcel is its own.
func (w *world) next(at roster.ID, p *wire.Parcel) (roster.ID, bool) {
	l, lane, to := w.layout, int(p.Lane), int(p.Committee)
	place, _ := l.Place(at)
	switch {
	case place.Committee != to:
		return l.At(l.Toward(place.Committee, to), lane), true
	case p.To >= firstSeat && int(p.To) != firstSeat+place.Seat:
		return l.At(to, int(p.To)-firstSeat), true
	}
	return at, false
}

// wait returns how long an extra keeps a message: until its tick, and then until the link's next frame.
func (s *shard) wait(h post.Haste) time.Duration {
	return upTo(s.random, peer.TickEvery) + upTo(s.random, time.Duration(h))
}

// carry takes a parcel that has been put on a link through the extras on its
// lane, until it meets a liar, a node, or the reporter that it is for.
func (s *shard) carry(at time.Duration, from, to roster.ID, p *wire.Parcel, encoded []byte) {
	w, c, bytes := s.w, s.w.consignment(p), int64(0)
	for {
		at += w.latency(from, to)
		next, onward := w.next(to, p)
		if c.isReply() && !onward {
			s.post(at, event{what: replyComes, to: to, from: from, bytes: encoded})
		} else if w.peers[to].node != nil && !c.isReply() {
			s.post(at-lockstep.Step/2, event{what: frameComes, to: to, from: from, bytes: wire.Append(nil, encoded)})
			break // It keeps its own books.
		}
		if !w.serves(to) {
			break
		}
		bytes += int64(len(encoded))
		if w.carried[to].Add(int64(len(encoded))); !onward {
			break
		}
		from, to, at = to, next, at+s.wait(hastes[p.Haste])
	}
	if bytes > 0 {
		s.parcels[c] += bytes
	}
}
