// Package splice lets a liar tamper with the stream that its honest core serves on one link.
//
// A follower takes a page only if it has the session's nonce and the next number, and is within its lane's credit.
// A Splice keeps track of those, so that pages can be forged, thinned out or left out, and the session goes on.
// Until it is first used for that, it changes nothing.
package splice

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxWaiting bounds each queue of pages, and maxServed the forged rows that can be asked for. More are lost.
const (
	maxWaiting = 1 << 14
	maxServed  = 1 << 17
)

// Splice is one link's. The zero value is ready.
type Splice struct {
	// Edit, if set, may change a row of the core's pages, and says whether it stays.
	Edit func(*plane.Row) bool
	// SparesNames says that Edit leaves a row alone unless it has a body. The kept lane's pages then need no unpacking.
	SparesNames bool
	// Wary has it call no forged row verified, even if it is asked to.
	Wary bool

	tampered      bool
	nonce, number uint64
	// called is the follower's latest call for a Level, and answered the last that Level has answered.
	called, answered uint64
	// sent and credit are as the follower counts them. The core counts the withheld rows too.
	sent, credit, withheld [plane.Lanes]uint64

	own     []wire.Message // the core's pages and Levels
	forged  [plane.Lanes][]forgedPage
	served  map[plane.Name]evidence.Report
	replies []wire.Message
}

type forgedPage struct {
	wire.Period
	rows   []plane.Row
	poured bool
}

// Forge queues rows of one shelf. A row with only a name is never served, and never withdrawn.
func (s *Splice) Forge(shelf wire.Period, lane plane.Lane, rows ...plane.Row) {
	s.queue(lane, forgedPage{Period: shelf, rows: slices.Clone(rows)})
	s.Serve(rows...)
}

// Pour is Forge for a flood, most of which never gets credit. It keeps the rows, which other links may share, and serves them only once they have left.
func (s *Splice) Pour(shelf wire.Period, lane plane.Lane, rows []plane.Row) {
	s.queue(lane, forgedPage{Period: shelf, rows: rows, poured: true})
}

func (s *Splice) queue(lane plane.Lane, all forgedPage) {
	s.tampered = true
	for some := range slices.Chunk(all.rows, plane.PageRows) {
		if len(s.forged[lane]) < maxWaiting {
			s.forged[lane] = append(s.forged[lane], forgedPage{all.Period, some, all.poured})
		}
	}
}

// Serve has Wants for some rows answered behind the core's back.
func (s *Splice) Serve(rows ...plane.Row) {
	s.tampered = true
	if s.served == nil || len(s.served) > maxServed {
		s.served = map[plane.Name]evidence.Report{}
	}
	for _, r := range rows {
		if r.Name == (plane.Name{}) && r.HasBody() {
			r.Name = plane.NameOf(r.Report)
		}
		s.served[r.Name] = r.Report
	}
}

// Waiting returns how many forged pages the follower has yet to give credit for.
func (s *Splice) Waiting() (pages int) {
	for _, lane := range s.forged {
		pages += len(lane)
	}
	return pages
}

// Level answers the follower's call, if it has made one, for a core that is kept from speaking.
func (s *Splice) Level(statement plane.Statement) (_ plane.LevelBody, due bool) {
	if s.called <= s.answered {
		return plane.LevelBody{}, false
	}
	s.answered = s.called
	s.number++
	return plane.LevelBody{Nonce: s.nonce, Number: s.number, Call: s.called, Statement: statement}, true
}

// Hear takes a message from the follower. It may change it, and says whether the core should get it.
func (s *Splice) Hear(m *wire.Message) bool {
	switch {
	case m.Routed:
	case m.Kind == wire.Hello:
		if hello, err := plane.ReadHello(m.Body); err == nil {
			s.nonce, s.number, s.own = hello.Nonce, 0, nil
			s.called, s.answered = 0, 0
			s.sent, s.credit, s.withheld = [plane.Lanes]uint64{}, [plane.Lanes]uint64{}, [plane.Lanes]uint64{}
		}
	case m.Kind == wire.Ack:
		s.hearAck(m)
	case m.Kind == wire.Want && s.tampered:
		return s.hearWant(m)
	}
	return true
}

