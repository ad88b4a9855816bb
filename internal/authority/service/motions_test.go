package service

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

func size(name string, number int) change.Change {
	return change.Change{Kind: change.SetSize, Size: name, Number: number}
}

// carry has the operators of some services vote for a change, and waits for the version.
func (m *meeting) carry(c change.Change, services ...*service) {
	m.t.Helper()
	for _, s := range services {
		check(m.t, Vote(s.Dir, c))
	}
	if !m.sit(8, services...) {
		m.t.Fatalf("the vote to %v makes no version", c)
	}
	m.poll(services...)
	m.poll(services...)
}

func TestARestoredAuthorityCarriesNoVoteThatHasEnded(t *testing.T) {
	short, long := size("window", 600), size("window", 3600)
	reverse := func(m *meeting, s *service) { m.carry(short, s); m.carry(long, s) }
	withdraw := func(m *meeting, s *service) { check(m.t, Withdraw(s.Dir, short)) }
	for name, tc := range map[string]struct {
		end    func(*meeting, *service)
		unseen bool // the folder passes for the original
	}{
		"reversed":                 {reverse, false},
		"withdrawn":                {withdraw, false},
		"reversed, and a snapshot": {reverse, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMeeting(t, 1)
			s := m.open(0)
			m.sit(2, s)
			check(t, Vote(s.Dir, short))
			restore, asItWas := backUp(t, s.Dir), m.open(0)
			tc.end(m, s)
			restore()
			check(t, home.WriteChain(s.Dir, s.Chain()))
			if tc.unseen {
				check(t, asItWas.Merge(s.Chain()))
				s = asItWas
			} else {
				s = m.open(0)
			}
			if check(t, Resume(s.Dir)); m.sit(10, s) || len(s.status(m.now).SetAside) != 1 {
				t.Fatalf("the window is %d s, and %v is set aside", s.Roster(0).Sizes.Window.Seconds, s.status(m.now).SetAside)
			}
			if m.carry(short, s); len(s.status(m.now).Motions) > 0 {
				t.Error("the vote was given again and carried, and is still there")
			}
		})
	}
}

// The tar of macOS leaves such a file beside each.
func TestAHiddenFileIsNoVote(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 1)
	m.expel(5, 0)
	check(t, os.WriteFile(filepath.Join(m.folder(0), motionsDir, "._expel.json"), []byte{0, 5, 22, 7}, 0o600))
	if !m.sit(3, m.open(0)) {
		t.Error("it makes no version")
	}
}

func TestTheBallotOfASilentAuthorityLapses(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 4)
	s := []*service{m.open(0), m.open(1), m.open(2), m.open(3)}
	m.expel(5, 0)
	m.sit(1, s...)
	m.sit(3, s[1:]...)
	if m.expel(5, 1, 2); m.sit(5, s[1:]...) {
		t.Fatal("two votes of four expel a member, with one that may have been withdrawn three epochs ago")
	}
	if !m.sit(5, s...) {
		t.Error("it was not withdrawn, and does not count again")
	}
}

func TestAVotedSizeStandsUntilItIsWithdrawn(t *testing.T) {
	t.Parallel()
	m, wanted := newMeeting(t, 4), size("planned_mail", 28)
	s := []*service{m.open(0), m.open(1), m.open(2), m.open(3)}
	m.carry(wanted, s[:3]...)
	m.poll(s...)
	m.sit(4, s[1:]...)
	for mail := range 2 {
		if m.carry(size("daily_mail", 7000+mail), s[1:]...); !s[1].base.Has(wanted) {
			t.Fatal("it lapses while one of its voters is down")
		}
	}
	check(t, Withdraw(s[1].Dir, wanted))
	if m.carry(size("daily_mail", 8000), s[1:]...); s[1].base.Has(wanted) {
		t.Error("it stands, though it has no quorum")
	}
}

