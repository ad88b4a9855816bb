package flow_test

import (
	"math"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
)

func TestTheSlowdownKeepsTicksShortAndComesBack(t *testing.T) {
	var s flow.Metronome
	var now time.Duration
	tick := func(fullBudgetTakes time.Duration) (slowdown float64, took time.Duration) {
		s.Tick(now, false)
		slowdown = s.Slowdown()
		took = fullBudgetTakes * s.Work / params.TickWork
		s.Spend(s.Work)
		now += max(params.Tick, took)
		return slowdown, took
	}
	tick(2 * time.Second)
	for range 100 {
		if _, took := tick(2 * time.Second); took > params.LongTick*11/10 || took < params.LongTick/2 {
			t.Fatalf("a tick of a slow machine took %v", took)
		}
	}
	for range 2 * time.Second / params.Tick {
		tick(params.TickWork)
	}
	if slowdown, _ := tick(params.TickWork); slowdown != 1 {
		t.Errorf("two seconds after the relief, budgets are still divided by %v", slowdown)
	}
}

// A crowd drives a metronome whose ticks wait for a core.
type crowd struct {
	flow.Metronome
	now, turnEnds time.Duration
}

func (c *crowd) run(length, wait time.Duration, heard flow.TempoWord) {
	for end := c.now + length; c.now < end; {
		c.now += c.Next(false) + wait
		if c.Tick(c.now, false); c.now >= c.turnEnds {
			c.turnEnds = c.now + params.PaceEvery
			c.Set(heard, false, false)
		}
	}
}

func TestTheTempoFollowsTheWaitForACore(t *testing.T) {
	const slowest = math.MaxUint8
	var c crowd
	for _, step := range []struct {
		name         string
		length, wait time.Duration
		heard        flow.TempoWord
		tempo        float64
		pressed      bool
	}{
		{"one pause", 1, time.Hour, 0, 1, false},
		{"short waits", time.Minute, params.LateStep, 0, 1, false},
		{"longer ones", 5 * time.Second, params.LateStep * 3 / 2, 0, 1.5, false},
		{"long ones", 5 * time.Second, 3 * params.LateStep, 0, 3, true},
		{"starvation", 5 * time.Second, time.Second, 0, params.MaxTempo, true},
		{"relief", 22 * time.Second, 0, 0, 1, false},
		{"lies from most neighbours", time.Minute, 0, slowest, 2, false},
		{"their end", time.Second, 0, 0, 1, false},
	} {
		if c.run(step.length, step.wait, step.heard); math.Abs(c.Tempo()-step.tempo) > 0.1 || c.Pressed() != step.pressed {
			t.Errorf("after %s the tempo is %.2f, and pressed: %v", step.name, c.Tempo(), c.Pressed())
		}
	}
}

func TestAnAwaitedPeerKeepsShortTicksOnlyWhileItCopes(t *testing.T) {
	var c crowd
	for _, step := range []struct {
		name    string
		wait    time.Duration
		awaited bool
		short   bool
	}{
		{"a crowd", 3 * params.LateStep, false, false},
		{"a proof", 3 * params.LateStep, true, true},
		{"starvation", 2 * params.Tick, true, false},
		{"its end", 3 * params.LateStep, true, true},
		{"the last proof", 3 * params.LateStep, false, false},
	} {
		if c.run(10*time.Second, step.wait, 0); step.awaited {
			c.Await()
		}
		if tick := c.Next(false); tick == params.Tick != step.short {
			t.Errorf("after %s a tick lasts %v", step.name, tick)
		}
	}
}
