package peer_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/peer"
	"tallyfold.org/tallyfold/internal/wire"
)

// How FuzzReceive's bytes reach the peer. Wrapping them lets the fuzzer past framing and routing.
const (
	asFrame = iota
	asMessage
	inParcel
)

// parcel returns a message in a parcel for a peer, and the neighbour that the lane brings it from.
func (r *recording) parcel(origin, to roster.ID, lane int, message []byte) (*wire.Parcel, roster.ID) {
	start, _ := r.Layout.Place(origin)
	end, _ := r.Layout.Place(to)
	from := r.Layout.At(end.Committee, lane)
	if from == to {
		if from = origin; start.Committee != end.Committee {
			from = r.Layout.At(start.Committee, lane)
		}
	}
	return &wire.Parcel{
		RosterVersion: 1, Origin: uint32(origin), Lane: uint32(lane),
		Committee: uint32(end.Committee), To: uint32(2 + end.Seat), Message: message,
	}, from
}

// seed adds the first and some later messages of each kind that was recorded, and returns the kinds.
func (r *recording) seed(f *testing.F) map[string]int {
	seen := map[string]int{}
	add := func(at frame, lane uint32, how uint8, message []byte) {
		kind := fmt.Sprintf("%T", counttest.Must(wire.Decode(message)))
		var seeds [][]byte
		switch seen[kind]++; seen[kind] {
		case 1, 25:
			seeds = append(extremes(message), message)
		case 5, 125, 625:
			seeds = [][]byte{message}
		}
		for _, seed := range seeds {
			f.Add(uint8(at.tick), uint8(at.from), uint8(at.to), uint8(lane), how, seed)
		}
	}
	for _, at := range r.frames {
		_ = wire.Each(at.bytes, func(k wire.Kind, encoded []byte) error {
			add(at, 0, asMessage, encoded)
			if m, ok := k.(*wire.Message_Parcel); ok && r.ends(m.Parcel, at.to) {
				add(frame{at.tick, roster.ID(m.Parcel.Origin), at.to, nil}, m.Parcel.Lane, inParcel, m.Parcel.Message)
				if receipts, ok := counttest.Must(wire.Decode(m.Parcel.Message)).(*wire.Message_Receipts); ok {
					missing := &wire.Roots{Epoch: receipts.Receipts.Epoch, Roots: []uint64{1}}
					add(frame{ticks - 1, roster.ID(m.Parcel.Origin), at.to, nil}, m.Parcel.Lane, inParcel, wire.Encode(&wire.Message_Missing{Missing: missing}))
				}
			}
			return nil
		})
	}
	second := counttest.Must(r.Sign(counttest.Must(r.Roster.Next(counttest.Epoch).Roster())))
	add(frame{60, 1, 0, nil}, 0, asMessage, wire.Encode(&wire.Message_Roster{Roster: second.Difference(r.Roster)}))
	add(frame{60, 1, 0, nil}, 0, asMessage, wire.Encode(&wire.Message_Ask{Ask: &wire.Offer{Epoch: counttest.Epoch, All: true}}))
	f.Add(uint8(60), uint8(1), uint8(0), uint8(0), uint8(asFrame), r.frames[0].bytes)
	return seen
}

// extremes returns a message with each field in turn missing, a little off, and far off.
func extremes(encoded []byte) (variants [][]byte) {
	message := &wire.Message{Kind: counttest.Must(wire.Decode(encoded))}
	outer := message.ProtoReflect()
	kind := outer.WhichOneof(outer.Descriptor().Oneofs().Get(0))
	if kind.Message() == nil {
		return [][]byte{encoded[:len(encoded)-1]}
	}
	for i := range kind.Message().Fields().Len() {
		m, field := outer.Get(kind).Message(), kind.Message().Fields().Get(i)
		if field.IsList() {
			continue
		}
		was, values := m.Get(field), []any{field.Default().Interface()}
		switch v := was.Interface().(type) {
		case uint32:
			values = append(values, v+1, uint32(math.MaxUint32))
		case uint64:
			values = append(values, v+1, uint64(math.MaxUint64))
		case []byte:
			values = append(values, v[:len(v)/2], slices.Concat(v, v))
		}
		for _, value := range values {
			m.Set(field, protoreflect.ValueOf(value))
			variants = append(variants, wire.Encode(message.Kind))
		}
		m.Set(field, was)
	}
	return variants
}

