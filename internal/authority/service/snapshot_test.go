package service

import (
	"os"
	"testing"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// say has some members tell some services of their latest version.
func (m *meeting) say(version uint64, members []int, to ...*service) {
	for _, s := range to {
		for _, i := range members {
			s.checkIn(m.peers[i].Public(), remote.Hello{Latest: version})
		}
	}
}

// allFromSnapshots has the authorities sign version 2, boot from snapshots that lack it, and want another.
func allFromSnapshots(t *testing.T, authorities int) (m *meeting, booted []*service, lost *roster.Roster) {
	m = newMeeting(t, authorities)
	for i := range authorities {
		booted = append(booted, m.open(i))
	}
	m.sit(2, booted...)
	var restores []func() *service
	for i := range authorities {
		restores = append(restores, m.snapshot(i, true))
		m.expel(5, i)
	}
	if !m.sit(2, booted...) {
		t.Fatal("the test's setting failed: there is no version 2")
	}
	lost = booted[0].Roster(2)
	for i, restore := range restores {
		booted[i] = restore()
		m.expel(4, i)
	}
	return m, booted, lost
}

// Of six members, 0 and 1 lie that there is no version 2. No operator is asked.
func TestAuthoritiesThatAllBootFromSnapshotsLearnFromTheMembers(t *testing.T) {
	t.Parallel()
	for _, authorities := range []int{1, 3, 4} {
		m, s, lost := allFromSnapshots(t, authorities)
		m.say(1, []int{0, 1, 0, 1}, s...)
		if m.say(2, []int{2, 3, 4}, s...); m.sit(5, s...) {
			t.Fatalf("%d authorities signed a second version 2", authorities)
		}
		check(t, s[0].AddRoster(lost))
		m.poll(s...)
		if m.say(2, []int{2, 3}, s...); m.sit(5, s...) {
			t.Fatalf("%d authorities went on at the word of two members of five", authorities)
		}
		if m.say(2, []int{4}, s...); !m.sit(8, s...) || s[0].Roster(3).Previous != lost.Digest() {
			t.Errorf("%d authorities do not go on from the first version 2", authorities)
		}
	}
}

// Members 0 and 1 lie, and 2 has missed version 2. All who would tell of it are out of reach.
func TestASnapshotCannotForkThoughHalfOfTheMembersDenyTheLostVersion(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "R12", `it signed a second version 2`) {
		return
	}
	m, s, _ := allFromSnapshots(t, 1)
	if m.say(1, []int{0, 1, 2}, s...); m.sit(5, s...) {
		t.Error("it signed a second version 2")
	}
}

func TestNewModesAndNewSettingsMakeNoCopy(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "U36", `it takes its own folder for a copy`) {
		return
	}
	m := newMeeting(t, 1)
	s := m.open(0)
	m.poll(s)
	path := s.witness.path(s.Dir)
	for changed := s.witness.Changed; changed == s.witness.Changed || undisturbed(s.Dir); { // Files' times are coarse.
		m.configure(0)
		check(t, os.Chmod(path, 0o700))
		changed, _ = changedAt(path)
	}
	if m.open(0).copied {
		t.Error("it takes its own folder for a copy")
	}
}
