package service

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/council"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/sig"
)

func (m *meeting) openAll() (all []*service) {
	for i := range m.genesis.Authorities {
		all = append(all, m.open(i))
	}
	return all
}

// bootFirstFromSnapshot takes a snapshot of the first authority, lets something happen, and boots it from that. The others restart.
func (m *meeting) bootFirstFromSnapshot(meanwhile func()) []*service {
	restore := m.snapshot(0, true)
	meanwhile()
	dropMemo(filepath.Join(m.folder(0), motionsDir))
	restore()
	all := m.openAll()
	m.sit(2, all...)
	m.say(all[0].Roster(0).Version, []int{0, 1, 2, 3}, all...)
	m.sit(2, all...)
	return all
}

func TestColleaguesShowThatAVoteInASnapshotWasWithdrawn(t *testing.T) {
	t.Parallel()
	m, unwanted, wanted := newMeeting(t, 4), size("daily_mail", 8000), size("planned_mail", 28)
	all := m.openAll()
	check(t, Vote(m.folder(0), unwanted))
	check(t, Vote(m.folder(0), wanted))
	m.sit(2, all...)
	all = m.bootFirstFromSnapshot(func() {
		check(t, Withdraw(m.folder(0), unwanted))
		m.sit(1, all...)
	})
	for _, i := range []int{1, 2} {
		check(t, Vote(m.folder(i), unwanted))
		check(t, Vote(m.folder(i), wanted))
	}
	if !m.sit(8, all...) || !all[0].base.Has(wanted) || all[0].base.Has(unwanted) {
		t.Fatalf("version %d has the sizes %+v", all[0].Roster(0).Version, all[0].Roster(0).Sizes)
	}
	if aside := all[0].status(m.now).SetAside; !slices.Equal(aside, []change.Change{unwanted}) {
		t.Errorf("its operator is told that these are set aside: %v", aside)
	}
	if m.carry(unwanted, all...); !all[0].base.Has(unwanted) {
		t.Error("the vote cannot be given again")
	}
}

func TestASizeInForceDoesNotOutlastItsWithdrawalByASnapshot(t *testing.T) {
	t.Parallel()
	m, unwanted := newMeeting(t, 4), size("planned_mail", 28)
	all := m.openAll()
	m.carry(unwanted, all...)
	all = m.bootFirstFromSnapshot(func() {
		check(t, Withdraw(m.folder(0), unwanted))
		check(t, Withdraw(m.folder(1), unwanted))
		m.sit(1, all...)
	})
	if m.carry(size("daily_mail", 7000), all...); all[0].base.Has(unwanted) {
		t.Error("the size stands")
	}
}

func TestALiarCannotHaveAVoteSetAside(t *testing.T) {
	t.Parallel()
	m, wanted := newMeeting(t, 4), size("planned_mail", 28)
	all := m.openAll()
	var earlier []change.Standing
	for _, c := range []change.Change{size("daily_mail", 8000), wanted} {
		check(t, Vote(m.folder(0), c))
		m.sit(1, all...)
		earlier = append(earlier, all[3].session.State().Standings[m.keys[0].Public()])
	}
	forged, redated := change.Standing{At: time.Now().Add(time.Hour)}.Sign(m.net, m.keys[3]), earlier[0]
	redated.At = forged.At
	for _, word := range []change.Standing{earlier[0], forged, redated} {
		all[0].session.hear(m.keys[3].Public(), council.State{Standings: map[sig.PublicKey]change.Standing{m.keys[0].Public(): word}})
		if standing, _ := all[0].motions(); !slices.Contains(standing, wanted) {
			t.Fatalf("it votes only to %v", standing)
		}
	}
}

func TestASnapshotBringsBackNoVoteWhoseWithdrawalNoColleagueHeard(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "B2", `it votes to`) {
		return
	}
	for _, authorities := range []int{1, 4} {
		m, unwanted := newMeeting(t, authorities), size("planned_mail", 28)
		m.carry(unwanted, m.openAll()...)
		all := m.bootFirstFromSnapshot(func() { check(t, Withdraw(m.folder(0), unwanted)) })
		if standing, _ := all[0].motions(); len(standing) > 0 {
			t.Errorf("it votes to %v", standing)
		}
	}
}
