package flow_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
)

const plannedMail = 14

// A plant is a network of like peers with one queue. Words reach the neighbours a turn late.
type plant struct {
	flow.Pacer
	flow.Metronome
	now     time.Duration
	heard   flow.Pace
	backlog float64
}

// run returns the mean rate that was carried, and the longest backlog in seconds.
func (p *plant) run(seconds int, offered, capacity float64) (mean, longest float64) {
	turn := params.PaceEvery.Seconds()
	for range turnsIn(seconds) {
		p.backlog += min(offered, p.Pace.PerSecond()) * turn
		carried := min(p.backlog, capacity*turn)
		p.backlog = min(p.backlog-carried, capacity*params.Lag.Seconds())
		mean, longest = mean+carried/float64(seconds), max(longest, p.backlog/capacity)
		p.turn(flow.Signs{Strain: p.backlog / capacity / params.LateMessage.Seconds(), Carried: carried / turn})
	}
	return mean, longest
}

func turnsIn(seconds int) int { return seconds * int(time.Second/params.PaceEvery) }

func (p *plant) turn(s flow.Signs) {
	s.Most, s.Few, s.Planned = max(s.Most, p.heard), max(s.Few, p.heard), plannedMail
	p.heard = p.Pacer.Word
	p.pass(s)
}

// pass is a turn of ticks that are on time.
func (p *plant) pass(s flow.Signs) {
	for range params.PaceEvery / params.Tick {
		p.now += params.Tick
		p.Tick(p.now, false)
	}
	p.Metronome.Set(0, s.Strain > 1 || s.Starved, p.Holds(s.Few))
	s.Pressed = p.Pressed()
	p.Pacer.Set(s)
}

func TestThePaceSettlesNearCapacityAndComesBack(t *testing.T) {
	for _, capacity := range []float64{6, 50, 400} {
		for _, times := range []float64{2, 5, 20} {
			var p plant
			p.run(40, times*capacity, capacity)
			if mean, longest := p.run(300, times*capacity, capacity); mean < 0.9*capacity || longest > 2 {
				t.Errorf("offered %v times %v, it carried %.1f, up to %.1f s late", times, capacity, mean, longest)
			}
			if p.run(20, capacity/2, capacity); p.Pressed() || p.Pace.PerSecond() < 4*capacity {
				t.Errorf("20 s after %v times %v, the pace is %.0f", times, capacity, p.Pace.PerSecond())
			}
		}
	}
}

func TestWordsSlowAPeerThatKeepsUpOnlySoFar(t *testing.T) {
	const slowest = math.MaxUint8
	for name, tc := range map[string]struct {
		signs flow.Signs
		want  float64
	}{
		"most neighbours":          {flow.Signs{Most: slowest}, params.TopPace},
		"over three quarters":      {flow.Signs{Most: slowest, Few: slowest}, plannedMail},
		"most, when it is behind":  {flow.Signs{Most: slowest, Strain: 2}, plannedMail * params.LeastPaceShare},
		"most, when it is starved": {flow.Signs{Most: slowest, Starved: true}, plannedMail * params.LeastPaceShare / params.StarvedFactor},
		"none, when it is behind":  {flow.Signs{Strain: 2}, params.TopPace},
	} {
		var p plant
		if p.turn(tc.signs); p.Pace != flow.PaceOf(tc.want) {
			t.Errorf("%s: the pace is %.1f, and should be %v", name, p.Pace.PerSecond(), tc.want)
		}
	}
}

func TestASwampedJuryTakesThePaceToItsFloor(t *testing.T) {
	var p plant
	p.run(40, 500, 50)
	for range turnsIn(10) {
		p.turn(flow.Signs{Strain: 3, Carried: p.Pace.PerSecond()})
	}
	if p.Pace != flow.PaceOf(plannedMail*params.LeastPaceShare) {
		t.Errorf("the pace is still %.0f", p.Pace.PerSecond())
	}
}

// A backlog would otherwise go all at once.
func TestAQuarterWhoUrgeCannotMakeThePaceLeap(t *testing.T) {
	var p plant
	p.run(40, 500, 50)
	for range turnsIn(30) {
		before := p.Pace.PerSecond()
		if p.pass(flow.Signs{Most: p.Pacer.Word, Carried: before, Planned: plannedMail}); p.Pace.PerSecond() > 2*before {
			t.Fatalf("it went from %.0f to %.0f", before, p.Pace.PerSecond())
		}
	}
}

// Liars can keep slow machines busy, and so can other programs.
func TestLateTicksAloneHoldNothingBack(t *testing.T) {
	var p plant
	p.turn(flow.Signs{Strain: 2})
	for range turnsIn(60) {
		p.turn(flow.Signs{Starved: true})
	}
	if p.Pace != 0 {
		t.Errorf("the pace is still %.0f", p.Pace.PerSecond())
	}
}

func TestThePaceStaysNearHalfOfWhatFloodersTake(t *testing.T) {
	const flood = 120
	var p plant
	for turn := range turnsIn(120) {
		p.turn(flow.Signs{Strain: 2, Carried: 10, Loud: flood})
		if pace := p.Pace.PerSecond(); turn > turnsIn(60) && (pace < flood/3 || pace > flood) {
			t.Fatalf("in turn %d it is %.0f", turn, pace)
		}
	}
}

func TestProgressIsSlowOnlyWhileAPeerIsPressed(t *testing.T) {
	var p plant
	p.turn(flow.Signs{Strain: 2})
	p.turn(flow.Signs{Strain: 2})
	pressed := p.Lost
	p.run(5, 0, 1)
	if lost, want := p.Lost-pressed, 5*time.Second-5*time.Second/params.MaxStretch; lost != want {
		t.Errorf("it lost %v, and should %v", lost, want)
	}
	p.run(10, 0, 1)
	eased := p.Lost
	if p.run(45, 0, 1); p.Lost != eased {
		t.Errorf("from 15 s after the strain, it lost %v", p.Lost-eased)
	}
}

func TestOneLateTurnPressesAPeerOnlyBriefly(t *testing.T) {
	var p plant
	p.turn(flow.Signs{Strain: 2, Starved: true})
	for range turnsIn(2) {
		p.heard = 0
		if p.turn(flow.Signs{}); p.Pace != 0 {
			t.Fatalf("its neighbours can afford any pace, and it goes at %.0f", p.Pace.PerSecond())
		}
	}
	if p.Pressed() {
		t.Error("it is still pressed")
	}
}

func TestThePlannedMailGoesSoonAfterStarvationEnds(t *testing.T) {
	var p plant
	for range turnsIn(60) {
		p.turn(flow.Signs{Strain: 5, Starved: true})
	}
	if p.run(6, plannedMail, 100); p.Pace > flow.PaceOf(plannedMail) {
		t.Errorf("the pace is %.1f", p.Pace.PerSecond())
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
