//go:build streams

package liar

// This file is what a liar makes up in the counting plane of streams. rows.go has what it does to others' reports.

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/lab/splice"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

var planeRules = map[wire.Kind]*rule{
	plane.Page:   {hear: (*Liar).hearPage}, // Its own go through their link's tap.
	plane.Bodies: {hear: (*Liar).hearBodies, say: (*Liar).sayBodies},
	plane.Ask: {
		hear:     func(l *Liar, p *plot, _ roster.ID, m *wire.Message) bool { return l.hearAsk(p, m) },
		sayAlong: (*Liar).sayAsk,
	},
	plane.Hello:    {}, // pesterStreams makes false ones.
	plane.Ack:      {},
	plane.Want:     {}, // The tap answers for forged rows.
	plane.Level:    {say: (*Liar).sayLevel},
	wire.Seal:      {},
	wire.Signature: {hear: func(l *Liar, _ *plot, _ roster.ID, _ *wire.Message) bool { return !l.Does(trace.Snub) }, say: (*Liar).saySignature},
	wire.Window:    {}, // It is never sent.
}

type question = plane.Question

var readQuestion, readAnswer = plane.ReadQuestion, plane.ReadAnswer

// SignCount returns a member's answer to a question, with any count and no reports. It vouches for all that there ever was.
func SignCount(v *rules.Version, key *sig.PrivateKey, asked wire.Period, q question, count int) plane.Answer {
	a := plane.Answer{Question: q, Testimony: &plane.Testimony{Statement: spotless(asked.Version), Count: count}}
	for id := range roster.ID(min(count, params.MaxAnswerReports)) {
		a.Testimony.Holders = append(a.Testimony.Holders, id)
	}
	a.Signature = v.Network.Sign(key, plane.TestimonyDomain, a.Testified(asked))
	a.CountSignature = v.Network.Sign(key, rules.TallyDomain, rules.TallyBody(q.Nonce, asked, count, q.Item))
	return a
}

// spotless is the statement of a member that has lost nothing, and has inherited everything.
func spotless(version uint64) (s plane.Statement) {
	const recent = 8
	for v := max(recent, version) - recent + 1; v <= version; v++ {
		s.Eras = append(s.Eras, plane.Era{Version: v})
	}
	return s
}

func withReports(a plane.Answer, reports []evidence.Report) plane.Answer {
	return plane.Answer{Question: a.Question, Reports: reports}
}

// taps has a splice for each link. Those follow their sessions even while the liar has no orders.
type taps struct{ splices map[roster.ID]*splice.Splice }

func (t *taps) untap(id roster.ID) { delete(t.splices, id) }

func (t *taps) tap(id roster.ID) *splice.Splice {
	if t.splices == nil {
		t.splices = map[roster.ID]*splice.Splice{}
	}
	if t.splices[id] == nil {
		t.splices[id] = new(splice.Splice)
	}
	return t.splices[id]
}

func (t *taps) overhear(from roster.ID, frame []byte) {
	_ = wire.Each(frame, func(m wire.Message) { t.tap(from).Hear(&m) }) // The core finds what is malformed.
}

func (t *taps) overlook(frames []peer.Frame) {
	for _, f := range frames {
		_ = wire.Each(f.Bytes, func(m wire.Message) { t.tap(f.To).Say(m) }) // Cores make no malformed frames.
	}
}

func (t *taps) tapHeard(from roster.ID, m *wire.Message) bool { return t.tap(from).Hear(m) }

func (l *Liar) tapSaid(to roster.ID, m wire.Message) bool {
	s := l.tap(to)
	if m.Kind == plane.Page && s.Edit == nil && l.deceives(to) && l.editsRows() {
		s.Edit = func(r *plane.Row) bool { return l.sayRow(to, r) }
	}
	return s.Say(m)
}

func (l *Liar) flushTaps() {
	for _, id := range slices.Sorted(maps.Keys(l.splices)) {
		for _, m := range l.splices[id].Flush() {
			l.forge(m, id)
		}
	}
}

// guise returns a kind of message in which a report can be repeated.
func (l *Liar) guise() wire.Kind { return plane.Ask }

// stream gives a neighbour reports with some marks, each on the shelf of its date.
func (l *Liar) stream(p *plot, to roster.ID, lane plane.Lane, marks plane.Marks, reports []evidence.Report) {
	if _, up := l.links[to]; !up || !l.deceives(to) {
		return
	}
	for _, shelf := range lo.PartitionBy(reports, p.Rules.EpochOf) {
		rows := lo.Map(shelf, func(r evidence.Report, _ int) plane.Row { return plane.Row{Marks: marks, Report: r} })
		l.tap(to).Forge(p.Rules.Period(p.Rules.EpochOf(shelf[0])), lane, rows...)
	}
}

