package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Only one relay has mail, so most links that bring any work are the liars'. They send shares, which are nobody's own reports.
func TestLiarsWhoAreMostOfTheBusyLinksDoNotSetThePace(t *testing.T) {
	t.Parallel()
	a := newArena(t, 12, time.Minute)
	relay, mail := a.honest[0], 0
	flood := func() {
		for _, liar := range a.liars {
			claims := make([]evidence.Report, rules.MaxBatchReports)
			for range 2 {
				for i := range claims {
					claims[i] = a.claim(a.item(evidence.Claim), liar)
				}
				a.say(liar, carrying(scene.Shares, a.Period(a.epoch()), claims...), a.honest...)
			}
			for range 40 {
				a.say(liar, carrying(scene.Shares, a.Period(a.epoch()), claims...), a.honest...)
			}
		}
		for range mail {
			a.deliver(a.item(evidence.Stamp), relay)
		}
	}
	a.during(10*time.Second, flood)
	mail = 20
	a.during(20*time.Second, flood)
	if s := a.status(relay); s.HeldBack > 0 {
		t.Errorf("a relay with 200 fingerprints a second has a pace of %.0f, and holds %d back", s.Pace, s.HeldBack)
	}
}

// One time in five, eight liars of 24 have half of a committee. They echo late, and say that they can afford little.
func TestLiarsWhoAreMostOfARelaysMatesDoNotSetItsPace(t *testing.T) {
	w := newTown(t, 24, time.Minute)
	own := w.Layout.Members(0)
	liars, relay := append(w.Layout.Members(1)[:2:2], own[:6]...), own[6]
	w.wantAThirdAtMost(liars)
	w.Delay(2*time.Second, scene.From(liars...))
	w.run(20 * time.Second)
	w.during(20*time.Second, func() {
		for range 20 {
			w.deliver(w.item(evidence.Stamp), relay)
		}
	})
	if s := w.status(relay); s.HeldBack > 0 {
		t.Errorf("a relay with 200 fingerprints a second has a pace of %.0f, and holds %d back", s.Pace, s.HeldBack)
	}
}

// lateHome returns a town in which liars hold committee 0, and all that they send comes 2 s late. What others send takes the distance.
func lateHome(t *testing.T, distance time.Duration) (w *world, liars []roster.ID) {
	w = emptyTown(t, 24, 10*time.Second)
	w.restart(w.Roster.IDs()...)
	w.awaitTheStart()
	liars = w.Layout.Members(0)[:8]
	w.wantAThirdAtMost(liars)
	w.Delay(2*time.Second, scene.From(liars...))
	if distance > 0 {
		w.Delay(distance, scene.Not(scene.From(liars...)))
	}
	w.run(2 * w.Genesis.Epoch)
	return w, liars
}

func TestLiarsWhoHoldACommitteeDoNotPressItsMembers(t *testing.T) {
	t.Parallel()
	for _, distance := range []time.Duration{0, 50 * time.Millisecond, 150 * time.Millisecond} {
		w, liars := lateHome(t, distance)
		for _, id := range w.others(16, liars) {
			if tempo := w.status(id).Tempo; tempo > params.PressedTempo {
				t.Errorf("idle member %d has a tempo of %.1f, at %v from the others", id, tempo, distance)
			}
		}
	}
}

func TestLiarsWhoEchoLateKeepNoCountOfTheirCommitteeLow(t *testing.T) {
	t.Parallel()
	w, liars := lateHome(t, 0)
	item, holders := w.item(evidence.Stamp, 0), w.others(12, liars)
	w.bury(item, liars)
	for _, held := range []int{4, 6, 12} {
		w.deliver(item, holders[:held]...)
		w.await("the count", 2*w.Genesis.Epoch, func() bool { return 4*w.shownCount(item) >= 3*held })
	}
}
