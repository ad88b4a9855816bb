package plane_test

import (
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// handingOver returns twelve committees of four, all of them neighbours, just after a version has begun. They have many seconds of rows to deal.
func handingOver(t *testing.T) (w *world, oldestFirst []evidence.Report) {
	t.Parallel()
	const peers, seconds, perSecond = 48, 8, 1200
	w = newWorld(t, peers, 1, func(s *roster.Sizes) {
		shape(4, 1)(s)
		s.Links, s.PlannedMail = peers, 2*perSecond/peers
	})
	for range seconds {
		for i := range perSecond {
			oldestFirst = append(oldestFirst, w.deliver(w.item(), roster.ID(i%peers)))
		}
		w.run(time.Second)
	}
	w.run(5 * time.Second)
	w.reseed()
	return w, oldestFirst
}

func (w *world) handedOver(reports []evidence.Report) int {
	return lo.CountBy(reports, func(r evidence.Report) bool { return len(w.lacking(r)) == 0 })
}

func TestAHandOverIsPacedButNoItemThatGrowsWaitsForIt(t *testing.T) {
	w, reports := handingOver(t)
	growing := reports[:20]
	for _, r := range growing {
		w.deliver(r.Item, r.Holder+1)
	}
	w.run(3 * time.Second)
	if moved := w.handedOver(reports); moved > len(reports)/3 {
		t.Errorf("%d of %d reports were moved in 3 s", moved, len(reports))
	}
	if met := w.handedOver(growing); met < len(growing)*3/4 { // A committee of four may have no former keeper on its paths.
		t.Errorf("only %d of %d old reports have met their new ones", met, len(growing))
	}
	w.run(2 * min(w.Genesis.Epoch, 20*time.Second))
	if moved := w.handedOver(reports); moved < len(reports) {
		t.Errorf("only %d of %d reports were moved in the end", moved, len(reports))
	}
}

// A member that took a Level for the whole hand-over would vouch for reports that are yet to be dealt.
func TestTalliesAreWholeAndCurrentThroughAHandOver(t *testing.T) {
	w, reports := handingOver(t)
	for i, end := 0, w.elapsed+30*time.Second; w.elapsed < end; i++ {
		w.run(time.Second)
		w.wantWhole(roster.ID(i), reports[i])
	}
}

// One committee inherits, while the others hear only their streams. After some losses they cannot do without its word on the last version.
func TestACommitteeThatHasInheritedWaitsForSlowerOnes(t *testing.T) {
	t.Parallel()
	const peers = 36
	w := newWorld(t, peers, 1, func(s *roster.Sizes) {
		shape(12, 1)(s)
		s.Links = peers
	})
	mail := lo.Times(peers, func(i int) evidence.Report { return w.deliver(w.item(), roster.ID(i)) })
	w.run(20 * time.Second)
	w.reseed()
	w.tamper = func(from, to roster.ID, m wire.Message) []wire.Message {
		here, there := w.Layout.PlaceOf(from), w.Layout.PlaceOf(to)
		visits := m.Kind == wire.Hello && here.Committee != there.Committee && here.Seat != there.Seat
		return lo.Ternary(visits && here.Committee != 0, nil, []wire.Message{m})
	}
	w.wipe(slices.Concat(w.Layout.Members(1)[:4], w.Layout.Members(2)[:4])...)
	w.run(15 * w.Genesis.Epoch)
	w.tamper = nil
	w.run(30 * time.Second)
	for _, r := range mail[:9] {
		w.wantWhole(1, r)
	}
}
