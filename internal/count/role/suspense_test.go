package role_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

func live(k *role.Kit, neighbours int, d time.Duration, pulsing []roster.ID, editions bool, each func()) {
	const beat = 100 * time.Millisecond
	for range d / beat {
		counttest.Pass(k, beat)
		for _, id := range pulsing {
			k.Office.Hear(id, &wire.Pulse{SentMs: 1})
		}
		if k.MeasureStrain(beat, neighbours); editions {
			k.Edited()
		}
		each()
	}
}

func TestNewLinksAreNoSuspense(t *testing.T) {
	k := counttest.New(t, 50).View(0).Kit
	all := slices.Clone(k.Office.Up())
	live(k, len(all), 10*time.Second, all, true, func() {})
	live(k, len(all), 4*time.Second, nil, false, func() {})
	for _, id := range all {
		k.Office.LinkDown(id)
	}
	live(k, len(all), 6*time.Second, nil, false, func() {})
	for _, id := range all {
		k.Office.LinkUp(id)
	}
	live(k, len(all), 100*time.Millisecond, nil, false, func() {})
	live(k, len(all), 3*time.Second, all, true, func() {})
	if k.Suspended() {
		t.Error("every link went down and all was lost, but the peer waits for it")
	}
}

func TestRepeatedCutsLeaveTimeForTimeouts(t *testing.T) {
	for _, c := range [][2]time.Duration{{3200 * time.Millisecond, 8 * time.Second}, {14 * time.Second, 4200 * time.Millisecond}} {
		k := counttest.New(t, 50).View(0).Kit
		all := slices.Clone(k.Office.Up())
		live(k, len(all), 10*time.Second, all, true, func() {})
		ticks, sending, timing := 0, 0, 0
		count := func() {
			if ticks++; !k.Mending() {
				sending++
			}
			if !k.HeldUp(9 * time.Second) {
				timing++
			}
		}
		for i := range 21 {
			if i == 1 {
				ticks, sending, timing = 0, 0, 0
			}
			live(k, len(all), c[0], all[len(all)*46/100:], false, count)
			live(k, len(all), c[1], all, true, count)
		}
		if timing == 0 {
			t.Errorf("cut %v, whole %v: of %d ticks it could send in %d, and time out in %d", c[0], c[1], ticks, sending, timing)
		}
	}
}

func TestSuspenseTakesBothACutAndAStall(t *testing.T) {
	for _, c := range []struct {
		name           string
		pulsing        int
		editions, want bool
	}{{"a cut", 25, false, true}, {"silent liars", 25, true, false}, {"a stall", 49, false, false}} {
		k := counttest.New(t, 50).View(0).Kit
		all := slices.Clone(k.Office.Up())
		live(k, len(all), 10*time.Second, all, true, func() {})
		live(k, len(all), 8*time.Second, all[:c.pulsing], c.editions, func() {})
		if k.Suspended() != c.want {
			t.Errorf("%s: suspended is %v", c.name, k.Suspended())
		}
	}
}
