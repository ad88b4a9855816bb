package plane_test

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Its seal has fetched the report ahead of its holder's flood, so only the home has it.
func TestAWipedHomeTakesNoBystandersWordWhileSlowRowsWait(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 55, 1, shape(5, 1))
	item := w.item(0)
	holder := w.outsider(0, w.Assign(item).Committee(1))
	w.flood(8*time.Second, 6000, holder)
	n, r := w.nodes[holder], w.ReportAt(item, holder, w.wall())
	n.Observe(n.moment(), r, plane.ToKeepers|plane.Slow)
	n.Hasten(item)
	w.await("its receipt", 10*time.Second, func() bool { return w.saved(r) })
	w.wipe(w.Layout.Members(0)...)
	w.await("the home to be refilled", 3*time.Minute, func() bool {
		for _, id := range w.lacking(r) {
			if s := w.nodes[id].Status(); s.CaughtUp && s.LostUntil == 0 {
				t.Fatalf("at %v member %d lacks a saved report, and vouches for the window", w.elapsed, id)
			}
		}
		return len(w.lacking(r)) == 0
	})
	w.run(w.Genesis.Epoch)
	w.wantWhole(holder, r)
}

// One liar says that it has lost and missed nothing, and keeps back the only copy of a report.
func TestOneLiarIsNoBystander(t *testing.T) {
	const liar = 6
	w := village(t, 7)
	r := w.save(w.item(), 0)
	w.run(2 * time.Second)
	w.wipe(w.Roster.IDs()...)
	w.tamper = func(from, _ roster.ID, m wire.Message) []wire.Message {
		if level, err := plane.ReadLevel(m.Body); from == liar && m.Kind == wire.Level && err == nil {
			level.Statement = plane.Statement{Eras: []plane.Era{{Version: 1}}}
			m.Body = level.Pack()
		}
		return []wire.Message{m}
	}
	for range 6 {
		w.run(w.Genesis.Epoch)
		w.wantWholeOrStale(0, r)
	}
}

// wipeAHomeBehindLiars has liars on the paths of some of a home's five members. All lose their disks, and the liars say that they have lost and missed nothing.
func wipeAHomeBehindLiars(t *testing.T, paths int) {
	w := newWorld(t, 10, 1, shape(5, 1))
	r := w.save(w.item(0), w.Layout.At(1, 4))
	w.run(2 * time.Second)
	lies := func(id roster.ID) bool { at := w.Layout.PlaceOf(id); return at.Committee != 0 && at.Seat < paths }
	w.wipe(w.Roster.IDs()...)
	w.tamper = func(from, _ roster.ID, m wire.Message) []wire.Message {
		if level, err := plane.ReadLevel(m.Body); lies(from) && m.Kind == wire.Level && err == nil {
			level.Statement = plane.Statement{Eras: []plane.Era{{Version: 1}}}
			m.Body = level.Pack()
		}
		return []wire.Message{m}
	}
	for range 4 {
		w.run(w.Genesis.Epoch)
		w.wantWholeOrStale(w.Layout.At(0, 0), r)
	}
}

func TestLiarsOnAFewPathsMendNoWipedHome(t *testing.T) {
	t.Parallel()
	wipeAHomeBehindLiars(t, 1)
}

func TestLiarsOnMostPathsMendNoWipedHome(t *testing.T) {
	t.Parallel()
	if !knownbug.Open(t, "K344", `^a tally lacks peer \d+'s saved report, and is not stale`) {
		wipeAHomeBehindLiars(t, 3)
	}
}
