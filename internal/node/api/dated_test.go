package api

import (
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// comparing is a peer that takes all mail, and is sure of its clock from some time on.
type comparing struct {
	wrongClock
	sureAt time.Time
}

func (c *comparing) SureOfClock(clock.Time) bool { return !time.Now().Before(c.sureAt) }

func (*comparing) Appended() peer.Mark { return 0 }

func (c *comparing) Observe(clock.Time, evidence.Item, []byte) (uint64, error) {
	c.held++
	return 1, nil
}

type comparingNode struct {
	*fake
	machine *comparing
}

func (n comparingNode) With(use func(clock.Time, peer.Machine)) { use(clock.Time{}, n.machine) }

func TestAClaimIsConfirmedOnlyWithADate(t *testing.T) {
	for _, tc := range []struct {
		scheme    evidence.Scheme
		sureAfter time.Duration
		want      error
	}{{evidence.Claim, time.Second, nil}, {evidence.Claim, time.Minute, peer.ErrUndated}, {evidence.Stamp, time.Minute, nil}} {
		synctest.Test(t, func(t *testing.T) {
			m := &comparing{sureAt: time.Now().Add(tc.sureAfter)}
			s := &server{node: comparingNode{newFake(), m}}
			if err := s.confirm(t.Context(), []sighting{{item: rulestest.ItemOf(tc.scheme, 1)}}, client.WaitDisk); err != tc.want || m.held != 1 {
				t.Errorf("%+v: the peer was given %d, and the error is %v", tc, m.held, err)
			}
		})
	}
}
