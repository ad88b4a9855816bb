package ambush

// There is no window here, so the members have forgotten the other reports of an item by the time that its last one comes.

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func TestAVeryLateReportMeetsSpareOnes(t *testing.T) {
	const epoch, late, asker = 10 * time.Second, 0, 6
	others := span(1, 7)
	for name, tc := range map[string]struct {
		scheme evidence.Scheme
		drawn  bool
		// The late holder's copy comes so long after the others', or before.
		after     time.Duration
		meanwhile func(*world)
	}{
		"of the next epoch":   {scheme: evidence.Stamp, after: -epoch},
		"of the epoch before": {scheme: evidence.Claim, after: epoch},
		"that were drawn":     {scheme: evidence.Claim, drawn: true},
		"after restarts":      {scheme: evidence.Stamp, meanwhile: func(w *world) { w.restart(others...) }},
		"after their files have moved on": {scheme: evidence.Claim, meanwhile: func(w *world) {
			w.run(70 * epoch)
			w.restart(others...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			peers, sizes := 7, func(*roster.Sizes) {}
			if tc.drawn {
				peers, sizes = 34, func(s *roster.Sizes) { s.Sample = 30 }
			}
			w := newTown(t, peers, epoch, sizes)
			item := w.item(tc.scheme)
			w.setApart(late)
			first, second := []roster.ID{1, 2, 3}, []roster.ID{late}
			if tc.after < 0 {
				first, second = second, first
			}
			w.deliver(item, first...)
			w.run(tc.after.Abs())
			w.deliver(item, second...)
			if w.report(item, late).Drawn() != tc.drawn {
				t.Fatal("setting up: its report is of the other kind")
			}
			w.run(8 * epoch)
			if tc.meanwhile != nil {
				tc.meanwhile(w)
			}
			if w.within(5*epoch, func() bool { return w.certified(item, asker) }) {
				t.Fatal("it was listed without its fourth report")
			}
			w.setApart()
			w.await("the listing", 2*epoch, func() bool { return w.flagged(item, w.Roster.IDs()...) })
			if count := w.shownCount(item); count != 4 {
				t.Errorf("its count is %d", count)
			}
			w.run(5 * epoch)
			if w.within(8*epoch, func() bool { return w.count(item) > 0 }) {
				t.Error("it is listed again")
			}
		})
	}
}

func TestALateReportCountsWithNoSpareOneOfAnotherTime(t *testing.T) {
	w := newTown(t, 7, 10*time.Second)
	item := w.item(evidence.Stamp)
	w.setApart(0)
	w.deliver(item, 1, 2, 3)
	w.run(2 * w.Genesis.Epoch)
	w.deliver(item, 0)
	w.run(10 * w.Genesis.Epoch)
	w.setApart()
	if w.within(8*w.Genesis.Epoch, func() bool { return w.count(item) > 0 }) {
		t.Error("copies that came two epochs apart are listed")
	}
}
