package liar

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// slowBy leaves a slow reader just inside the time for which its neighbours count it as heard.
	slowBy = 2500 * time.Millisecond
	// maxLate bounds the frames that a slow reader has put off; more are lost.
	maxLate = 1 << 14
	// maxEchoes bounds the messages that are kept to be replayed.
	maxEchoes = 256
	// pestered is how many neighbours get noise at a time.
	pestered = 4
	// defaultClog is how many kilobytes a second a liar sends to fill links and queues, in pieces of clogBytes.
	defaultClog, clogBytes = 256, 16 << 10
)

type lateFrame struct {
	due   time.Duration
	from  roster.ID
	bytes []byte
}

func (l *Liar) delay(from roster.ID, frame []byte) {
	if len(l.late) < maxLate {
		l.late = append(l.late, lateFrame{l.now.Mono + slowBy, from, slices.Clone(frame)})
	}
}

func (l *Liar) hearLate() {
	for ; len(l.late) > 0 && l.late[0].due <= l.now.Mono; l.late = l.late[1:] {
		l.hear(l.late[0].from, l.late[0].bytes)
	}
}

// remember keeps some of what a core says to its neighbours, and updates above all.
func (l *Liar) remember(m wire.Message) {
	if !l.Does(trace.Replay) {
		return
	}
	if (l.oneIn(64) || m.Kind == wire.Update && l.oneIn(4)) && !l.isTainted(m) {
		m.Body, m.Lazy = slices.Clone(m.Body), true
		keepSome(l, &l.echoes, maxEchoes, m)
	}
}

// pester wastes a few neighbours' time.
func (l *Liar) pester(p *plot) {
	for range min(pestered, len(p.Router.Neighbours)) {
		to := oneOf(l, p.Router.Neighbours...)
		if len(l.echoes) > 0 {
			echo := oneOf(l, l.echoes...)
			if l.reckless && l.oneIn(4) {
				echo.Epoch = p.Epoch + l.random.Uint64N(2)
			}
			l.forge(echo, to)
		}
		if l.Does(trace.Slow) { // An empty summary asks for the names of everything.
			l.forge(p.message(wire.Summary, []byte{byte(gossip.Updates), 0}), to)
		}
		l.pesterStreams(p, to)
		if l.Does(trace.Garbage) || l.Does(trace.Equivocate) {
			announcement := p.phantoms(oneOf(l, gossip.Updates, gossip.Proofs), pestered)
			announcement.Lazy = true
			l.forge(announcement, to)
		}
		if l.Does(trace.Garbage) {
			l.forge(l.nonsense(p), to)
		}
	}
}

// nonsense returns a message that decodes, with a header that is out of range or false, and any body.
func (l *Liar) nonsense(p *plot) wire.Message {
	m := p.message(wire.Kind(l.random.IntN(int(wire.Kinds)+2)), l.junk(l.random.IntN(200)))
	m.Epoch = oneOf(l, p.Epoch, p.Epoch, p.Epoch, p.Epoch+1, 0, math.MaxUint64)
	m.Version = oneOf(l, p.Version, p.Version, p.Version, p.Version+1, 0, math.MaxUint64)
	if len(m.Body) > 0 && l.oneIn(2) {
		m.Body[0] = byte(l.random.IntN(4)) // A topic, or a small number.
	}
	if l.oneIn(2) {
		return m
	}
	anyone := func() roster.ID { return oneOf(l, 0, l.self, oneOf(l, p.Router.Neighbours...), math.MaxInt32) }
	return m.Along(oneOf(l, 0, p.Router.Place.Seat, math.MaxInt32), anyone(), anyone())
}

// garble returns spoiled copies of some frames: with a few bytes changed, and perhaps cut short.
func (l *Liar) garble(frames []peer.Frame) (spoiled []peer.Frame) {
	if !l.Does(trace.Garbage) {
		return nil
	}
	for _, f := range frames {
		if !l.deceives(f.To) || !l.oneIn(4) {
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

// misstate tells some neighbours that a liar is far ahead, in epoch and roster version, and others that it has not begun.
func (l *Liar) misstate(to roster.ID, heartbeat *wire.Message) {
	switch {
	case !l.Does(trace.Equivocate) || l.den.Has(to):
	case to%2 == 0:
		heartbeat.Epoch = 0
	default:
		heartbeat.Epoch += 2
		heartbeat.Version++
	}
}

// clog has honest mates carry bulk that breaks no rule, down their paths to the jury, where their proofs must go.
func (l *Liar) clog(p *plot) {
	if !l.Does(trace.Clog) {
		return
	}
	mates := l.plan.targets(trace.Clog, p.honest)
	if len(mates) == 0 {
		return
	}
	layout, jury := p.Rules.Layout, oneOf(l, p.juries...)
	room := int(float64(cmp.Or(l.plan.latest[trace.Clog].Count, defaultClog)<<10) * plotEvery.Seconds())
	for room > 0 {
		mate := oneOf(l, mates...)
		place, _ := layout.Place(mate)
		end := layout.At(oneOf(l, jury.Committees...), place.Seat)
		m := l.bulk(p).Along(place.Seat, l.self, end)
		if end == l.self {
			m.To = mate
		}
		l.forge(m, mate)
		// A question is short, and costs about this much to answer.
		room -= max(len(m.Body), clogBytes/16)
	}
}

// bulk returns a message that no peer on its path can blame its neighbour for.
func (l *Liar) bulk(p *plot) wire.Message {
	switch choice := l.random.IntN(4); {
	case choice == 0:
		return p.message(wire.Answer, l.junk(clogBytes))
	case choice == 1 || len(p.notes.proofs) == 0:
		blank := rules.Signature{Bytes: make([]byte, sig.SignatureSize)}
		receipt := rules.Receipt{Signatures: slices.Repeat([]rules.Signature{blank}, clogBytes/(1+sig.SignatureSize))}
		return p.message(wire.Receipt, receipt.Pack())
	case choice == 2:
		return p.Rules.Message(oneOf(l, p.notes.proofs...), p.Epoch)
	default:
		return p.message(wire.Question, question{Nonce: l.random.Uint64(), Item: oneOf(l, p.notes.proofs...).Item}.Pack())
	}
}