// ends says whether a parcel is delivered at a peer that it comes to.
func (r *recording) ends(p *wire.Parcel, at roster.ID) bool {
	place, _ := r.Layout.Place(at)
	return int(p.Committee) == place.Committee && (p.To < 2 || int(p.To) == 2+place.Seat)
}

// FuzzReceive slips one frame into a busy peer's life: as a holder, member, keeper,
// spotter, juror or editor, at any moment, and from any neighbour.
func FuzzReceive(f *testing.F) {
	r := record(f)
	kinds := (&wire.Message{}).ProtoReflect().Descriptor().Fields().Len()
	if seen := r.seed(f); len(seen) != kinds {
		f.Fatalf("the seeds have %d of the %d kinds of message: %v", len(seen), kinds, seen)
	}
	f.Fuzz(func(t *testing.T, tick, from, to, lane, how uint8, data []byte) {
		extra := frame{int(tick) % ticks, roster.ID(from % peers), roster.ID(to % peers), data}
		switch how % 3 {
		case asMessage:
			extra.bytes = wire.Append(nil, data)
		case inParcel:
			var parcel *wire.Parcel
			parcel, extra.from = r.parcel(extra.from, extra.to, int(lane)%r.Layout.Lanes(), data)
			extra.bytes = wire.Append(nil, wire.Encode(&wire.Message_Parcel{Parcel: parcel}))
		}
		if extra.from == extra.to {
			return
		}
		p, _ := r.replay(extra)
		for _, e := range p.List().Page("", 9) {
			// A roster that comes too late drops the epoch's editions, until they are fetched again.
			_, certified := p.Certificate(e.Item)
			if e.Item != campaign || e.Count > len(holders) || !certified && p.Roster(0) == r.Roster {
				t.Fatalf("it lists %+v; certified = %v", e, certified)
			}
		}
		p.Report(campaign, counttest.Epoch)
		p.Status(r.now(ticks))
	})
}

// FuzzLog starts a peer from a log that has any record in it.
func FuzzLog(f *testing.F) {
	w := counttest.New(f, peers)
	packed := evidence.PackAll(w.Reports(campaign, counttest.Epoch, 0))
	start := wire.EncodeRecord(&wire.Record_Beacon{Beacon: &wire.Beacon{Epoch: counttest.Epoch, Value: w.Beacon(counttest.Epoch), RosterVersion: 1}})
	f.Add(start)
	for _, k := range []wire.RecordKind{
		&wire.Record_Sighting{Sighting: packed},
		&wire.Record_Bundle{Bundle: &wire.Bundle{Reports: packed}},
		&wire.Record_Receipts{Receipts: &wire.Receipts{Reports: make([]byte, 8), Leaves: 1}},
		&wire.Record_Edition{Edition: &wire.Notice{Body: proof.Entry{Item: campaign, CountedIn: counttest.Epoch, Count: 4}.Pack(nil)}},
		&wire.Record_AnsweredEpoch{AnsweredEpoch: counttest.Epoch},
	} {
		f.Add(wire.EncodeRecord(k))
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		p := counttest.Must(peer.New(peer.Config{
			Genesis: w.Genesis, Network: w.Net, Beacon: beacon.BLS, Rosters: []*roster.Roster{w.Roster},
			Keys: w.Keys[:1], Log: counttest.Log(start, record),
		}, w.Now()))
		p.Tick(w.Now())
		p.Report(campaign, counttest.Epoch)
		p.Certificate(campaign)
		if p.Standing().Epoch != 0 {
			t.Fatal("it has an epoch from its disk alone")
		}
	})
}

// A flow's allowance is charged for the message, so nothing else in a parcel may be large.
func TestAPaddedParcelGoesNoFurther(t *testing.T) {
	r := record(t)
	home := r.Layout.Members(0)
	parcel, _ := r.parcel(home[1], r.Layout.At(1, 0), 0, nil)
	plain := wire.Encode(&wire.Message_Parcel{Parcel: parcel})
	padded := wire.Append(append(plain, 0xfa, 0x07), make([]byte, 1<<20))
	if _, sent := r.replay(frame{50, home[1], home[0], wire.Append(nil, padded)}); sent > len(padded) {
		t.Errorf("the peer sent %d bytes", sent)
	}
}
