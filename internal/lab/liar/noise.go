package liar

import (
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/count/keeper"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// slowBy leaves a slow reader just inside the time for which its neighbours count it as heard.
	slowBy = 2500 * time.Millisecond
	// maxLate bounds the frames that a slow reader has put off; more are lost.
	maxLate = 1 << 14
	// maxEchoes bounds the messages that are kept to be replayed; a new one displaces one at random.
	maxEchoes = 256
	// phantoms is how many things that do not exist are named in one offer.
	phantoms = 64
	// pestered is how many neighbours get noise at a time.
	pestered = 4
)

type lateFrame struct {
	due   time.Duration
	from  roster.ID
	bytes []byte
}

func (l *Liar) delay(from roster.ID, frame []byte) {
	if len(l.late) < maxLate {
		l.late = append(l.late, lateFrame{l.now.Mono + slowBy, from, frame})
	}
}

func (l *Liar) hearLate() {
	for ; len(l.late) > 0 && l.late[0].due <= l.now.Mono; l.late = l.late[1:] {
		l.hear(l.late[0].from, l.late[0].bytes)
	}
}

// echo is a message that was once true on a link.
type echo struct {
	to      roster.ID
	message []byte
}

// remember keeps some of what a liar says, and beacons and notices above all.
func (l *Liar) remember(to roster.ID, k wire.Kind) {
	if !l.does(trace.Replay) {
		return
	}
	odds := 256
	switch k.(type) {
	case *wire.Message_Beacon, *wire.Message_Notice:
		odds = 8
	}
	switch {
	case !l.oneIn(odds):
	case len(l.echoes) < maxEchoes:
		l.echoes = append(l.echoes, echo{to, wire.Encode(k)})
	default:
		l.echoes[l.random.IntN(maxEchoes)] = echo{to, wire.Encode(k)}
	}
}

// replay says something again, as it was or as if it were of a later epoch.
func (l *Liar) replay(p *plot) {
	e := l.echoes[l.random.IntN(len(l.echoes))]
	k, _ := wire.Decode(e.message)
	if l.oneIn(4) {
		switch m := k.(type) {
		case *wire.Message_Beacon:
			m.Beacon.Epoch = p.Epoch + 1 + l.random.Uint64N(2)
		case *wire.Message_Notice:
			m.Notice.Epoch = p.Epoch
		case *wire.Message_Bundle:
			m.Bundle.Epoch = p.Epoch
		}
	}
	l.forge(k, e.to)
}

// pester wastes a few neighbours' time.
func (l *Liar) pester(p *plot) {
	up := p.Office.Up()
	for range min(pestered, len(up)) {
		to := up[l.random.IntN(len(up))]
		if len(l.echoes) > 0 {
			l.replay(p)
		}
		if l.does(trace.Slow) { // It asks for everything, and is slow to read it.
			l.forge(&wire.Message_Ask{Ask: &wire.Offer{Epoch: p.Epoch, All: true}}, to)
		}
		if l.does(trace.Garbage) || l.does(trace.Equivocate) {
			l.forge(l.phantomOffer(p), to)
		}
		if l.does(trace.Garbage) {
			l.forge(l.nonsense(p), to)
		}
	}
}

func (l *Liar) topic() wire.Topic { return wire.Topic(l.random.IntN(len(wire.Topic_name))) }

// phantomOffer names things that do not exist. All liars name the same ones, so
// that a peer with many lying neighbours may believe that its list has gaps.
func (l *Liar) phantomOffer(p *plot) wire.Kind {
	o := &wire.Offer{Epoch: p.Epoch, Topic: l.topic(), All: l.oneIn(2), Ids: make([]byte, phantoms*len(pull.ID{}))}
	for i := range phantoms {
		o.Ids[i*len(pull.ID{})] = byte(i)
	}
	return &wire.Message_Offer{Offer: o}
}

