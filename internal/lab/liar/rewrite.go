package liar

import (
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxForgedBytes bounds the forgeries that wait for one link's next frame; more are not sent.
const maxForgedBytes = 1 << 20

// rewrite passes a frame's messages through a filter, which returns the same
// message, another, or nil to drop it. A frame is copied only if it changes.
func (l *Liar) rewrite(frame []byte, filter func(wire.Kind) wire.Kind) []byte {
	var out []byte
	changed := false
	for r := wire.NewReader(frame); r.More(); {
		start := len(frame) - r.Left()
		encoded := r.Sized()
		old, _ := l.decoder.Decode(encoded)
		k := filter(old)
		if !changed && k != old {
			changed, out = true, append(make([]byte, 0, len(frame)), frame[:start]...)
		}
		switch {
		case !changed || k == nil:
		case k == old:
			out = wire.Append(out, encoded)
		default:
			out = wire.Append(out, wire.Encode(k))
		}
	}
	if changed {
		return out
	}
	return frame
}

// hear gives the cores what is left of a frame.
func (l *Liar) hear(from roster.ID, frame []byte) {
	frame = l.rewrite(frame, func(k wire.Kind) wire.Kind { return l.incoming(from, k) })
	l.eachCore(func(p *peer.Peer) { _ = p.Receive(l.now, from, frame) }) // A liar has nobody to complain to.
}

func (l *Liar) incoming(from roster.ID, k wire.Kind) wire.Kind {
	if _, pulse := k.(*wire.Message_Pulse); l.plan.victims[from] && !pulse {
		return nil
	}
	switch m := k.(type) {
	case *wire.Message_Parcel:
		return l.openParcel(m)
	case *wire.Message_Ask:
		l.serveJam(from, m.Ask)
	case *wire.Message_Bundle:
		l.readBundle(from, m.Bundle)
	case *wire.Message_Proofs:
		return l.siftProofs(m)
	case *wire.Message_Tips:
		return l.siftTips(m)
	}
	return k
}

// openParcel tampers with what a liar should forward or take. No hop can tell
// that a parcel was changed before it, so the core carries it on.
func (l *Liar) openParcel(whole *wire.Message_Parcel) wire.Kind {
	parcel := whole.Parcel
	if l.plan.victims[roster.ID(parcel.Origin)] {
		return nil
	}
	old, _ := wire.Decode(parcel.Message)
	k := old
	switch m := old.(type) {
	case *wire.Message_Reports:
		k = l.siftReports(parcel, m)
	case *wire.Message_Question:
		k = l.answer(parcel, m)
	case *wire.Message_Proofs:
		k = l.siftProofs(m)
	case *wire.Message_Tips:
		l.learn(l.epoch(), m.Tips)
		k = l.siftTips(m)
	case *wire.Message_Notice:
		k = l.siftFinding(m)
	case *wire.Message_Vote:
		l.takeVote(parcel, m.Vote)
	}
	return repack(whole, old, k)
}

// repack returns a parcel whose message has been through a filter.
func repack(whole *wire.Message_Parcel, old, k wire.Kind) wire.Kind {
	switch k {
	case old:
		return whole
	case nil:
		return nil
	}
	return refill(whole, k)
}

func refill(whole *wire.Message_Parcel, k wire.Kind) wire.Kind {
	whole.Parcel.Message = wire.Encode(k)
	return &wire.Message_Parcel{Parcel: whole.Parcel}
}

// say turns the cores' frames into the liar's.
func (l *Liar) say(frames []peer.Frame) []peer.Frame {
	if l.does(trace.Silent) {
		return nil
	}
	for i, f := range frames {
		f.Bytes = l.rewrite(f.Bytes, func(k wire.Kind) wire.Kind { return l.outgoing(f.To, k) })
		if forged := l.links[f.To]; forged != nil {
			f.Bytes, l.links[f.To] = append(forged, f.Bytes...), nil
		}
		frames[i] = f
	}
	frames = slices.DeleteFunc(frames, func(f peer.Frame) bool { return len(f.Bytes) == 0 })
	frames, l.rushed = slices.Concat(l.rushed, frames, l.garble(frames)), nil
	return frames
}

func (l *Liar) outgoing(to roster.ID, k wire.Kind) wire.Kind {
	if m, ok := k.(*wire.Message_Pulse); ok {
		return l.misstate(to, m)
	}
	if l.plan.victims[to] {
		return nil
	}
	l.remember(to, k)
	switch m := k.(type) {
	case *wire.Message_Parcel:
		return l.sendParcel(m)
	case *wire.Message_Bundle:
		return l.giveBundle(to, m)
	case *wire.Message_Seal:
		return l.giveSeal(to, m)
	case *wire.Message_Notice:
		return l.giveNotice(to, m)
	}
	return k
}

func (l *Liar) sendParcel(whole *wire.Message_Parcel) wire.Kind {
	k, _ := wire.Decode(whole.Parcel.Message)
	switch m := k.(type) {
	case *wire.Message_Reports:
		l.learn(m.Reports.Epoch, m.Reports.Reports)
	case *wire.Message_Tips:
		l.learn(l.epoch(), m.Tips)
	case *wire.Message_Share:
		return l.giveShare(whole, m.Share)
	case *wire.Message_Vote:
		return l.giveVote(whole, m.Vote)
	case *wire.Message_Proofs:
		if roster.ID(whole.Parcel.Origin) == l.self { // Others' were sifted on the way in.
			return repack(whole, k, l.siftProofs(m))
		}
	case *wire.Message_Notice:
		if l.listsBuried(m.Notice) {
			return nil
		}
	case *wire.Message_Missing:
		// No holder is to hear, from this member or any other, that its bundle never came.
		if l.obstructs() {
			return nil
		}
	}
	return whole
}

// forge sends a message with a link's next frame, unfiltered.
func (l *Liar) forge(k wire.Kind, to ...roster.ID) {
	message := wire.Encode(k)
	for _, id := range to {
		if waiting, up := l.links[id]; up && l.deceives(id) && len(waiting) < maxForgedBytes {
			l.links[id] = wire.Append(waiting, message)
		}
	}
}

// rush is forge for a notice that cannot wait.
func (l *Liar) rush(n *wire.Notice, to func(roster.ID) bool) {
	frame := wire.Append(nil, wire.Encode(&wire.Message_Notice{Notice: n}))
	for _, id := range slices.Sorted(maps.Keys(l.links)) {
		if l.deceives(id) && to(id) {
			l.rushed = append(l.rushed, peer.Frame{To: id, Bytes: frame})
		}
	}
}

// deceives spares other liars, whose cores would convict this one, and victims, who get nothing.
func (l *Liar) deceives(id roster.ID) bool { return !l.den.has(id) && !l.plan.victims[id] }
