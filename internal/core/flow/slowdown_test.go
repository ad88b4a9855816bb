package flow_test

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
)

func TestTheSlowdownKeepsTicksShortAndComesBack(t *testing.T) {
	var s flow.Slowdown
	var now time.Duration
	tick := func(fullBudgetTakes time.Duration) (slowdown float64, took time.Duration) {
		slowdown = s.Tick(now)
		took = fullBudgetTakes * s.Work() / params.TickWork
		s.Spend(s.Work())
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
