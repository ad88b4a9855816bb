package ambush

import (
	"errors"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// A peer's clock falls 10 s behind. Its neighbours' heartbeats tell it so, and it refuses claims for that reason.
// It also refuses each epoch's first updates, and must not meanwhile deny what they list.
func TestAPeerThatKnowsItsClockIsSlowDeniesNothingThatItRefused(t *testing.T) {
	const epoch = 30 * time.Second
	a := newArena(t, 34, epoch)
	slow, others := a.honest[0], a.honest[1:]
	a.run(15 * time.Second)
	a.peers[slow].ahead = -10 * time.Second
	a.run(epoch - a.elapsed)
	if !a.peers[slow].Status(a.now(slow)).ClockIsWrong {
		t.Fatal("it does not know that its clock is wrong")
	}
	item := a.item(evidence.Stamp)
	a.deliver(item, others...)
	var wrong time.Duration
	a.within(epoch/2, func() bool {
		if a.certified(item, others...) && a.verdicts(item, slow)["not_popular"] > 0 {
			wrong += params.Tick
		}
		return false
	})
	if wrong > time.Second {
		t.Errorf("for %v after the others listed the item, it answered not_popular", wrong)
	}
	a.peers[slow].ahead = 0
	if !a.within(10*time.Second, func() bool { return a.flagged(item, slow) }) {
		t.Errorf("with its clock put right, it says %v", a.verdicts(item, slow))
	}
}

// A peer is paused for too short a time to think its neighbours silent. What they sent
// meanwhile reaches it only some ticks after it wakes, and a lookup may come before the first.
func TestAPeerThatWakesDeniesNothingThatWasListedMeanwhile(t *testing.T) {
	a := newArena(t, 34, time.Minute)
	sleeper, others, item := a.honest[0], a.honest[1:], a.item(evidence.Stamp)
	a.run(3 * time.Second)
	late := a.Hold(scene.To(sleeper))
	a.peers[sleeper].paused = true // Its links stay up.
	a.deliver(item, others...)
	if a.run(2500 * time.Millisecond); !a.certified(item, others...) {
		t.Fatalf("the others say %v", a.verdicts(item, others...))
	}
	a.peers[sleeper].paused = false
	denies := func() bool { return a.verdicts(item, sleeper)["not_popular"] > 0 }
	if a.within(10*params.Tick, denies) {
		t.Fatal("it denies the item as it wakes")
	}
	late.Lift()
	late.Release()
	if !a.within(5*time.Second, func() bool { return denies() || a.flagged(item, sleeper) }) || denies() {
		t.Errorf("once it has read its links, it says %v", a.verdicts(item, sleeper))
	}
}

func TestAPeerWhoseDiskCannotKeepTheListDeniesNothing(t *testing.T) {
	for name, tc := range map[string]struct {
		fails bool
		grace time.Duration
	}{"failed": {fails: true}, "hung": {grace: params.Lag + time.Second}} {
		t.Run(name, func(t *testing.T) {
			a := newArena(t, 34, time.Minute)
			victim, others, item := a.honest[0], a.honest[1:], a.item(evidence.Stamp)
			denies := func() bool { return a.verdicts(item, victim)["not_popular"] > 0 }
			if a.run(3 * time.Second); !denies() {
				t.Fatalf("with a sound disk it says %v", a.verdicts(item, victim))
			}
			if a.peers[victim].diskHangs = true; tc.fails {
				a.peers[victim].Synced(errors.New("no space left on device"))
			}
			a.deliver(item, others...)
			if !a.within(5*time.Second, func() bool { return a.certified(item, others...) }) {
				t.Fatalf("the others say %v", a.verdicts(item, others...))
			}
			if a.run(tc.grace); a.within(10*time.Second, denies) {
				t.Fatal("it denies an item that the others list")
			}
			if tc.fails {
				return
			}
			a.peers[victim].diskHangs = false
			a.peers[victim].Synced(nil)
			if !a.within(10*time.Second, func() bool { return a.flagged(item, victim) }) {
				t.Errorf("with its disk back it says %v", a.verdicts(item, victim))
			}
		})
	}
}

// Short pauses make a peer's round trips long, as a slow core does. That must not let a long pause go unnoticed.
func TestShortPausesDoNotHideALongOne(t *testing.T) {
	const long = 2*time.Second + params.Tick
	a := newArena(t, 16, time.Minute)
	sleeper := a.honest[0]
	p := a.peers[sleeper]
	a.run(3 * time.Second)
	late := a.Hold(scene.To(sleeper), scene.While(&p.paused))
	for i := range 15 {
		p.paused = true
		a.run(900 * time.Millisecond)
		p.paused = false
		late.Release()
		a.tick()
		waking := a.now(sleeper)
		if waking.Wall, waking.Mono = waking.Wall.Add(long), waking.Mono+long; p.Standing().Stale(waking) == "" {
			t.Fatalf("after %d short pauses, it would be current as it woke from one of %v", i+1, long)
		}
	}
	if !a.within(5*time.Second, func() bool { return a.countStale(sleeper) == 0 }) {
		t.Error("it stays stale")
	}
}

// A busy machine stalls again and again. A peer that asked nobody after a stall, since it had asked after the last, would be stale throughout.
func TestAPeerComparesAtOnceAfterEachPause(t *testing.T) {
	a := newArena(t, 16, time.Minute)
	sleeper := a.honest[0]
	p := a.peers[sleeper]
	a.run(3 * time.Second)
	late := a.Hold(scene.To(sleeper), scene.While(&p.paused))
	for i := range 6 {
		p.paused = true
		a.run(1500 * time.Millisecond)
		p.paused = false
		late.Release()
		if a.tick(); a.countStale(sleeper) == 0 {
			t.Fatalf("it did not notice pause %d", i+1)
		}
		if !a.within(time.Second, func() bool { return a.countStale(sleeper) == 0 }) {
			t.Fatalf("a second after pause %d it is still stale", i+1)
		}
	}
}

// It hears a neighbour only through the echo of its own heartbeat, which needs both directions.
func TestACutInOneDirectionIsNoticedAsSoonAsAnyOther(t *testing.T) {
	for _, inward := range []bool{true, false} {
		a := newArena(t, 34, time.Minute)
		alone := a.honest[0]
		if a.run(3 * time.Second); a.countStale(alone) > 0 {
			t.Fatal("it is stale before the cut")
		}
		a.Tap(func(from, to roster.ID, _ wire.Message) bool {
			return inward && to != alone || !inward && from != alone
		})
		if a.run(params.Silence + params.Tick); a.countStale(alone) == 0 {
			t.Errorf("with an inward cut: %v, it is still current", inward)
		}
	}
}

// A lookup asks nobody, and a silent link cannot at once be told from an idle one.
func TestAPeerDeniesNothingThatIsListedEarlyInACut(t *testing.T) {
	a := newArena(t, 34, time.Minute)
	alone, others, item := a.honest[0], a.honest[1:], a.item(evidence.Stamp)
	a.run(3 * time.Second)
	a.Drop(scene.Across(alone))
	cutAt := a.elapsed
	a.deliver(item, others...)
	if a.within(10*time.Second, func() bool { return a.flagged(item, others...) && a.verdicts(item, alone)["not_popular"] > 0 }) {
		t.Errorf("%v into its cut, it denies a listed item", a.elapsed-cutAt)
	} else if !a.flagged(item, others...) {
		t.Errorf("the others say %v", a.verdicts(item, others...))
	}
}
