package scale

import (
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/lab/scale/lockstep"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// inspectEveryBytes is, as in package peer, how many bytes of reports a hop forwards for each that it checks.
const inspectEveryBytes = 16 << 10

// flood is what every liar claims, with counterfeit stamps, which other liars pass on.
type flood struct {
	perEpoch int
	// aimed has a second's worth of fakes for one committee. Without it they are for any.
	aimed []evidence.Item
}

type flooder struct {
	id roster.ID
	// stopped is set once the first honest hop has closed its aimed flow; closedAt counts hops to the nearest that has.
	stopped  bool
	closedAt int
}

// startFlood has each liar claim so many fakes an epoch from now on, all of one committee unless that is negative.
func (w *world) startFlood(perEpoch, committee int) {
	w.flood = flood{perEpoch: perEpoch}
	j := w.juries[w.epochAt(w.clock.Now())]
	for committee >= 0 && len(w.flood.aimed) < max(1, int(float64(perEpoch)/w.genesis.Epoch.Seconds())) {
		if name := makeUp(w.random); j.Committee(name, 0) == committee {
			w.flood.aimed = append(w.flood.aimed, name)
		}
	}
	for _, s := range w.shards {
		s.flooders = nil
		for id := s.index; id < len(w.peers); id += lockstep.Shards {
			if w.peers[id].liar {
				s.flooders = append(s.flooders, flooder{id: roster.ID(id), closedAt: w.genesis.Hops + 1})
			}
		}
	}
}

// sendFakes gives each liar a turn a second. It aims down its own lane, or scatters down any.
func (s *shard) sendFakes() {
	const turns = int(time.Second / lockstep.Step)
	w := s.w
	inSlice := float64(w.flood.perEpoch) / w.genesis.Epoch.Seconds() * w.share
	for i := int(s.now()/lockstep.Step) % turns; i < len(s.flooders); i += turns {
		f := &s.flooders[i]
		if w.flood.aimed != nil && !f.stopped {
			place, _ := w.layout.Place(f.id)
			s.sendFake(f, place.Seat, w.flood.aimed...)
		}
		for due := inSlice; w.flood.aimed == nil && s.random.Float64() < due; due-- {
			s.sendFake(f, s.random.IntN(w.layout.Lanes()), makeUp(s.random))
		}
	}
}

// sendFake is carry for a liar's parcel. Scattered ones are never inspected on the way, which can only add to the load.
func (s *shard) sendFake(f *flooder, lane int, names ...evidence.Item) {
	w := s.w
	parcel := s.counterfeit(f.id, lane, names)
	frame, c := frameOf(&wire.Message_Parcel{Parcel: parcel}), w.consignment(parcel)
	home, _ := w.layout.Place(f.id)
	from, to, at, passed := f.id, w.layout.At(home.Committee, lane), s.now(), false
	for hop := 0; ; hop++ {
		next, onward := w.next(to, parcel)
		if at += w.latency(from, to); !onward {
			s.post(at, event{what: fakesCome, to: to, from: from, bytes: frame})
			return
		}
		if !w.peers[to].liar {
			s.parcels[c] += int64(len(frame))
			w.carried[to].Add(int64(len(frame)))
			if w.flood.aimed != nil && (hop == f.closedAt || s.random.IntN(inspectEveryBytes) < len(parcel.Message)) {
				f.closedAt, f.stopped = hop, !passed
				return
			}
			passed = true
		}
		from, to, at = to, next, at+s.wait(post.Lazy)
	}
}

func (s *shard) counterfeit(liar roster.ID, lane int, names []evidence.Item) *wire.Parcel {
	w, epoch := s.w, s.w.epochAt(s.now())
	stamp := evidence.NewStamp(s.source, 0, w.founded.Keys[liar], names[0].Fingerprint(), liar, dawn.Add(s.now()))
	packed := make([]byte, 0, ReportBytes*len(names))
	for _, name := range names {
		packed = evidence.Report{Item: name, Holder: liar, Evidence: stamp}.Pack(packed)
	}
	return &wire.Parcel{
		RosterVersion: 1, Origin: uint32(liar), Lane: uint32(lane), Committee: uint32(w.juries[epoch].Committee(names[0], 0)),
		Message: wire.Encode(&wire.Message_Reports{Reports: &wire.Reports{Epoch: epoch, Reports: packed}}),
	}
}
