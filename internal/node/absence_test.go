package node

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// current is the standing of a machine that has just had an update.
func (r *rig) current() peer.Standing {
	now := r.driver.now().Mono
	return peer.Standing{Epoch: 9, HeardUntil: now + 3*time.Second, CurrentUntil: now + params.Fresh}
}

func (r *rig) expectStale(t *testing.T, want bool, when string) {
	t.Helper()
	if standing, now := r.driver.Standing(); (standing.Stale(now) != "") != want {
		t.Errorf("%s, the reason to be stale is %q", when, standing.Stale(now))
	}
}

func TestAMemberThatWasAwayIsStaleUntilItHasAskedForRosters(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		a := &absence{returned: make(chan struct{}, 1)}
		r.tick(func() { r.driver.absence = a })
		for range 2 { // a start, and a cut
			r.tick(func() { r.standing = r.current() })
			r.tick(func() { r.standing = r.current() })
			r.expectStale(t, true, "before it has asked")
			if len(a.returned) != 1 {
				t.Fatal("it does not ask")
			}
			<-a.returned
			r.tick(func() { a.asking-- })
			r.expectStale(t, false, "after it has asked")
			time.Sleep(time.Minute)
		}
	})
}

// withRoster is a machine that has one roster.
type withRoster struct {
	*rig
	only *roster.Roster
}

func (m withRoster) Roster(version uint64) *roster.Roster {
	if version != 0 {
		return nil
	}
	return m.only
}

func TestAPeerThatLearnsLateOfItsDropIsStaleUntilTheNextUpdate(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.tick(func() { r.standing = r.current() })
		r.tick(func() { r.driver.absence = &absence{self: 3} })
		r.expectStale(t, false, "at first")
		without := &roster.Roster{}
		without.Version, without.NextID = 2, 5
		r.driver.With(func(now clock.Time, _ peer.Machine) {
			r.driver.machine = withRoster{r, without}
			r.driver.publish(now)
		})
		r.expectStale(t, true, "with the new roster")
		time.Sleep(time.Second)
		r.expectStale(t, true, "a second later")
		r.tick(func() { r.standing = r.current() })
		r.expectStale(t, false, "after an update")
	})
}

// A member asks for rosters only once nothing else keeps it stale, so it names any other cause first.
func TestAMissedRosterIsNamedLast(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.tick(func() { r.driver.absence = &absence{returned: make(chan struct{}, 1)} })
		for _, step := range [][2]string{{"another cause", "another cause"}, {"", "a newer roster may have been missed"}} {
			r.tick(func() { r.standing = r.current(); r.standing.Withheld = step[0] })
			if standing, now := r.driver.Standing(); standing.Stale(now) != step[1] {
				t.Errorf("it says %q, want %q", standing.Stale(now), step[1])
			}
		}
	})
}
