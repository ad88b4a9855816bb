package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// In these scenes four of seven save a report without the rest, and then go back to disks that lack it.

func TestThoseWhoWereAwayLiftNoDoubtOfAMajoritysSnapshots(t *testing.T) {
	four, three := span(0, 4), span(4, 7)
	for name, s := range map[string]struct{ leave, comeBack func(*world) }{
		"they restart": {func(w *world) { w.kill(three...) }, func(w *world) { w.restart(three...) }},
		"they reboot and trust their disks": {func(w *world) { w.kill(three...) }, func(w *world) {
			for _, id := range three {
				w.peers[id].rebooted = true
			}
			w.restart(three...)
			w.runEpochs(1)
			w.trustDisks = true
			w.restart(three...)
			w.trustDisks = false
		}},
		"one of the four is wiped instead": {func(w *world) { w.kill(three...) }, func(w *world) { w.wipe(3); w.restart(three...) }},
		"they are cut off":                 {func(w *world) { w.setApart(three...); w.runEpochs(2) }, func(w *world) { w.setApart() }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 7, 10*time.Second, withAnHour)
			item := w.item(evidence.Claim)
			w.save(item, 1)
			w.runEpochs(6)
			snapshots := w.backUp(four)
			s.leave(w)
			w.save(item, 2)
			w.kill(four...)
			for id, snapshot := range snapshots {
				w.peers[id].log, w.peers[id].rebooted = snapshot, true
			}
			w.restart(four...)
			s.comeBack(w)
			w.wantWholeOrStale(10, item, []roster.ID{1, 2}, 0, 5)
		})
	}
}

func TestThoseWhoHaveYetToBeRemindedOfAFailBackMendNobody(t *testing.T) {
	four, three := span(0, 4), span(4, 7)
	linkOneFirst := func(w *world, lead time.Duration) {
		w.parted = func(a, b roster.ID) bool { return a > 0 && a < 4 && b >= 4 }
		w.relink()
		w.run(lead)
		w.setApart()
	}
	for name, heal := range map[string]func(*world){
		"one is reminded first":      func(w *world) { linkOneFirst(w, 4*time.Second) },
		"one is reminded long first": func(w *world) { linkOneFirst(w, 15*time.Second) },
		"after epochs on their own":  func(w *world) { w.runEpochs(7); linkOneFirst(w, 4*time.Second) },
		"one has been told by its operator": func(w *world) {
			w.peers[0].restored = true
			w.restart(0)
			linkOneFirst(w, 4*time.Second)
		},
		"the rest hear them first": func(w *world) {
			reminders := w.Drop(scene.From(three...), scene.To(four...), scene.If(func(_, _ roster.ID, m wire.Message) bool { return m.Kind == wire.Level }))
			w.setApart()
			w.run(4 * time.Second)
			reminders.Lift()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 7, 10*time.Second, withAnHour)
			item := w.item(evidence.Claim)
			w.save(item, 6)
			first := w.failOver(four...)
			w.setApart(three...)
			w.save(item, 0)
			w.kill(four...)
			for id, log := range first {
				w.peers[id].log = log
			}
			w.restart(four...)
			w.run(3 * time.Second)
			heal(w)
			w.wantWholeOrStale(10, item, []roster.ID{0, 6}, 0, 5)
		})
	}
}
