package service

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
)

// tell has some members check in with some services, and name the epoch of a time.
func (m *meeting) tell(theirs time.Time, members []int, to ...*service) {
	for _, s := range to {
		for _, i := range members {
			id, _ := s.base.Find(m.peers[i].Public())
			s.attend(id, remote.Hello{Epoch: m.genesis.EpochAt(theirs), Searched: true}, m.now)
		}
	}
}

// The authorities share a source of time, which leaps just as their operators vote.
func TestAFastClockDatesNoVersion(t *testing.T) {
	everyone := []int{0, 1, 2, 3, 4, 5}
	for name, tc := range map[string]struct {
		authorities int
		leap        time.Duration
		heard       []int // while it is wrong
		want        error
	}{
		"alone, by a year":        {1, 365 * 24 * time.Hour, everyone, errClockAhead},
		"four, by two hours":      {4, 2 * time.Hour, everyone, errClockAhead},
		"with one member heard":   {1, 2 * time.Hour, everyone[:1], errClockAhead},
		"with no member in reach": {4, 365 * 24 * time.Hour, nil, errClockUnwitnessed},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMeeting(t, tc.authorities)
			all := m.openAll()
			m.sit(2, all...)
			m.tell(m.now, everyone, all...)
			for i := range all {
				m.expel(5, i)
			}
			right := m.now
			for m.now = right.Add(tc.leap); m.now.Before(right.Add(tc.leap + 3*m.genesis.Epoch)); m.tell(m.now.Add(-tc.leap), tc.heard, all...) {
				if m.poll(all...); all[0].Roster(0).Version > 1 {
					t.Fatalf("it has signed a version from epoch %d", all[0].Roster(0).FromEpoch)
				}
			}
			if status := all[0].status(m.now); status.Stuck != tc.want.Error() {
				t.Errorf("its operator is told %q", status.Stuck)
			}
			m.now = m.now.Add(-tc.leap)
			if m.tell(m.now, everyone, all...); !m.sit(3, all...) || m.genesis.StartOf(all[0].Roster(0).FromEpoch).Sub(m.now) > time.Hour {
				t.Errorf("with the clock right, version %d begins in epoch %d", all[0].Roster(0).Version, all[0].Roster(0).FromEpoch)
			}
		})
	}
}

func TestAThirdWithSlowClocksHoldUpNoVersion(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 1)
	s := m.open(0)
	m.sit(10, s)
	m.expel(5, 0)
	m.tell(m.genesis.Start, []int{0, 1}, s)
	if m.tell(m.now, []int{2, 3, 4}, s); !m.sit(1, s) {
		t.Error("it makes no version")
	}
}
