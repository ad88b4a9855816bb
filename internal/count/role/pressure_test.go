package role_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/wire"
)

// One peer in twenty has 43% of liars among its neighbours. They speak just often enough for each silence to be a new cut.
func TestLiarsCannotKeepAPeerTorn(t *testing.T) {
	const beat, crowding = 100 * time.Millisecond, 20 * time.Millisecond
	k := counttest.New(t, 50).View(0).Kit
	neighbours := slices.Clone(k.Office.Up())
	ticks, torn := 0, 0
	run := func(d time.Duration, quiet float64) {
		for range d / (beat + crowding) {
			counttest.Pass(k, beat+crowding)
			for _, id := range neighbours[int(quiet*float64(len(neighbours))):] {
				k.Office.Hear(id, &wire.Pulse{SentMs: 1})
			}
			k.MeasureStrain(beat, len(neighbours))
			k.Edited()
			if ticks++; k.Torn() {
				torn++
			}
		}
	}
	run(30*time.Second, 0)
	ticks, torn = 0, 0
	for range 20 {
		run(15*time.Second, 0.46)
		run(1600*time.Millisecond, 0)
	}
	if 5*torn > 2*ticks {
		t.Errorf("it sent no reports in %d ticks of %d", torn, ticks)
	}
}