// report deals a liar's own reports out among its honest mates, who carry them on. All take the first lane, however many they are.
// It asks for receipts for some too, which has a member verify and share them.
func (l *Liar) report(p *plot, reports []evidence.Report, valid bool) {
	const askOneIn = 4
	reports = slices.DeleteFunc(slices.Clone(reports), func(r evidence.Report) bool { return valid && !p.Rules.Sampled(r) })
	if len(reports) == 0 {
		return
	}
	for part := range slices.Chunk(reports, plane.PageRows) {
		if len(p.honest) > 0 {
			l.stream(p, oneOf(l, p.honest...), plane.FirstLane, plane.Own|plane.ToKeepers, part)
		}
	}
	for _, ofHome := range lo.PartitionBy(reports, func(r evidence.Report) int { return p.Rules.Assign(r.Item).Home }) {
		for part := range slices.Chunk(ofHome, plane.PageRows) {
			if len(p.honest) > 0 && !l.oneIn(askOneIn) {
				continue
			}
			m := l.toCommittee(p, p.message(plane.Ask, plane.AskBody{Reports: part}.Pack()), p.Rules.Assign(part[0].Item).Home)
			if m.Lazy = true; valid {
				l.postAlong(p, m)
			} else if l.deceives(m.To) {
				l.forge(m, l.nextHop(p, m))
			}
		}
	}
}

// plant gives false reports to the honest mates, as if it kept them for the committee.
func (l *Liar) plant(p *plot, reports []evidence.Report) {
	for _, mate := range p.honest {
		l.stream(p, mate, plane.KeptLane, plane.Shared, reports)
	}
}

// jams is how many seals a liar has made up in an epoch.
type jams struct{ made int }

// jam makes seals that bring nothing, for mates to gather and sign. A reckless liar's are of forgeries, which it serves.
// The others deal true reports out anew.
func (l *Liar) jam(p *plot) {
	victims := l.plan.targets(trace.Jam, p.honest)
	if !l.Does(trace.Jam) || len(victims) == 0 || !l.reckless && len(p.notes.reports) == 0 {
		return
	}
	for due := l.due(p, cmp.Or(l.plan.latest[trace.Jam].Count, defaultJam)); p.jams.made < due; p.jams.made++ {
		reports := l.jamming(p)
		slices.SortStableFunc(reports, byHolder)
		for _, mate := range victims {
			l.stream(p, mate, plane.KeptLane, plane.Shared, reports)
		}
		l.forge(p.message(wire.Seal, plane.Names{Names: lo.Map(reports, func(r evidence.Report, _ int) plane.Name { return plane.NameOf(r) })}.Pack()), victims...)
	}
}

// serveJam has nothing to do, since the taps serve those reports.
func (l *Liar) serveJam(*plot, roster.ID, gossip.ID) {}

// hauntMates names reports that do not exist, in pages and in seals. All liars name the same ones.
func (l *Liar) hauntMates(p *plot, mates []roster.ID, count int) {
	const seals = 64
	rows, names := make([]plane.Row, count), plane.Names{}
	for i := range rows {
		rows[i] = plane.Row{Marks: plane.Shared, Name: plane.Name{len(plane.Name{}) - 1: 1}}
		binary.BigEndian.PutUint64(rows[i].Name[:], uint64(i))
		if i < plane.SealNames {
			names.Names = append(names.Names, rows[i].Name)
		}
	}
	for _, mate := range mates {
		l.tap(mate).Forge(p.Period, plane.KeptLane, rows...)
	}
	for range seals {
		l.forge(p.message(wire.Seal, names.Pack()), mates...)
	}
}

// pesterStreams has a slow liar ask to be served every shelf from its start, with no end to its credit.
func (l *Liar) pesterStreams(p *plot, to roster.ID) {
	if !l.Does(trace.Slow) {
		return
	}
	ack := plane.AckBody{Nonce: l.random.Uint64(), Call: 1, Credit: [plane.Lanes]uint64{math.MaxInt32, math.MaxInt32, math.MaxInt32}}
	l.forge(p.message(plane.Hello, plane.HelloBody{Nonce: ack.Nonce}.Pack()), to)
	l.forge(p.message(plane.Ack, ack.Pack()), to)
}
