package liar

// This file is what a liar makes up in the counting plane of streams.
// rows.go has what it does to others' reports, pour.go how it sends its own, and taps.go its sessions.

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

var planeRules = map[wire.Kind]*rule{
	wire.Page:   {hear: (*Liar).hearPage}, // Its own go through their link's tap.
	wire.Bodies: {hear: (*Liar).hearBodies, say: (*Liar).sayBodies},
	wire.Ask: {
		hear:     func(l *Liar, p *plot, _ roster.ID, m *wire.Message) bool { return l.hearAsk(p, m) },
		sayAlong: (*Liar).sayAsk,
	},
	wire.Hello:     {}, // pesterStreams makes false ones.
	wire.Ack:       {say: (*Liar).sayAck},
	wire.Want:      {}, // The tap answers for forged rows.
	wire.Level:     {say: (*Liar).sayLevel},
	wire.Seal:      {},
	wire.Signature: {hear: func(l *Liar, _ *plot, _ roster.ID, _ *wire.Message) bool { return !l.Does(trace.Snub) }, say: (*Liar).saySignature},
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

// tallies is true of any item. Whoever is asked is among those whose word vouches for a tally.
func (p *plot) tallies(evidence.Item) bool { return true }

// deniesAll says whether the liar testifies that it has lost nothing, and has nothing.
func (l *Liar) deniesAll() bool {
	return l.Does(trace.Deflate) || l.Does(trace.Drop) || l.Does(trace.Vouch)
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

// guise returns a kind of message in which a report can be repeated.
func (l *Liar) guise() wire.Kind { return wire.Ask }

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
		l.streamToSeal(p, plane.KeptLane, reports, victims)
		l.forge(sealOf(p.Period, reports), victims...)
	}
}

func sealOf(shelf wire.Period, reports []evidence.Report) wire.Message {
	names := lo.Map(reports, func(r evidence.Report, _ int) plane.Name { return plane.NameOf(r) })
	return wire.Message{Kind: wire.Seal, Period: shelf, Body: plane.Names{Names: names}.Pack()}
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
// One that sends garbage names reports with any marks, on any shelf. One that frames plants again, with the loot that has come since.
func (l *Liar) pesterStreams(p *plot, to roster.ID) {
	if len(l.plan.frames) > 0 && l.oneIn(2*pestered) {
		l.plant(p, oneOf(l, l.plan.frames...))
	}
	if l.Does(trace.Slow) && !l.withholdsCredit() {
		ack := plane.AckBody{Nonce: l.random.Uint64(), Call: 1, Credit: [plane.Lanes]uint64{math.MaxInt32, math.MaxInt32, math.MaxInt32}}
		l.forge(p.message(wire.Hello, plane.HelloBody{Nonce: ack.Nonce}.Pack()), to)
		l.forge(p.message(wire.Ack, ack.Pack()), to)
	}
	if l.Does(trace.Garbage) && l.deceives(to) {
		shelf := p.Rules.Period(oneOf(l, 0, l.random.Uint64N(p.Epoch), p.Epoch, p.Epoch+1, math.MaxUint64))
		row := plane.Row{Marks: plane.Marks(l.random.Uint32()), Name: plane.Name(l.junk(len(plane.Name{})))}
		l.tap(to).Forge(shelf, plane.Lane(l.random.IntN(int(plane.Lanes))), row)
	}
}