func (s *Splice) hearAck(m *wire.Message) {
	ack, err := plane.ReadAck(m.Body)
	if err != nil || ack.Nonce != s.nonce {
		return
	}
	s.credit, s.called = ack.Credit, ack.Call
	if s.tampered {
		for lane, rows := range s.withheld {
			ack.Credit[lane] += rows
		}
		m.Body = ack.Pack()
	}
}

func (s *Splice) hearWant(m *wire.Message) bool {
	want, err := plane.ReadNames(m.Body)
	if err != nil {
		return true
	}
	reply := plane.BodiesBody{Verified: want.Flag && !s.Wary}
	want.Names = slices.DeleteFunc(want.Names, func(name plane.Name) bool {
		report, forged := s.served[name]
		if row := (plane.Row{Report: report}); row.HasBody() {
			reply.Rows = append(reply.Rows, row)
		}
		return forged
	})
	if len(reply.Rows) > 0 {
		s.replies = append(s.replies, wire.Message{Kind: wire.Bodies, Period: m.Period, Body: reply.Pack()})
	}
	m.Body = want.Pack()
	return len(want.Names) > 0
}

// Say takes a message from the core, and says whether it goes on as it is. If not, Flush sees to it.
func (s *Splice) Say(m wire.Message) bool {
	if m.Routed || m.Kind != wire.Page && m.Kind != wire.Level {
		return true
	}
	if s.tampered = s.tampered || s.Edit != nil; !s.tampered {
		s.renumber(&m)
		return true
	}
	if len(s.own) < maxWaiting {
		m.Body = slices.Clone(m.Body)
		s.own = append(s.own, m)
	}
	return false
}

// Flush returns all that the follower has given credit for. The core's pages come before the forged ones.
func (s *Splice) Flush() []wire.Message {
	out := s.replies
	s.replies = nil
	for len(s.own) > 0 && s.renumber(&s.own[0]) {
		out, s.own = append(out, s.own[0]), s.own[1:]
	}
	for lane := range plane.Lanes {
		for ; len(s.forged[lane]) > 0 && s.sent[lane] < s.credit[lane]; s.forged[lane] = s.forged[lane][1:] {
			next := s.forged[lane][0]
			if next.poured {
				s.Serve(next.rows...)
			}
			out = append(out, wire.Message{Kind: wire.Page, Period: next.Period, Body: s.pack(plane.PageBody{Lane: lane, Rows: next.rows})})
		}
	}
	return out
}

// renumber makes a page or a Level of the core's the next in the session. It returns false if that must wait for credit.
func (s *Splice) renumber(m *wire.Message) bool {
	if m.Kind == wire.Level {
		if level, err := plane.ReadLevel(m.Body); err == nil && level.Nonce == s.nonce && level.Number > 0 {
			if level.Call > 0 {
				s.number++
			}
			level.Number = s.number
			m.Body = level.Pack()
		}
		return true
	}
	packed, err := plane.ReadPackedPage(m.Body)
	if err != nil || packed.Nonce != s.nonce {
		return true
	}
	if s.sent[packed.Lane] >= s.credit[packed.Lane] {
		return false
	}
	if s.Edit == nil || s.SparesNames && packed.Lane == plane.KeptLane {
		packed.Number = s.count(packed.Lane, packed.Size())
		m.Body = packed.Pack()
		return true
	}
	page, _ := plane.ReadPage(m.Body)
	kept := page.Rows[:0]
	for _, row := range page.Rows {
		if s.Edit(&row) {
			kept = append(kept, row)
		} else {
			s.withheld[page.Lane]++
		}
	}
	page.Rows = kept
	m.Body = s.pack(page)
	return true
}

func (s *Splice) pack(page plane.PageBody) []byte {
	page.Nonce, page.Number = s.nonce, s.count(page.Lane, page.Size())
	return page.Pack()
}

// count takes a page's credit, and returns its number.
func (s *Splice) count(lane plane.Lane, size int) uint64 {
	s.number++
	s.sent[lane] += uint64(size)
	return s.number
}
