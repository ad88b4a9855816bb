package liar

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// defaultJam is how many batches an epoch a jam announces, and jamReports how many reports each has.
	defaultJam, jamReports = 100, 128
	// defaultPhantoms is how many things that do not exist a liar announces of each topic.
	defaultPhantoms = 20_000
)

// jams is the batches that a liar has announced in an epoch.
type jams struct {
	batches map[gossip.ID]wire.Message
	made    int
}

// hearFetch serves what the liar has announced or proposed behind its core's back.
func (l *Liar) hearFetch(from roster.ID, m wire.Message) bool {
	p := l.plot(m.Period)
	if p == nil || l.den.Has(from) {
		return true
	}
	for _, id := range gossip.IDs(m) {
		if batch, has := p.jams.batches[id]; has {
			l.forge(batch, from)
		}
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

// jam announces batches that bring nothing, for mates to fetch and sign. A reckless liar's are forged.
// The others deal true reports out anew, which every mate then stores and passes on.
func (l *Liar) jam(p *plot) {
	if !l.Does(trace.Jam) {
		return
	}
	victims := l.plan.targets(trace.Jam, p.honest)
	if len(victims) == 0 || !l.reckless && len(p.notes.reports) == 0 {
		return
	}
	if p.jams.batches == nil {
		p.jams.batches = map[gossip.ID]wire.Message{}
	}
	var names []gossip.ID
	var batches []*rules.Batch
	for due := l.due(p, cmp.Or(l.plan.latest[trace.Jam].Count, defaultJam)); p.jams.made < due; p.jams.made++ {
		reports := l.jamming(p)
		m := p.batchOf(reports)
		b, _ := rules.NewBatch(reports) // They are in order, and few.
		p.jams.batches[member.NameOf(b)], names = m, append(names, member.NameOf(b))
		batches = append(batches, b)
	}
	for some := range slices.Chunk(batches, rules.MaxSealBatches) {
		l.forge(p.message(wire.Seal, rules.NewSeal(some...).Body), victims...)
	}
	if len(names) > 0 {
		l.forge(gossip.Names(wire.Announce, gossip.Batches, p.Period, names), victims...)
	}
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

// haunt announces, once an epoch, batches, updates and proofs that do not exist. It seals such batches too.
func (l *Liar) haunt(p *plot) {
	if !l.Does(trace.Phantom) || p.haunted {
		return
	}
	p.haunted = true
	count := cmp.Or(l.plan.latest[trace.Phantom].Count, defaultPhantoms)
	mates := l.plan.targets(trace.Phantom, p.honest)
	l.forge(p.phantoms(gossip.Batches, count), mates...)
	for range 2 * params.MaxSeals {
		l.forge(p.message(wire.Seal, l.junk(rules.MaxSealBatches*sha256.Size)), mates...)
	}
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
