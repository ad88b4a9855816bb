package flow_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// A plant is a peer whose ticks are on time.
type plant struct {
	flow.Metronome
	now time.Duration
}

func (p *plant) turn(strained bool) {
	for range params.PaceEvery / params.Tick {
		p.now += params.Tick
		p.Tick(p.now, false)
	}
	p.Set(0, strained, false)
}

func (p *plant) rest(span time.Duration) {
	for range span / params.PaceEvery {
		p.turn(false)
	}
}

func TestProgressIsSlowOnlyWhileAPeerIsPressed(t *testing.T) {
	var p plant
	p.turn(true)
	p.turn(true)
	pressed := p.Lost
	p.rest(5 * time.Second)
	if lost, want := p.Lost-pressed, 5*time.Second-5*time.Second/params.MaxStretch; lost != want {
		t.Errorf("it lost %v, and should %v", lost, want)
	}
	p.rest(10 * time.Second)
	eased := p.Lost
	if p.rest(45 * time.Second); p.Lost != eased {
		t.Errorf("from 15 s after the strain, it lost %v", p.Lost-eased)
	}
}

func TestOneLateTurnPressesAPeerOnlyBriefly(t *testing.T) {
	var p plant
	p.turn(true)
	if p.rest(2 * time.Second); p.Pressed() {
		t.Error("it is still pressed")
	}
}

func TestAThirdOfTheLinksCannotBackAPeerUp(t *testing.T) {
	var got []bool
	for flooding := range roster.ID(4) {
		in := flow.Intake{}
		for link := range roster.ID(3) {
			in.Served(link, 0)
		}
		for link := range flooding {
			for range 1000 {
				in.Served(link, params.Lag)
			}
		}
		got = append(got, in.Wait(3) > params.LateMessage)
	}
	if !slices.Equal(got, []bool{false, false, true, true}) {
		t.Errorf("with 0 to 3 of 3 links flooding, it is backed up: %v", got)
	}
}
