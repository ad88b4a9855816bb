package sim

// This file has the stand-ins' streams. They serve and follow the peers that run. Among themselves they only pass rows along paths.

import (
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// standInAllowance is how many of one holder's rows of a shelf a stand-in serves a peer before the rest are slow. No node's is lower.
const standInAllowance = 16

// arrears is what one stand-in has for one peer that runs. It outlasts their link.
type arrears struct{ shelves []*owedShelf }

type owedShelf struct {
	epoch uint64
	rows  [plane.Lanes][]plane.Row
	used  map[roster.ID]int
}

func (o *arrears) add(epoch uint64, row plane.Row) {
	i := slices.IndexFunc(o.shelves, func(s *owedShelf) bool { return s.epoch == epoch })
	if i < 0 {
		i, o.shelves = len(o.shelves), append(o.shelves, &owedShelf{epoch: epoch, used: map[roster.ID]int{}})
	}
	s, lane := o.shelves[i], plane.FirstLane
	s.used[row.Report.Holder]++
	if s.used[row.Report.Holder] > standInAllowance {
		lane = plane.SlowLane
	}
	s.rows[lane] = append(s.rows[lane], row)
}

// sessions is a stand-in's two on one link.
type sessions struct {
	onPath bool
	slotAt time.Duration

	// As a server. served has how far each shelf has been.
	heard            plane.AckBody
	number, answered uint64
	sent             [plane.Lanes]uint64
	served           map[uint64]plane.Cursors

	// As a follower. It has dealt with a page as soon as that has come.
	ack plane.AckBody
}

func (r *standIns) beginStreams(e *standInEnd) {
	near, far := r.rules.Layout.PlaceOf(e.near.id), r.rules.Layout.PlaceOf(e.far.id)
	e.onPath = slices.Contains(r.rules.Layout.Adjacent(near.Committee), far.Committee)
	e.slotAt = r.now + r.untilSlot(0, e.near, e.far)
	if e.onPath {
		r.greet(e)
	}
}

// untilSlot returns how long a row waits for a link's slot, if it comes after some time. It follows Plane.turn.
func (r *standIns) untilSlot(after time.Duration, from, to *node) time.Duration {
	const beat = params.Heartbeat - 2*params.Tick
	near, far := r.rules.Layout.PlaceOf(from.id), r.rules.Layout.PlaceOf(to.id)
	phase := time.Duration(float64(far.Seat+1) * math.Phi * float64(beat))
	if near.Committee != far.Committee {
		phase += time.Duration(1+r.rules.Layout.Stage(near.Committee, far.Committee)) * (r.roundTrip() + params.Tick/2)
	}
	return beat - (time.Duration(r.wall().Add(after+from.clockError).UnixNano())-phase)%beat
}

func (r *standIns) greet(e *standInEnd) {
	e.ack = plane.AckBody{Nonce: e.ack.Nonce + 1, Credit: [plane.Lanes]uint64{plane.Credit, plane.Credit, plane.Credit}}
	r.stream(e, wire.Hello, 0, plane.HelloBody{Nonce: e.ack.Nonce}.Pack())
	r.stream(e, wire.Ack, 0, e.ack.Pack())
}

func (r *standIns) stream(e *standInEnd, kind wire.Kind, epoch uint64, body []byte) {
	e.links.SendInOrder(e.far.id, wire.Message{Kind: kind, Period: r.rules.Period(epoch), Body: body})
}

// tendStreams serves and acknowledges once in a heartbeat, as a busy node does. A call for a Level is answered at once.
func (r *standIns) tendStreams(e *standInEnd) {
	inSlot, called := r.now >= e.slotAt, e.heard.Call > e.answered
	if !e.onPath || e.near.dark || !inSlot && !called {
		return
	}
	if inSlot {
		e.slotAt = r.now + params.Tick + r.untilSlot(params.Tick, e.near, e.far)
		r.stream(e, wire.Ack, 0, e.ack.Pack())
	}
	if e.served == nil {
		return
	}
	level := r.serve(e, plane.FirstLane)
	r.serve(e, plane.SlowLane)
	if level && called {
		e.number, e.answered = e.number+1, e.heard.Call
		r.stream(e, wire.Level, 0, plane.LevelBody{Nonce: e.heard.Nonce, Number: e.number, Call: e.answered, Statement: r.statement()}.Pack())
	}
}

// statement is every stand-in's. None has lost anything.
func (r *standIns) statement() plane.Statement {
	return plane.Statement{Eras: []plane.Era{{Version: r.rules.Roster.Version}}}
}

// serve says whether the follower has been sent all of a lane.
func (r *standIns) serve(e *standInEnd, lane plane.Lane) bool {
	for _, s := range slices.Backward(r.owedTo(e.near.id, e.far.id).shelves) {
		for at := e.served[s.epoch]; at[lane].Rows < len(s.rows[lane]); e.served[s.epoch] = at {
			if room, _ := e.links.Room(e.far.id); e.sent[lane] >= e.heard.Credit[lane] || room <= 0 {
				return false
			}
			rows := s.rows[lane][at[lane].Rows:]
			rows = rows[:min(len(rows), plane.PageRows)]
			at[lane].Rows += len(rows)
			e.number++
			page := plane.PageBody{Nonce: e.heard.Nonce, Number: e.number, Lane: lane, To: at[lane], Rows: rows}
			e.sent[lane] += uint64(page.Size())
			r.stream(e, wire.Page, s.epoch, page.Pack())
		}
	}
	return true
}

func (r *standIns) owedTo(server, follower roster.ID) *arrears {
	pair := [2]roster.ID{server, follower}
	if r.arrears[pair] == nil {
		r.arrears[pair] = new(arrears)
	}
	return r.arrears[pair]
}

// takeFromStream ignores what is malformed. Stand-ins serve every report whole, so nobody need want one.
func (r *standIns) takeFromStream(e *standInEnd, m wire.Message) {
	switch m.Kind {
	case wire.Hello:
		hello, _ := plane.ReadHello(m.Body)
		e.heard, e.number, e.answered = plane.AckBody{Nonce: hello.Nonce}, 0, 0
		e.sent, e.served = [plane.Lanes]uint64{}, map[uint64]plane.Cursors{}
		for _, s := range hello.Shelves {
			e.served[s.Epoch] = s.Cursors
		}
	case wire.Ack:
		if ack, err := plane.ReadAck(m.Body); err == nil && ack.Nonce == e.heard.Nonce {
			e.heard = ack
		}
	case wire.Level:
		if level, err := plane.ReadLevel(m.Body); err == nil && level.Nonce == e.ack.Nonce && level.Number == 0 {
			r.greet(e)
		}
	case wire.Page:
		if page, err := plane.ReadPage(slices.Clone(m.Body)); err == nil && page.Nonce == e.ack.Nonce {
			r.takePage(e, m.Epoch, page)
		}
	}
}

// takePage passes true rows on. It wants what is only named, since serving that costs the peer, but passes on only the audited ones.
// What the second lane names has nearly always come another way.
func (r *standIns) takePage(e *standInEnd, epoch uint64, page plane.PageBody) {
	e.ack.Number = page.Number
	e.ack.Credit[page.Lane] += uint64(page.Size())
	near, far := r.rules.Layout.PlaceOf(e.near.id), r.rules.Layout.PlaceOf(e.far.id)
	var wanted plane.Names
	for _, row := range page.Rows {
		if audited, is := r.audited[row.Name]; !row.HasBody() && (is || page.Lane != plane.KeptLane) {
			wanted.Names, row.Report = append(wanted.Names, row.Name), audited
		}
		if row.HasBody() && r.rules.Truths([]evidence.Report{row.Report})[0] {
			// A committee that is a seat short has another member serve its last path.
			r.pass(r.bind(row.Report), row.Marks, near.Committee, max(near.Seat, far.Seat), 0)
		}
	}
	if len(wanted.Names) > 0 {
		r.stream(e, wire.Want, epoch, wanted.Pack())
	}
}

// bound is a report with the committees of its item's choices.
type bound struct {
	evidence.Report
	choices []int
}

func (r *standIns) bind(report evidence.Report) *bound {
	b, assigned := &bound{Report: report}, r.rules.Assign(report.Item)
	for choice := range min(plane.Choices, assigned.Choices()) {
		b.choices = append(b.choices, assigned.Committee(choice))
	}
	return b
}

// spreadRow sends a row from a committee of stand-ins, on every path.
func (r *standIns) spreadRow(b *bound, marks plane.Marks, committee int) {
	layout := r.rules.Layout
	holder := r.nodes[layout.At(committee, int(b.Holder)%layout.Paths())] // Any member will do.
	for path := range layout.Paths() {
		r.pass(b, marks, committee, path, r.rowHop(0, holder, r.nodes[layout.At(committee, path)]))
	}
}

// rowHop adds a hop to a row's delay.
func (r *standIns) rowHop(delay time.Duration, from, to *node) time.Duration {
	return delay + r.untilSlot(delay, from, to) + r.between(0, params.Tick) + r.hop(from, to, false)
}

// pass takes a row from the stand-in in some committee and seat, to the next peers that run or else to its ends.
func (r *standIns) pass(b *bound, marks plane.Marks, at, path int, delay time.Duration) {
	layout := r.rules.Layout
	n := r.nodes[layout.At(at, path)]
	if n.dark || n.liar && b.Item.Fingerprint()[0] == buried {
		return
	}
	for choice, to := range b.choices {
		if marks&(plane.ToHome<<choice) == 0 {
			continue
		}
		if to == at {
			r.keep(b, at, delay)
			continue
		}
		step, together := layout.Toward(at, to), plane.Marks(0)
		for other, to := range b.choices {
			if to != at && layout.Toward(at, to) == step {
				together |= marks & (plane.ToHome << other)
			}
		}
		marks &^= together
		if next := r.nodes[layout.At(step, path)]; next.standIn {
			r.pass(b, together, step, path, r.rowHop(delay, n, next))
		} else {
			r.after(delay, func() {
				r.owedTo(n.id, next.id).add(r.rules.EpochOf(b.Report), plane.Row{Marks: together, Report: b.Report})
			})
		}
	}
}
