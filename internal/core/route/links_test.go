package route_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// star is peer 0 with five neighbours, each of which names its own id as its epoch.
type star struct {
	now    time.Duration
	links  [6]*route.Links
	survey route.Survey
	flying []flight
	// delay is how long a frame takes from one peer to another.
	delay func(from, to roster.ID) time.Duration
}

type flight struct {
	from, to roster.ID
	lands    time.Duration
	frame    []byte
}

const lost = 24 * time.Hour

var neighbours = []roster.ID{1, 2, 3, 4, 5}

func newStar() *star {
	s := &star{survey: route.NewSurvey(), delay: func(_, _ roster.ID) time.Duration { return 0 }}
	s.links[0] = route.NewLinks()
	for _, id := range neighbours {
		s.links[id] = route.NewLinks()
		s.links[id].Up(0)
		s.links[0].Up(id)
	}
	return s
}

// only leaves peer 0 with some of its neighbours.
func (s *star) only(reached ...roster.ID) {
	s.delay = func(from, to roster.ID) time.Duration {
		if slices.Contains(reached, max(from, to)) {
			return 0
		}
		return lost
	}
}

// run returns whether peer 0 is connected at the end.
func (s *star) run(length time.Duration) bool {
	for end := s.now + length; s.now < end; s.now += params.Tick {
		s.flying = slices.DeleteFunc(s.flying, func(f flight) bool {
			if f.lands <= s.now {
				_ = wire.Each(f.frame, func(m wire.Message) { _ = s.links[f.to].Hear(s.now, f.from, m) })
			}
			return f.lands <= s.now
		})
		s.survey = s.links[0].Survey(s.now, neighbours, s.survey)
		for i, links := range s.links {
			from := roster.ID(i)
			links.Flush(clock.Time{Mono: s.now}, wire.Period{Epoch: uint64(from)}, func(to roster.ID, frame []byte) {
				s.flying = append(s.flying, flight{from, to, s.now + s.delay(from, to), slices.Clone(frame)})
			})
		}
	}
	return s.now <= s.survey.HeardUntil
}

func TestConnectedTakesMostNeighbours(t *testing.T) {
	s := newStar()
	if !s.run(params.Heartbeat / 2) {
		t.Error("a new link must be heard without waiting for a heartbeat")
	}
	if s.only(1, 2, 3); !s.run(3 * params.Silence) {
		t.Error("three of five are not enough")
	}
	if s.only(1, 2); s.run(params.Silence) {
		t.Error("two of five are enough")
	}
	if s.only(3, 4, 5); !s.run(3 * params.Heartbeat) {
		t.Error("it does not recover")
	}
}

func TestLinksThatProveNothing(t *testing.T) {
	for name, delay := range map[string]func(from, to roster.ID) time.Duration{
		"only inward":            func(_, to roster.ID) time.Duration { return lost * time.Duration(to) },
		"only outward":           func(from, _ roster.ID) time.Duration { return lost * time.Duration(from) },
		"as slow as the silence": func(_, _ roster.ID) time.Duration { return params.Silence },
	} {
		s := newStar()
		s.run(params.Silence)
		s.delay = delay
		if s.run(params.Silence) || s.run(2*params.Silence) || s.links[0].Heard(s.now, 1) {
			t.Errorf("links that are %s count as heard", name)
		}
	}
}

func TestMinoritiesThatAreHeardInTurnAreNoMajority(t *testing.T) {
	s := newStar()
	for turn := range roster.ID(10) {
		s.only(1+2*(turn%2), 2+2*(turn%2))
		if s.run(3 * params.Heartbeat) {
			t.Fatalf("connected in turn %d", turn)
		}
	}
}

func TestASurveyTakesMedians(t *testing.T) {
	const unit = 2 * params.Tick
	s := newStar()
	s.delay = func(from, to roster.ID) time.Duration { return unit * time.Duration(max(from, to)) }
	if !s.run(3*params.Silence) || s.survey.RoundTrip != 2*3*unit || s.survey.Epoch != 3 {
		t.Errorf("want neighbour 3's round trip and epoch: %+v", s.survey)
	}
}

func TestWhenFramesLeave(t *testing.T) {
	for _, kind := range []wire.Kind{wire.Announce, wire.Bodies} { // Only Copies count against the window.
		t.Run(kind.String(), func(t *testing.T) { testWhenFramesLeave(t, kind) })
	}
}

func testWhenFramesLeave(t *testing.T, lazyKind wire.Kind) {
	links := route.NewLinks()
	flush := func(now time.Duration) (frames int, kinds []wire.Kind) {
		links.Flush(clock.Time{Mono: now}, wire.Period{}, func(_ roster.ID, frame []byte) {
			frames++
			_ = wire.Each(frame, func(m wire.Message) { kinds = append(kinds, m.Kind) })
		})
		return frames, kinds
	}
	expect := func(now time.Duration, frames int, kinds ...wire.Kind) {
		t.Helper()
		if gotFrames, got := flush(now); gotFrames != frames || !slices.Equal(got, kinds) {
			t.Errorf("%d frames with %v, want %d with %v", gotFrames, got, frames, kinds)
		}
	}
	lazy, urgent := wire.Message{Kind: lazyKind, Lazy: true}, wire.Message{Kind: wire.Vote}
	links.Send(1, urgent) // Lost: there is no link.
	links.Up(1)
	expect(0, 1, wire.Heartbeat)
	links.Send(1, lazy)
	expect(1, 0)
	links.Send(1, urgent)
	expect(2, 1, lazyKind, wire.Vote, wire.Heartbeat)
	links.Send(1, lazy)
	expect(params.Heartbeat+1, 0)
	expect(params.Heartbeat+2, 1, lazyKind, wire.Heartbeat)
	links.Send(1, wire.Message{Kind: wire.Roster, Body: make([]byte, wire.MaxBodyBytes)})
	links.Send(1, urgent)
	expect(params.Heartbeat+3, 2, wire.Roster, wire.Vote, wire.Heartbeat)
	links.Send(1, urgent)
	links.Up(1) // A new link starts empty.
	expect(params.Heartbeat+4, 1, wire.Heartbeat)
	if links.Down(1); links.IsUp(1) || links.Len() != 0 {
		t.Error("the link is still up")
	}
}
