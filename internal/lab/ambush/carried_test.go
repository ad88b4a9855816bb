package ambush

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Two liars each give an honest peer 520 short probes, with that peer as the via and a victim as the end. It carries them, unchecked,
// in one frame. If the victim held over 1,024 short messages against that honest link, it would no longer be level with
// that neighbour. Done on most of a victim's links, that would keep it stale for as long as the liars liked.
// Empty probes do the same. These have a body, so that to drop the empty ones is not enough.
func TestShortMessagesThatOthersCarryMakeNobodyStale(t *testing.T) {
	const epoch = 10 * time.Second
	for _, c := range []struct {
		name                  string
		peers, liars, victims int
	}{
		{"two liars of 34", 34, 2, 6},
		{"a third of 100", 100, 33, 6}, // Four are over 5% of the honest.
	} {
		t.Run(c.name, func(t *testing.T) {
			a := newArena(t, c.peers, epoch)
			a.liars = a.liars[:c.liars]
			a.honest = slices.DeleteFunc(slices.Clone(a.Roster.IDs()), a.lies)
			victims := a.honest[:c.victims]

			type strike struct {
				liar, carrier roster.ID
				frame         []byte
				from          int // the first tick. Links are first struck at different times, so that they do not recover together.
			}
			const turns = 10 // Each link is struck in one tick of so many: twice a second.
			var strikes [turns][]strike
			for turn, victim := range victims {
				carriers := slices.DeleteFunc(a.Layout.Neighbours(victim), a.lies)
				for i, carrier := range carriers {
					liars := slices.DeleteFunc(a.Layout.Neighbours(carrier), func(id roster.ID) bool { return !a.lies(id) })
					for _, liar := range liars[:2] {
						probe := a.check(1).Along(0, liar, victim).Through(carrier)
						frame := bytes.Repeat(probe.AppendTo(nil), params.TickShort/2+8) // 12 kB
						strikes[(turn+i)%turns] = append(strikes[(turn+i)%turns], strike{liar, carrier, frame, 65 * i / len(carriers)})
					}
				}
			}
			turn := 0
			attack := func() {
				for _, s := range strikes[turn%turns] {
					if turn >= s.from {
						a.frame(s.liar, s.carrier, s.frame)
					}
				}
				turn++
			}

			a.within(5*time.Second, func() bool { attack(); return false })
			item := a.item(evidence.Stamp)
			a.deliver(item, a.honest...)
			var flagged, stale time.Duration
			a.within(2*epoch-params.Tick, func() bool {
				attack()
				if a.flagged(item, a.honest...) {
					flagged += params.Tick
				}
				stale += params.Tick * time.Duration(a.countStale(victims...)) / time.Duration(len(victims))
				return false
			})
			if flagged < epoch || stale > 5*time.Second {
				t.Errorf("every honest peer has the item. In two epochs (%v), 95%% called it popular for %v, and the mean victim was stale for %v; now they say %v",
					2*epoch, flagged, stale.Round(params.Tick), a.verdicts(item, a.honest...))
			}
		})
	}
}

// An honest peer carries a liar's short probes, and after them, in the same frame, those of a holder in another seat.
func TestWhatALinkCarriesForLiarsCrowdsOutNobodyElse(t *testing.T) {
	a := newArena(t, 34, 10*time.Second)
	victim, liar := a.honest[0], a.liars[0]
	carrier := slices.DeleteFunc(a.Layout.Neighbours(victim), a.lies)[0]
	_, liarsSeat := a.place(liar)
	holder := a.honest[slices.IndexFunc(a.honest, func(id roster.ID) bool {
		_, seat := a.place(id)
		return seat != liarsSeat && id != victim && id != carrier
	})]
	probeFrom := func(origin roster.ID) []byte {
		return a.check(1).Along(0, origin, victim).Through(carrier).AppendTo(nil)
	}
	a.frame(carrier, victim, append(bytes.Repeat(probeFrom(liar), 2*params.TickShort), probeFrom(holder)...))
	answers := a.Watch(scene.Answers, scene.For(holder))
	if !a.within(5*time.Second, func() bool { return answers.Count > 0 }) {
		t.Error("the holder's probe was not answered")
	}
}
