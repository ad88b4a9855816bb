package plane_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

var (
	seeds     = flag.Int("seeds", 8, "how many storms to play")
	firstSeed = flag.Int("from", 1, "the first storm's seed")
)

// A storm is random faults and mail, and then calm. It checks invariants I2, I4 and I5.
type storm struct {
	*world
	mail      []*mail
	backups   map[roster.ID]*rulestest.Log
	questions []question
	// asked counts the tallies, stale those that were, and sought the saved reports that the rest had to have.
	asked, stale, sought int
}

type mail struct {
	evidence.Report
	saved bool
	// orphaned says that its holder has lost its disk since.
	orphaned bool
}

type question struct {
	asker *plane.Plane
	id    roster.ID
	nonce uint64
	owed  []roster.ID
}

func TestInvariantsHoldThroughStorms(t *testing.T) {
	shapes := []struct{ peers, size, hops int }{{7, 7, 1}, {15, 5, 1}, {45, 5, 2}, {42, 7, 1}}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			form := shapes[seed%len(shapes)]
			s := &storm{world: newWorld(t, form.peers, uint64(seed), shape(form.size, form.hops)), backups: map[roster.ID]*rulestest.Log{}}
			for round := range 60 {
				s.strike(seed/len(shapes)%2 == 0 && round > 20)
				for range 4 {
					s.mailAndAsk()
					s.run(time.Second)
				}
			}
			s.calm()
			t.Logf("%d reports; %d of %d tallies were stale; %d saved reports were sought in the rest", len(s.mail), s.stale, s.asked, s.sought)
			if s.sought == 0 {
				t.Error("no tally was judged")
			}
		})
	}
}

func (s *storm) pick() roster.ID { return roster.ID(s.random.IntN(len(s.nodes))) }

func (s *storm) orphan(ids ...roster.ID) {
	for _, m := range s.mail {
		m.orphaned = m.orphaned || slices.Contains(ids, m.Holder)
	}
}

func (s *storm) startAll() {
	for _, n := range s.nodes {
		if n.Plane == nil {
			s.start(n.id, plane.Intact)
		}
	}
}

// strike makes one fault, or ends some. Only a harsh storm wipes whole committees, since tallies are then stale for good.
func (s *storm) strike(harsh bool) {
	id := s.pick()
	switch dice := s.random.IntN(20); {
	case dice < 3:
		s.kill(id)
	case dice < 7:
		s.startAll()
	case dice < 8:
		s.start(id, plane.Rebooted)
	case dice < 9:
		s.orphan(id)
		s.wipe(id)
	case dice < 10:
		s.backups[id] = s.nodes[id].log.Snapshot()
	case dice < 11:
		for _, n := range s.nodes {
			if backup := s.backups[n.id]; backup != nil {
				s.kill(n.id)
				s.orphan(n.id)
				n.log, s.backups[n.id] = backup, nil
				s.start(n.id, plane.Restored)
				break
			}
		}
	case dice < 12:
		for _, n := range s.nodes {
			s.side[n.id] = s.random.IntN(3) / 2
		}
	case dice < 16:
		clear(s.side)
		s.tamper = nil
	case dice < 17:
		s.tamper = func(_, _ roster.ID, m wire.Message) []wire.Message {
			return slices.Repeat([]wire.Message{m}, min(1, s.random.IntN(20)))
		}
	case dice < 18 && len(s.versions) < 4:
		s.reseed()
	case dice < 19 && harsh && s.random.IntN(2) == 0:
		members := s.Layout.Members(s.Layout.PlaceOf(id).Committee)
		s.orphan(members...)
		s.wipe(members...)
	}
}

func (s *storm) mailAndAsk() {
	item := s.item()
	if len(s.mail) > 0 && s.random.IntN(2) == 0 {
		item = s.mail[s.random.IntN(len(s.mail))].Item
	}
	for range 2 {
		// Some mail has waited at its relay.
		age := min(s.elapsed, time.Duration(s.random.IntN(4)/3*s.random.IntN(300))*time.Second)
		if id := s.pick(); s.nodes[id].Plane != nil {
			s.mail = append(s.mail, &mail{Report: s.observe(item, id, s.wall().Add(-age))})
		}
	}
	for _, m := range s.mail {
		m.saved = m.saved || s.saved(m.Report)
	}
	s.judge()
	if n := s.nodes[s.pick()]; n.Plane != nil && len(s.mail) > 0 {
		s.ask(n, s.mail[s.random.IntN(len(s.mail))].Item)
	}
}

func (s *storm) ask(n *node, item evidence.Item) {
	q := question{asker: n.Plane, id: n.id}
	q.nonce, _ = n.Inquire(n.moment(), item, s.epoch())
	for _, m := range s.mail {
		if m.Item == item && m.saved {
			q.owed = append(q.owed, m.Holder)
		}
	}
	s.questions = append(s.questions, q)
}

func (s *storm) judge() {
	s.questions = slices.DeleteFunc(s.questions, func(q question) bool {
		n := s.nodes[q.id]
		tally, done := n.tallies[q.nonce]
		if n.Plane != q.asker || !done {
			return n.Plane != q.asker
		}
		s.asked++
		for i, r := range tally.Reports {
			if i > 0 && r.Holder == tally.Reports[i-1].Holder || !slices.ContainsFunc(s.mail, func(m *mail) bool { return m.Equal(r) }) {
				s.Errorf("I4: at %v a tally has peer %d twice, or falsely", s.elapsed, r.Holder)
			}
		}
		if !tally.Majority {
			s.stale++
			return true
		}
		for _, holder := range q.owed {
			if s.sought++; !has(tally, holder) {
				s.Errorf("I5: at %v a tally that is not stale lacks peer %d's saved report of item %d", s.elapsed, holder, rulestest.Number(tally.Item))
			}
		}
		return true
	})
}

// calm ends all faults. Every report whose holder still has its disk must then be saved, and at every member of its home.
func (s *storm) calm() {
	clear(s.side)
	s.tamper = nil
	s.startAll()
	s.run(2 * time.Minute)
	s.judge()
	for _, m := range s.mail {
		kept := slices.ContainsFunc(s.nodes, func(n *node) bool { return s.keeps(n.id, m.Report) })
		if lacking := s.lacking(m.Report); len(lacking) > 0 && (kept || !m.orphaned) {
			s.Errorf("I2: members %v lack peer %d's report of item %d", lacking, m.Holder, rulestest.Number(m.Item))
		}
		if !m.orphaned && !s.saved(m.Report) {
			s.Errorf("peer %d's report of item %d is not saved", m.Holder, rulestest.Number(m.Item))
		}
	}
	for _, n := range s.nodes {
		if status := n.Status(); !status.CaughtUp || status.Unsaved > 0 {
			s.Errorf("after the storm peer %d says %+v", n.id, status)
		}
	}
}
