package node

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// lagging is a peer with no neighbours, whose only trouble is that counting is behind.
type lagging struct{ peer.Machine }

func (lagging) Tick(clock.Time) peer.Effects { return peer.Effects{} }

func (lagging) Standing() peer.Standing {
	return peer.Standing{Epoch: 1, HeardUntil: time.Hour, CurrentUntil: time.Hour, Behind: true}
}

// A node that may lack a clearing flags nothing.
func TestClearingsAreKeptUpWhileCountingIsBehind(t *testing.T) {
	n, now := rulestest.New(4), clock.Time{Wall: rulestest.Start}
	cfg := peer.Config{Genesis: n.Genesis, Network: n.Network, Rosters: []*roster.Roster{n.Roster}, Keys: []*sig.PrivateKey{n.Key(0)}, Log: &rulestest.Log{}, FirstStart: true}
	m := RelayingPleas(lagging{rulestest.Must(peer.New(cfg, now))}, cfg, now)
	if m.Tick(now); m.Standing().OutOfTouch(now) {
		t.Errorf("it is out of touch: %s", m.Standing().Withheld)
	}
}

// Nor does one that may have missed a roster.
func TestAMemberThatWasAwayAsksForRostersThoughCountingIsBehind(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		a := &absence{returned: make(chan struct{}, 1)}
		r.tick(func() { r.driver.absence = a })
		r.tick(func() { r.standing = r.current(); r.standing.Behind = true })
		if len(a.returned) != 1 {
			t.Error("it does not ask")
		}
	})
}