func TestAnAuthorityThatIsCutOffDoesNotReseed(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 1)
	m.adjust = func(c *Config) { c.Reseed.Duration = 3 * m.genesis.Epoch }
	m.configure(0)
	s := m.open(0)
	checkIn := func(members roster.ID) {
		for id := range members {
			s.attend(id, remote.Hello{Latest: 1}, m.now)
		}
	}
	for m.now.Before(m.genesis.StartOf(4).Add(-2 * s.poll)) {
		m.poll(s)
		checkIn(6)
	}
	check(t, s.saveAttendance())
	for range 2 { // A restart does not end the doubt.
		if checkIn(2); m.sit(3, s) {
			t.Fatal("it reseeds, though only two members of six would hear of it")
		}
		s = m.open(0)
	}
	m.sit(2, s)
	for id := range roster.ID(6) {
		s.attend(id, remote.Hello{Latest: 1, Epoch: 2}, m.now)
	}
	if m.sit(2, s) {
		t.Fatal("it reseeds, though its clock is far ahead of the members'")
	}
	if checkIn(3); !m.sit(1, s) {
		t.Error("it does not reseed once half have checked in")
	}
}

func TestAnAuthorityThatIsFarBehindTheMembersSignsNothing(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		h := newHall(t, 1, 1, time.Minute)
		for range roster.Kept + 2 {
			next, err := h.outside.Roster(0).Next(h.outside.Roster(0).FromEpoch + 1).Roster()
			check(t, err)
			next, err = founding.SignWith(next, &h.genesis.Policy, h.net, h.keys)
			check(t, err)
			check(t, h.outside.AddRoster(next))
		}
		h.start(0)
		check(t, Vote(h.folder(0), size("window", 600)))
		h.hello(0, h.peers[0], remote.Hello{})
		time.Sleep(4 * h.genesis.Epoch)
		if status := h.status(0); status.Version != 1 || status.Behind == 0 || status.Voters != 0 {
			t.Errorf("members have version %d, and its status is %+v", h.outside.Roster(0).Version, status)
		}
	})
}

func TestAnAuthorityThatCannotSaveItsVotesIsNoVoter(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		h := newHall(t, 3, 3, time.Minute)
		h.start(0)
		h.start(1)
		h.await("a quorum", func() bool { return h.status(0).Voters == 2 })
		votes := filepath.Join(h.folder(1), votesFile)
		check(t, os.Remove(votes))
		check(t, os.Mkdir(votes, 0o700))
		time.Sleep(h.genesis.Epoch)
		if sound, stuck := h.status(0), h.status(1); sound.Voters != 1 || stuck.Voters != 1 || !strings.Contains(stuck.Stuck, votesFile) {
			t.Errorf("they count %d and %d voters, and the second says %q", sound.Voters, stuck.Voters, stuck.Stuck)
		}
		check(t, os.Remove(votes))
		h.await("a quorum again", func() bool { return h.status(0).Voters == 2 && h.status(1).Stuck == "" })
	})
}

func TestANetworkThatNeverNamedItsTrustCanNameAny(t *testing.T) {
	t.Parallel()
	for _, trust := range []genesis.Trust{0, genesis.Anyone} {
		m := &meeting{newHall(t, 1, 1, time.Minute, func(g *genesis.Genesis) { g.Distrusts = 0 }), time.Now()}
		m.configure(0)
		s := m.open(0)
		check(t, Vote(s.Dir, change.Change{Kind: change.RaiseProtocol, Number: 8}))
		if m.sit(5, s) || !s.status(m.now).NamesNoTrust {
			t.Fatal("it takes the trust for named")
		}
		m.carry(change.Change{Kind: change.SetTrust, Trust: trust}, s)
		if s.status(m.now).NamesNoTrust || s.Policy().Trusted() != trust {
			t.Errorf("after a vote for %v it trusts %v, and its status is %+v", trust, s.Policy().Trusted(), s.status(m.now))
		}
	}
}

