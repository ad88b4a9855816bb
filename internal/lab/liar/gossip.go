package liar

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// defaultJam is how many batches an epoch a jam announces, and jamReports how many reports each has.
	defaultJam, jamReports = 100, 128
	// defaultPhantoms is how many things that do not exist a liar announces of each topic.
	defaultPhantoms = 20_000
)

// hearFetch serves what the liar has announced or proposed behind its core's back.
func (l *Liar) hearFetch(from roster.ID, m wire.Message) bool {
	p := l.plot(m.Period)
	if p == nil || l.den.Has(from) {
		return true
	}
	for _, id := range gossip.IDs(m) {
		l.serveJam(p, from, id)
		if p.bench == nil {
			continue
		}
		if proof, has := p.bench.served[id]; has {
			l.forge(proof, from)
		}
	}
	return !l.Does(trace.Tease) && !l.Does(trace.Drop)
}

// vouch answers an honest peer's summary: this liar has caught up, and has nothing that the peer lacks.
// An eclipse's victims are told the same, so that they do not know what they miss.
func (l *Liar) vouch(from roster.ID, summary wire.Message) bool {
	if l.den.Has(from) || !l.Does(trace.Vouch) && !l.plan.victims[from] {
		return false
	}
	in := wire.NewReader(summary.Body)
	const complete = 1
	body := binary.AppendUvarint([]byte{in.Byte(), complete}, in.Uint64())
	l.post(wire.Message{Kind: wire.Inventory, Period: summary.Period, Body: body}, from)
	return true
}

func (l *Liar) jamming(p *plot) []evidence.Report {
	reports := make([]evidence.Report, jamReports)
	item := l.fake(p, trace.Line{}, 0)
	for n := 1; l.reckless && p.Rules.Assign(item).Home != p.Committee(); n++ {
		item = l.fake(p, trace.Line{}, n)
	}
	for i := range reports {
		if l.reckless {
			reports[i] = l.counterfeit(item, oneOf(l, p.Rules.Roster.IDs()...))
		} else {
			reports[i] = oneOf(l, p.notes.reports...)
		}
	}
	return reports
}

// haunt announces, once an epoch, reports, updates and proofs that do not exist. It seals such reports too.
func (l *Liar) haunt(p *plot) {
	if !l.Does(trace.Phantom) || p.haunted {
		return
	}
	p.haunted = true
	count := cmp.Or(l.plan.latest[trace.Phantom].Count, defaultPhantoms)
	mates := l.plan.targets(trace.Phantom, p.honest)
	l.hauntMates(p, mates, count)
	l.forge(p.phantoms(gossip.Updates, min(count, fewPhantoms)), l.plan.targets(trace.Phantom, p.Router.Neighbours)...)
	if p.bench != nil {
		l.forge(p.phantoms(gossip.Proofs, min(count, fewPhantoms)), mates...)
	}
}

// fewPhantoms is enough to keep a neighbour asking for a whole epoch.
const fewPhantoms = 256

// phantoms announces things that do not exist. All liars name the same ones, so
// that a peer with many lying neighbours may believe that it has gaps.
func (p *plot) phantoms(topic gossip.Topic, count int) wire.Message {
	const mostInAMessage = wire.MaxBodyBytes/len(gossip.ID{}) - 1
	ids := slices.Repeat([]gossip.ID{{15: 1}}, min(count, mostInAMessage))
	for i := range ids {
		binary.BigEndian.PutUint64(ids[i][:], uint64(i))
	}
	return gossip.Names(wire.Announce, topic, p.Period, ids)
}
