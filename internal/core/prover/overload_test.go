package prover_test

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/transcript"
	"tallyfold.org/tallyfold/internal/wire"
)

// withBacklog returns a member that owes so many recounts.
func withBacklog(items int) *stage {
	s := &stage{}
	s.Begin(network.Layout.At(roletest.Home, 3), s, transcript.Verbs{})
	for i := range items {
		s.List.Add(rules.Entry{Item: roletest.Item(i), Count: 4, CountedIn: s.Now.Epoch})
		s.m.TakeShare(s.Now, roletest.Verified(network.Reports(roletest.Item(i), 9, s.Now.Epoch)))
	}
	return s
}

// recountedIn lets time pass, and returns how many items had a recount sent or offered.
func (s *stage) recountedIn(d time.Duration) int {
	items := map[string]bool{}
	for end := s.Now.Mono + d; s.Now.Mono < end; s.Now.Time = s.Now.Add(params.Tick) {
		s.sent, s.Now.Epoch = nil, network.Genesis.EpochAt(s.Now.Wall)
		if s.Tick(); s.Now.Pressed {
			s.Now.Lost += params.Tick - params.Tick/params.MaxStretch
		}
		for _, m := range s.sent {
			if o, _ := network.ReadOffer(m); m.Kind == wire.Recount || m.Kind == wire.Offer && o.Count > 4 {
				items[string(wire.NewReader(m.Body).Sized())] = true
			}
		}
	}
	return len(items)
}

func TestRecountsGiveWayInAnOverloadButNeverStop(t *testing.T) {
	const backlog = 60
	for name, pace := range map[string]float64{"under the planned mail": 2, "over it, while a listing is late": 50} {
		s := withBacklog(backlog)
		if s.Now.Pace = flow.PaceOf(pace); pace > float64(network.Roster.Sizes.PlannedMail) {
			s.m.TakeShare(s.Now, roletest.Verified(network.Reports(roletest.Item(backlog), 4, s.Now.Epoch)))
		}
		s.recountedIn(params.FirstRecount(network.Genesis.Epoch) - time.Second)
		if n := s.recountedIn(4 * time.Second); n == 0 || n > backlog/3 {
			t.Errorf("with a pace %s, %d of %d recounts went", name, n, backlog)
		}
		s.Now.Pace = 0
		if n := s.recountedIn(3 * time.Second); n < backlog/2 {
			t.Errorf("3 s after a pace %s, only %d more had gone", name, n)
		}
	}
}

func TestANewJuryIsOfferedWhatTheLastOneLeft(t *testing.T) {
	s := withBacklog(0)
	s.Now.Pressed = true
	firstTry := s.Now.Stretch(params.FirstRecount(network.Genesis.Epoch))
	s.Now.Time = s.Now.Add(network.Genesis.StartOf(s.Now.Epoch+1).Sub(s.Now.Wall) - firstTry - 5*time.Second)
	s.List.Add(rules.Entry{Item: roletest.Item(0), Count: 4, CountedIn: s.Now.Epoch})
	s.m.TakeShare(s.Now, roletest.Verified(network.Reports(roletest.Item(0), 9, s.Now.Epoch)))
	if s.recountedIn(firstTry+5*time.Second) != 1 {
		t.Fatal("setting up: the old jury got no recount")
	}
	if s.recountedIn(params.JuryLead+2*time.Second) != 1 {
		t.Error("2 s after the old jury retired, the new one has not heard of the recount")
	}
}
