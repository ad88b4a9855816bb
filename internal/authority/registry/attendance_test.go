package registry_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/registry"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Of 300 peers 100 lie. For three days the authorities are cut off from all honest peers but one. The liars can still reach them.
func TestACutDoesNotHandTheRosterToTheLiars(t *testing.T) { cutSparing(t, 1) }

// The cut leaves the authorities with the liars and 50 honest peers, none of which can reach the other 150.
func TestASplitInHalvesDoesNotHandTheRosterToTheLiars(t *testing.T) {
	if left := afterCuts(t, new(registry.Attendance), 300, 150, 150, 150); left != 200 {
		t.Errorf("with no operator asked, %d peers are left, of which 100 lie", left)
	}
}

func TestCutsInTurnDoNotHandTheRosterToTheLiars(t *testing.T) {
	if left := afterCuts(t, new(registry.Attendance), 300, 250, 200, 150, 100); left != 200 {
		t.Errorf("with no operator asked, %d peers are left, of which 100 lie", left)
	}
}

func TestACutLeavesLiarsAThirdOfTheRoster(t *testing.T) {
	if knownbug.Open(t, "R16", `250 peers are left`) {
		return
	}
	if left := afterCuts(t, new(registry.Attendance), 300, 250); left < 300 {
		t.Errorf("with no operator asked, %d peers are left, of which 100 lie", left)
	}
}

func TestExpellingASilentMemberMakesNoRoomForMoreDrops(t *testing.T) {
	var a registry.Attendance
	if afterCuts(t, &a, 12, 8, 7); !a.NeedsWord(a.Absence) {
		t.Error("it does not ask for its operator's word")
	}
	if left := afterCuts(t, &a, 7, 4); left != 6 {
		t.Errorf("%d are left of the eleven that nobody has expelled", left)
	}
}

func TestDropsGoOnAfterTheOperatorsHaveGivenUpTheRestOfAnExodus(t *testing.T) {
	var a registry.Attendance
	if afterCuts(t, &a, 300, 150, 150); !a.NeedsWord(a.Absence) {
		t.Error("it does not ask for its operator's word")
	}
	a.GiveUp()
	if left := afterCuts(t, &a, 150, 140); left != 140 || a.NeedsWord(a.Absence) {
		t.Errorf("ten of the remaining 150 have gone, and %d are left", left)
	}
}

// afterCuts returns how many peers are left once an authority has reached only so many, for four days each.
func afterCuts(t *testing.T, a *registry.Attendance, peers int, reached ...roster.ID) int {
	const absence = 72 * time.Hour
	a.Expect(absence, time.Hour)
	for _, heard := range reached {
		a.Follow(authoritytest.New(t, 1, peers).Roster)
		for range 96 {
			a.Advance(time.Hour, absence)
			for id := range heard {
				a.Hear(id)
			}
		}
		peers -= len(a.Absent(absence))
	}
	return peers
}

// Each authority would drop three, and not the same three.
func TestBallotsTogetherDropNoMoreThanEachWould(t *testing.T) {
	w := authoritytest.New(t, 4, 9)
	var ballots []change.Ballot
	for i, key := range w.Authorities {
		ballots = append(ballots, w.Sign(key, change.Ballot{Absent: slices.Delete([]roster.ID{0, 1, 2, 3}, i, i+1)}))
	}
	if outcome, err := w.Count(change.Bundle(ballots)); err != nil || outcome.Draft.Len() != 6 {
		t.Errorf("six are not left: %v", err)
	}
}

func cutSparing(t *testing.T, honest roster.ID) {
	const peers, liars, absence = 300, 100, 72 * time.Hour
	w := authoritytest.New(t, 4, peers)
	var a registry.Attendance
	a.Follow(w.Roster)
	for range 73 {
		a.Advance(time.Hour, absence)
		for id := range liars + honest {
			a.Hear(id)
		}
	}
	var ballots []change.Ballot
	for _, key := range w.Authorities {
		ballots = append(ballots, w.Sign(key, change.Ballot{Absent: a.Silent(absence)}))
	}
	if outcome, err := w.Count(change.Bundle(ballots)); err == nil && 2*liars > outcome.Draft.Len() {
		t.Errorf("with no operator asked, the next version has %d peers, of which %d lie", outcome.Draft.Len(), liars)
	}
}