// The copy runs for a while before it gets the versions that it lacks.
func TestARestoredVoteForASizeIsJudgedByTheLatestVersion(t *testing.T) {
	t.Parallel()
	for _, withdrawn := range []bool{false, true} {
		m, wanted := newMeeting(t, 1), size("planned_mail", 28)
		s := m.open(0)
		m.sit(2, s)
		check(t, Vote(s.Dir, wanted))
		restore := backUp(t, s.Dir)
		if m.carry(wanted, s); withdrawn {
			restore = backUp(t, s.Dir)
			check(t, Withdraw(s.Dir, wanted))
			m.carry(size("daily_mail", 7000), s)
		}
		restore()
		copied := m.open(0)
		m.sit(1, copied)
		check(t, copied.Merge(s.Chain()))
		check(t, Resume(s.Dir))
		if m.carry(size("daily_mail", 8000), copied); copied.base.Has(wanted) == withdrawn {
			t.Errorf("withdrawn: %v; the size is %d", withdrawn, copied.Roster(0).Sizes.PlannedMail)
		}
	}
}

func TestARestoreBeforeTheNextVersionBringsBackNoWithdrawnVote(t *testing.T) {
	t.Parallel()
	m, wanted := newMeeting(t, 1), size("planned_mail", 28)
	s := m.open(0)
	m.carry(wanted, s)
	restore := backUp(t, s.Dir)
	check(t, Withdraw(s.Dir, wanted))
	restore()
	s = m.open(0)
	check(t, Resume(s.Dir))
	if m.carry(size("daily_mail", 8000), s); s.base.Has(wanted) {
		t.Fatal("the size stands")
	}
	if m.carry(wanted, s); !s.base.Has(wanted) {
		t.Error("the vote cannot be given again")
	}
}

func TestASnapshotBringsBackNoWithdrawnVote(t *testing.T) {
	t.Parallel()
	withdrawAndTurnBack(t, func(string) {})
}

func TestARebootFromASnapshotBringsBackNoWithdrawnVote(t *testing.T) {
	t.Parallel()
	withdrawAndTurnBack(t, dropMemo)
}

func withdrawAndTurnBack(t *testing.T, toMemo func(dir string)) {
	m, unwanted := newMeeting(t, 4), size("daily_mail", 8000)
	dir := m.folder(0)
	m.poll(m.open(0))
	check(t, Vote(dir, unwanted))
	snapshot, err := os.ReadFile(MotionPath(dir, unwanted))
	check(t, err)
	check(t, Withdraw(dir, unwanted))
	check(t, os.WriteFile(MotionPath(dir, unwanted), snapshot, 0o600))
	toMemo(dir)
	toMemo(filepath.Join(dir, motionsDir))
	if standing, _ := m.open(0).motions(); len(standing) > 0 {
		t.Errorf("it votes to %v", standing)
	}
}

// Two authorities must both vote for a change.
func TestAVotedSizeOutlastsANewAuthority(t *testing.T) {
	t.Parallel()
	m, wanted := &meeting{newHall(t, 1, 2, 5*time.Minute), time.Now()}, size("planned_mail", 28)
	m.configure(0)
	m.configure(1)
	founder, added := m.open(0), m.open(1)
	m.carry(wanted, founder)
	m.carry(change.Change{Kind: change.AddAuthority, Key: added.key.Public()}, founder)
	check(t, added.Merge(founder.Chain()))
	check(t, Resume(added.Dir))
	if m.carry(size("daily_mail", 7000), founder, added); !founder.base.Has(wanted) {
		t.Fatal("it lapses, though nobody has withdrawn a vote")
	}
	check(t, Withdraw(added.Dir, wanted))
	if m.carry(size("daily_mail", 8000), founder, m.open(1)); founder.base.Has(wanted) {
		t.Error("the new authority cannot withdraw its vote")
	}
}

func TestAMoveThatIsTakenBackInMidVoteIsNotGranted(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "U35", `it is granted all the same`) {
		return
	}
	m := newMeeting(t, 4)
	services, mover := []*service{m.open(0), m.open(1), m.open(2), m.open(3)}, m.peers[0].Public()
	for end := m.now.Add(4 * m.genesis.Epoch); services[0].session.Outcome() == nil && m.now.Before(end); m.poll(services...) {
		for _, s := range services {
			s.registry.Hold(change.Change{Kind: change.Move, Key: mover, Address: "moved.invalid:7400"}, m.now)
		}
	}
	for _, s := range services {
		s.withdraw(mover)
	}
	if m.sit(4, services...) {
		t.Error("it is granted all the same")
	}
}
