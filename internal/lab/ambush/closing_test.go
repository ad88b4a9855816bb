package ambush

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// giveVersion hands some peers a roster version.
func (w *world) giveVersion(next *rulestest.Network, ids ...roster.ID) {
	for _, id := range ids {
		rulestest.Must(0, w.peers[id].AddRoster(next.Roster))
	}
	w.tick()
}

func (w *world) runIntoEpoch(epoch uint64) {
	w.within(time.Hour, func() bool { return w.epoch() >= epoch })
}

// awaitDenials waits until some peers all deny an item that nobody has.
func (w *world) awaitDenials(limit time.Duration, ids ...roster.ID) {
	w.Helper()
	rare := w.item(evidence.Stamp)
	if !w.within(limit, func() bool { return w.verdicts(rare, ids...)["not_popular"] == len(ids) }) {
		w.Errorf("after %v, in epoch %d, the peers say %v of an item that nobody has", limit, w.epoch(), w.verdicts(rare, ids...))
	}
}

// Juries work through some roster changes, and no head is made, as under a release that has none.
func TestVersionsAreClosedLongAfterTheyEnded(t *testing.T) {
	for _, changes := range [][]uint64{{3}, {3, 11, 19}} {
		t.Run(fmt.Sprint("changes in epochs ", changes), func(t *testing.T) {
			w := newTown(t, 5, 20*time.Second)
			all, next := w.Roster.IDs(), w.Network
			w.Drop(scene.If(func(_, _ roster.ID, m wire.Message) bool {
				return m.Kind == wire.Head && m.Version < next.Roster.Version
			}))
			for _, from := range changes {
				w.runIntoEpoch(from - 1)
				w.run(w.Genesis.Epoch - time.Second)
				next = next.Next(from)
				w.giveVersion(next, all...)
			}
			w.runIntoEpoch(next.Roster.FromEpoch + 7)
			w.LiftAll()
			w.restart(all...)
			w.awaitDenials(20*time.Second, all...)
		})
	}
}

func TestAnOutageOverARosterChangeCostsSeconds(t *testing.T) {
	for late := uint64(rules.Handover - 1); late <= rules.Handover+rules.Retain; late++ {
		t.Run(fmt.Sprint("back ", late, " epochs after it"), func(t *testing.T) {
			const change = 3
			w := newTown(t, 5, 20*time.Second)
			all := w.Roster.IDs()
			w.giveVersion(w.Next(change), all...)
			w.kill(all...)
			w.runIntoEpoch(change + late)
			w.restart(all...)
			w.awaitDenials(10*time.Second, all...)
		})
	}
}

// Half go for good. The authorities reseed, which nobody can close, and drop them later.
func TestTheRestDenySoonAfterAnExodusAndAReseed(t *testing.T) {
	for name, tc := range map[string]struct {
		reseeds []uint64
		drop    uint64
	}{"one reseed": {[]uint64{5}, 11}, "two": {[]uint64{5, 8}, 14}, "one long before": {[]uint64{5}, 25}} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 6, 20*time.Second)
			rest, gone, next := w.Roster.IDs()[:3], w.Roster.IDs()[3:], w.Network
			w.kill(gone...)
			for _, from := range tc.reseeds {
				w.runIntoEpoch(from - roster.Notice)
				next = next.Next(from)
				w.giveVersion(next, rest...)
			}
			w.runIntoEpoch(tc.drop - roster.Notice)
			w.giveVersion(next.Next(tc.drop, func(d *roster.Draft) {
				d.WritesOff = true
				for _, id := range gone {
					rulestest.Must(0, d.Leave(id))
				}
			}), rest...)
			w.runIntoEpoch(tc.drop)
			w.awaitDenials(w.Genesis.Epoch, rest...)
		})
	}
}

// Machines are slow and clocks up to 2 s wrong, so a closing head and the next firm one together take longer than a head lasts.
func TestARosterChangeMakesNoWaveOfStale(t *testing.T) {
	for _, every := range []time.Duration{0, 300 * time.Millisecond} {
		t.Run(fmt.Sprint("ticks of ", every), func(t *testing.T) {
			w := newTown(t, 36, 20*time.Second, func(s *roster.Sizes) { s.Links = 24 })
			all, next, rare := w.Roster.IDs(), w.Network, w.item(evidence.Stamp)
			for id, p := range w.peers {
				p.ahead, p.tickEvery = time.Duration(id*7%36)*time.Second/9-2*time.Second, every
			}
			for from := uint64(3); from < 8; from++ {
				next = next.Next(from)
				w.giveVersion(next, all...)
			}
			w.run(30 * time.Second)
			var stale time.Duration
			w.during(5*w.Genesis.Epoch, func() { stale += step * time.Duration(w.verdicts(rare, all...)["stale"]) })
			if stale > 0 {
				t.Errorf("over five changes, the peers were stale for %v in all", stale)
			}
		})
	}
}