// An authority in a flood can dial only the third that lie.
func TestARollThatReachesFewDropsNobody(t *testing.T) {
	const absence = 72 * time.Hour
	var a registry.Attendance
	a.Follow(authoritytest.New(t, 1, 9).Roster)
	for id := range roster.ID(9) {
		a.Hear(id)
	}
	for range 20 {
		for liar := range roster.ID(3) {
			a.Hear(liar)
		}
		a.EndRoll([]roster.ID{3, 4, 5, 6, 7, 8}, absence)
	}
	if absent := a.Silent(absence); len(absent) > 0 {
		t.Errorf("it finds %v absent", absent)
	}
}

// Of nine peers, two have gone for good. The operator lowers the setting.
func TestLoweringAbsenceStillDropsThoseWhoHaveGone(t *testing.T) {
	var a registry.Attendance
	a.Follow(authoritytest.New(t, 1, 9).Roster)
	a.Expect(72*time.Hour, 10*time.Minute)
	a.Expect(time.Hour, 5*time.Minute)
	for range 71 {
		a.Advance(time.Minute, time.Hour)
		for id := range roster.ID(7) {
			a.Hear(id)
		}
	}
	if absent := a.Silent(time.Hour); len(absent) != 2 {
		t.Errorf("after the old wait and the new absence, it finds %v absent", absent)
	}
}

// Of 40 peers, some are last heard an hour after each other. However long that goes on, the first waits no more than one check-in.
func TestPeersThatGoTogetherAreDroppedTogether(t *testing.T) {
	const absence = 72 * time.Hour
	for going, want := range map[roster.ID]int{1: 1, 9: 9, 20: 10} {
		var a registry.Attendance
		a.Follow(authoritytest.New(t, 1, 40).Roster)
		for hour := roster.ID(1); len(a.Absent(absence)) == 0 && hour <= 82; hour++ {
			a.Advance(time.Hour, absence)
			for id := min(hour, going); id < 40; id++ {
				a.Hear(id)
			}
		}
		if absent := a.Absent(absence); len(absent) != want {
			t.Errorf("of %d that go, it first votes to drop %v", going, absent)
		}
	}
}

// Peer 6 is off for 58 hours. The authority is then cut off from everyone, and cannot know whether it has come back.
func TestAnAuthorityThatIsCutOffFindsNobodyAbsent(t *testing.T) {
	const absence = 72 * time.Hour
	var a registry.Attendance
	a.Follow(authoritytest.New(t, 1, 7).Roster)
	hearTheRest := func() {
		for id := range roster.ID(6) {
			a.Hear(id)
		}
	}
	for hour := range 100 {
		if a.Advance(time.Hour, absence); hour < 58 {
			hearTheRest()
		}
		if absent := a.Absent(absence); len(absent) > 0 {
			t.Fatalf("after %d hours it votes to drop %v", hour+1, absent)
		}
	}
	if hearTheRest(); len(a.Absent(absence)) != 1 {
		t.Errorf("once the rest have searched in vain, it votes to drop %v", a.Absent(absence))
	}
}

func TestTheOperatorsWordCoversOnlyThoseWhoStayAway(t *testing.T) {
	for cameBack, want := range map[roster.ID]int{0: 150, 150: 200} {
		var a registry.Attendance
		afterCuts(t, &a, 300, 150)
		a.GiveUp()
		for id := range cameBack {
			a.Hear(150 + id)
		}
		if left := afterCuts(t, &a, 300, 150); left != want {
			t.Errorf("%d came back for a while, and %d are left", cameBack, left)
		}
	}
}

func TestALeaveThatCannotBeGrantedIsRefused(t *testing.T) {
	for peers, granted := range map[int]bool{2: false, 3: true} {
		w, r := authoritytest.New(t, 1, peers), registry.New(1)
		r.Follow(w.Base, w.Genesis.Start)
		if err := r.Screen(change.Change{Kind: change.Leave, Key: authoritytest.Card(0).Key}, w.Genesis.Start); (err == nil) != granted {
			t.Errorf("among %d: %v", peers, err)
		}
	}
}