// nonsense returns a message that decodes, with fields that are out of range or false.
func (l *Liar) nonsense(p *plot) wire.Kind {
	number := func() uint32 {
		return []uint32{0, 1, uint32(l.self), uint32(p.home()), uint32(p.Router.Home.Seat), math.MaxInt32, math.MaxUint32}[l.random.IntN(7)]
	}
	epoch := []uint64{p.Epoch, p.Epoch, p.Epoch, p.Epoch + 1, 0, math.MaxUint64}[l.random.IntN(6)]
	junk, version := l.junk(l.random.IntN(200)), p.Layout.Roster.Version
	kinds := []wire.Kind{
		&wire.Message_Beacon{Beacon: &wire.Beacon{Epoch: epoch + 1, Value: p.Beacon, RosterVersion: version}},
		&wire.Message_Roster{Roster: junk},
		&wire.Message_Bundle{Bundle: &wire.Bundle{Epoch: epoch, Reports: junk}},
		&wire.Message_Seal{Seal: &wire.Seal{Epoch: epoch, Root: junk, Signature: junk}},
		&wire.Message_Notice{Notice: &wire.Notice{Epoch: epoch, Topic: l.topic(), Slot: number(), Author: number(), Body: junk, Signatures: junk}},
		&wire.Message_Ask{Ask: &wire.Offer{Epoch: epoch, Topic: l.topic(), Ids: junk}},
		&wire.Message_Reports{Reports: &wire.Reports{Epoch: epoch, Reports: junk}},
		&wire.Message_Receipts{Receipts: &wire.Receipts{Epoch: epoch, Committee: number(), Reports: junk, Index: number(), Leaves: number()}},
		&wire.Message_Missing{Missing: &wire.Roots{Epoch: epoch, Roots: []uint64{epoch}}},
		&wire.Message_Share{Share: &wire.Share{Epoch: epoch + 1, Share: junk, Signature: junk}},
		&wire.Message_Proofs{Proofs: &wire.Proofs{Epoch: epoch, Urgent: l.oneIn(2), Proofs: junk}},
		&wire.Message_Vote{Vote: &wire.Vote{Epoch: epoch, Slot: number(), Signature: junk}},
		&wire.Message_Tips{Tips: junk},
		&wire.Message_Question{Question: &wire.Question{Epoch: epoch, Item: junk}},
		&wire.Message_Answer{Answer: &wire.Answer{Epoch: epoch, Count: number(), Reports: junk}},
	}
	k := kinds[l.random.IntN(len(kinds))]
	if l.oneIn(2) {
		return k
	}
	return &wire.Message_Parcel{Parcel: &wire.Parcel{
		RosterVersion: version, Origin: number(), Lane: number(), Committee: number(), To: number(), Message: wire.Encode(k),
	}}
}

// garble returns spoiled copies of some frames: with a few bytes changed, and perhaps cut short.
func (l *Liar) garble(frames []peer.Frame) (spoiled []peer.Frame) {
	for _, f := range frames {
		if !l.does(trace.Garbage) || l.den.has(f.To) || !l.oneIn(4) {
			continue
		}
		b := slices.Clone(f.Bytes)
		for range 1 + l.random.IntN(4) {
			b[l.random.IntN(len(b))] = byte(l.random.Uint32())
		}
		if l.oneIn(4) {
			b = b[:1+l.random.IntN(len(b))]
		}
		spoiled = append(spoiled, peer.Frame{To: f.To, Bytes: b})
	}
	return spoiled
}

// misstate tells some neighbours that a liar is far ahead, and others that it needs every beacon again.
func (l *Liar) misstate(to roster.ID, whole *wire.Message_Pulse) wire.Kind {
	if !l.does(trace.Equivocate) || l.den.has(to) || !l.oneIn(8) {
		return whole
	}
	whole.Pulse.BeaconEpoch = []uint64{0, whole.Pulse.BeaconEpoch + 2}[to%2]
	return &wire.Message_Pulse{Pulse: whole.Pulse}
}

// giveShare spoils the beacon as far as a keeper or a forwarder can. A false
// share is a true one of another epoch, so that only a pairing can tell.
func (l *Liar) giveShare(whole *wire.Message_Parcel, s *wire.Share) wire.Kind {
	parcel := whole.Parcel
	switch own := roster.ID(parcel.Origin) == l.self; {
	case own && (l.does(trace.Equivocate) || l.does(trace.Garbage)):
		s.Share = l.cfg.Beacon.Sign(l.cfg.Shares[0], l.cfg.Network.ID, s.Epoch-1)
		s.Signature = l.cfg.Network.Sign(l.cfg.Keys[0], keeper.Domain, keeper.Body(s.Epoch, s.Share))
		return refill(whole, &wire.Message_Share{Share: s})
	case l.does(trace.Drop) && (own || !l.den.has(roster.ID(parcel.Origin))):
		return nil
	}
	return whole
}
