//go:build !streams

package liar

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/inquiry"
	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// This file is the liar's part in the old counting plane. batches.go has what it does to others' reports.

var planeRules = map[wire.Kind]*rule{
	wire.Reports: reportsRule,
	wire.Retries: reportsRule,
	wire.Copies:  reportsRule,
	wire.Probe:   {hear: func(l *Liar, p *plot, _ roster.ID, m *wire.Message) bool { return l.hearProbe(p, *m) }},
	wire.Missing: {}, // False ones are made as the probe is heard.
	wire.Share: {
		hear: func(l *Liar, p *plot, _ roster.ID, m *wire.Message) bool { return l.hearShare(p, m) },
		say: func(l *Liar, _ roster.ID, m *wire.Message) bool {
			if !l.concernsPlan(*m) {
				return true
			}
			_, rest := l.sift(m)
			return len(rest) > 0
		},
	},
	wire.Batch: {
		hear: func(l *Liar, p *plot, from roster.ID, m *wire.Message) bool {
			l.hearBatch(p, from, *m)
			return true
		},
		say: (*Liar).sayBatch,
	},
	wire.Seal:      {hear: (*Liar).hearSeal},
	wire.Signature: {hear: func(l *Liar, _ *plot, _ roster.ID, _ *wire.Message) bool { return !l.Does(trace.Snub) }},
	wire.Window:    {say: (*Liar).sayPage},
}

type question = inquiry.Question

var readQuestion, readAnswer = inquiry.ReadQuestion, inquiry.ReadAnswer

// SignCount returns a member's answer to a question, with any count and no reports.
func SignCount(v *rules.Version, key *sig.PrivateKey, asked wire.Period, q question, count int) inquiry.Answer {
	return inquiry.Answer{Question: q, Count: count, Signature: v.Network.Sign(key, rules.TallyDomain, rules.TallyBody(q.Nonce, asked, count, q.Item))}
}

func withReports(a inquiry.Answer, reports []evidence.Report) inquiry.Answer {
	a.Reports = reports
	return a
}

// taps is empty, since these messages need no session.
type taps struct{}

func (taps) untap(roster.ID)                           {}
func (taps) overhear(_ roster.ID, frame []byte) []byte { return frame }
func (taps) overlook([]peer.Frame)                     {}
func (taps) tapHeard(roster.ID, *wire.Message) bool    { return true }
func (taps) tapSaid(roster.ID, wire.Message) bool      { return true }
func (taps) flushTaps()                                {}
func (taps) pesterStreams(*plot, roster.ID)            {}

// tallies says whether the liar's committee is asked for an item's count.
func (p *plot) tallies(item evidence.Item) bool { return p.Rules.Assign(item).Home == p.Committee() }

// deniesAll says whether the liar counts nothing of any item.
func (l *Liar) deniesAll() bool { return l.Does(trace.Deflate) || l.Does(trace.Drop) }

// guise returns a kind of message in which a report can be repeated.
func (l *Liar) guise() wire.Kind { return oneOf(l, wire.Reports, wire.Retries) }

// storedIn returns the reports that a message gives a mate to store.
func storedIn(m wire.Message) (reports []evidence.Report) {
	if m.Kind == wire.Batch {
		reports, _ = evidence.Unpack(m.Body)
	}
	return reports
}

func (l *Liar) serveJam(p *plot, to roster.ID, id gossip.ID) {
	if batch, has := p.jams.batches[id]; has {
		l.forge(batch, to)
	}
}

func (l *Liar) hauntMates(p *plot, mates []roster.ID, count int) {
	l.forge(p.phantoms(gossip.Batches, count), mates...)
	for range 2 * params.MaxSeals {
		l.forge(p.message(wire.Seal, l.junk(rules.MaxSealBatches*sha256.Size)), mates...)
	}
}

// jams is the batches that a liar has announced in an epoch.
type jams struct {
	batches map[gossip.ID]wire.Message
	made    int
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

// report sends a liar's own reports to their homes, each on one path.
func (l *Liar) report(p *plot, reports []evidence.Report, valid bool) {
	if len(reports) == 0 {
		return
	}
	byHome := make([][]evidence.Report, p.Rules.Layout.Committees())
	for _, r := range reports {
		if valid && !p.Rules.Sampled(r) {
			continue
		}
		home := p.Rules.Assign(r.Item).Home
		byHome[home] = append(byHome[home], r)
	}
	for home, reports := range byHome {
		for part := range slices.Chunk(reports, rules.MaxBatchReports) {
			m := l.toCommittee(p, p.message(wire.Reports, evidence.PackAll(part)), home)
			next := l.nextHop(p, m)
			// A forgery closes a link to its kind. Three links in four stay open to the liar's real mail.
			if m.Lazy = true; !valid && (next+l.self)%4 != 0 {
				m.Kind = oneOf(l, wire.Retries, wire.Copies)
			}
			if valid {
				l.postAlong(p, m)
			} else {
				l.forge(m, next)
			}
		}
	}
}

// plant gives false reports of an item to the honest mates, as if it had checked them.
func (l *Liar) plant(p *plot, item evidence.Item) {
	if p.Rules.Assign(item).Home != p.Committee() {
		return
	}
	reports := l.padded(p, item, l.den.lootOf(item), p.Sizes().Need)
	if len(reports) == 0 {
		return
	}
	m := p.batchOf(reports[:min(len(reports), rules.MaxBatchReports)])
	if m.Lazy = true; !l.reckless {
		m.Kind = wire.Share
	}
	l.forge(m, p.honest...)
}

// deniesGaps says whether the liar tells every holder that it lacks nothing. Its core then need not be able to tell.
func (l *Liar) deniesGaps() bool { return l.Does(trace.Drop) || len(l.plan.buried) > 0 }

// concernsPlan says whether any attack may want something of a message of reports. Under a siege few do, and unpacking the rest is dear.
func (l *Liar) concernsPlan(m wire.Message) bool {
	if l.plan.readsReports {
		return true
	}
	for in := wire.NewReader(m.Body); in.More(); in.Bytes(evidence.Bytes) {
		item := in.Sized()
		if in.Peer(); len(item) == 0 || evidence.Scheme(item[0]) != evidence.Stamp || l.plan.graves.mayHave(item) && l.plan.buried[evidence.Item(item)] {
			return true
		}
	}
	return false
}

var reportsRule = &rule{
	hear: func(l *Liar, p *plot, _ roster.ID, m *wire.Message) bool { return l.hearReports(p, m) },
	sayAlong: func(l *Liar, m *wire.Message) bool {
		if !l.concernsPlan(*m) {
			return true
		}
		_, rest := l.sift(m)
		if p := l.plot(m.Period); p != nil {
			l.learn(p, *m, rest)
		}
		return len(rest) > 0
	},
}
