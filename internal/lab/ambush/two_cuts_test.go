package ambush

import (
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// A cut takes most of a peer's neighbours, and leaves it half of the next version's. It loses those too just before that begins.
func TestAPeerThatIsCutOffUnderTwoVersionsStaysStale(t *testing.T) {
	const victim, epoch = 0, 20 * time.Second
	w := newTown(t, 48, epoch, inSevens, func(s *roster.Sizes) { s.Hops, s.Links = 2, 16 })
	next := w.Next(w.epoch()+roster.Notice, func(d *roster.Draft) { d.Sizes = w.Roster.Sizes })
	w.change(next)
	before, after := w.Layout.Neighbours(victim), next.Layout.Neighbours(victim)
	fresh, both := lo.FilterReject(after, func(id roster.ID, _ int) bool { return !slices.Contains(before, id) })
	near := slices.Concat(fresh, both)[:len(after)/2+1]
	if 2*len(lo.Intersect(near, before)) >= len(before) {
		t.Fatal("the versions' neighbours are too alike")
	}
	w.runInto(next.Roster.FromEpoch, -8*time.Second)
	cutAt := w.elapsed
	w.silence(func(a, b roster.ID) bool {
		stays := (slices.Contains(near, a) || slices.Contains(near, b)) && w.elapsed < cutAt+7*time.Second
		return (a == victim || b == victim) && !stays
	})
	w.run(5 * time.Second)
	w.during(10*time.Second, func() {
		if !w.stale(victim) {
			t.Fatalf("it is not stale, %v after the cut", w.elapsed-cutAt)
		}
	})
}

// What a peer sends to four of its six neighbours is lost, and then to four others. It never has over two links that work.
func TestAPeerStaysStaleAsAOneWayCutMoves(t *testing.T) {
	const victim = 0
	for lasts := 5200 * time.Millisecond; lasts < 7*time.Second; lasts += 300 * time.Millisecond {
		t.Run(lasts.String(), func(t *testing.T) {
			w := newTown(t, 7, 10*time.Second)
			movesAt := w.elapsed + lasts
			w.silence(func(from, to roster.ID) bool {
				return from == victim && (to > 4 || (to > 2) == (w.elapsed < movesAt))
			})
			w.run(5 * time.Second)
			w.during(8*time.Second, func() {
				if !w.stale(victim) {
					t.Fatalf("it is not stale, %v after the cut has moved", w.elapsed-movesAt)
				}
			})
		})
	}
}
