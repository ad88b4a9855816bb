package service

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
)

// Three authorities have heard each other. 0 and 1 sign version 2 while 2 is down.
// Then 0 is down, 2 comes back, and 1 comes back with yesterday's disk. Nobody lies.
func TestAnAuthorityWithAnOldDiskSignsNoSecondRoster(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		h, first, second := newHall(t, 3, 3, 2*time.Second), authoritytest.Key("first"), authoritytest.Key("second")
		h.start(1)()
		backup := filepath.Join(t.TempDir(), "backup")
		check(t, os.CopyFS(backup, os.DirFS(h.folder(1))))
		newcomer := filepath.Join(t.TempDir(), "newcomer")
		check(t, os.CopyFS(newcomer, os.DirFS(h.outside.Dir)))

		began := time.Now()
		stop0, stop1, stop2 := h.start(0), h.start(1), h.start(2)
		for i := range 3 {
			h.await("the authorities to hear each other", func() bool {
				heard := slices.DeleteFunc(h.status(i).Authorities, func(c Colleague) bool {
					return c.Key == h.keys[i].Public() || c.HeardAt.Before(began)
				})
				return len(heard) == 2
			})
		}
		stop2()
		check(t, h.ask(first, h.application(first, h.invitation(0, "one")), has(first)))
		signed := h.outside.Roster(2)
		stop0()
		stop1()
		check(t, os.RemoveAll(h.folder(1)))
		check(t, os.CopyFS(h.folder(1), os.DirFS(backup)))
		h.start(1)
		h.start(2)

		var err error
		h.outside, err = remote.OpenFolder(newcomer)
		check(t, err)
		_ = h.ask(second, h.application(second, h.invitation(2, "two")), has(second)) // To wait is right.
		if other := h.latest(2); other.Version == 2 && other.Digest() != signed.Digest() {
			t.Errorf("there are two signed rosters of version 2: %.8x and %.8x", signed.Digest(), other.Digest())
		}
		h.start(0)
		third := authoritytest.Key("third")
		if err := h.ask(third, h.application(third, h.invitation(2, "three")), has(third)); err != nil || !has(first)(h.outside.Roster(0)) {
			t.Errorf("with all three back, they should go on from the first version 2: %v", err)
		}
	})
}

// The only authority comes back with a disk from before version 2, and a vote waiting. A peer checks in within the epoch.
func TestALoneAuthorityWithAnOldDiskHearsThePeersFirst(t *testing.T) {
	h := newHall(t, 1, 1, time.Minute)
	check(t, Vote(h.folder(0), change.Change{Kind: change.Expel, Key: h.peers[5].Public()}))
	s, now := h.reopen(), time.Now()
	for end := now.Add(h.genesis.Epoch); now.Before(end); now = now.Add(s.poll) {
		if check(t, s.step(now)); s.Roster(0).Version > 1 {
			t.Fatalf("it signed a version %v before a peer need have checked in", end.Sub(now))
		}
	}
	if check(t, s.step(now)); s.Roster(0).Version != 2 {
		t.Error("it does not sign after an epoch")
	}
}

// forkOfFour has 0, 1 and the liar, 3, sign version 2 while 2 is cut off. Then 1 comes back with an old disk, and 0 is cut off.
// The liar forgets its votes, and helps 1 and 2 to make another.
func forkOfFour(t *testing.T, oldDisk func(*meeting) (restore func() *service)) {
	m := newMeeting(t, 4)
	s := []*service{m.open(0), m.open(1), m.open(2), m.open(3)}
	m.sit(1, s...)
	restore, twin := oldDisk(m), filepath.Join(t.TempDir(), "twin")
	check(t, os.CopyFS(twin, os.DirFS(m.folder(3))))
	if m.expel(5, 0, 1, 3); !m.sit(2, s[0], s[1], s[3]) {
		t.Fatal("the test's setting failed: there is no version 2")
	}
	replace(t, m.folder(3), twin)
	s[1], s[3] = restore(), m.open(3)
	check(t, Resume(m.folder(3)))
	m.say(1, []int{0, 1, 2}, s...) // So that it is not the members' silence that holds them back.
	if m.expel(4, 1, 2, 3); m.sit(10, s[2], s[1], s[3]) {
		t.Fatalf("there are two signed rosters of version 2: %.8x and %.8x", s[0].Roster(2).Digest(), s[2].Roster(2).Digest())
	}
	m.sit(1, s[1], s[0], s[2], s[3])
	for range 3 { // The liar says no more than where it is.
		m.poll(s...)
	}
	if m.expel(4, 0); !m.sit(8, s[:3]...) || s[0].Roster(3) == nil {
		t.Error("having heard them all, they should go on from the first version 2")
	}
}

func replace(t *testing.T, dir, with string) {
	check(t, os.RemoveAll(dir))
	check(t, os.CopyFS(dir, os.DirFS(with)))
}

// backUp copies a folder, and returns what puts it back.
func backUp(t *testing.T, dir string) (restore func()) {
	backup := filepath.Join(t.TempDir(), "backup")
	check(t, os.CopyFS(backup, os.DirFS(dir)))
	return func() { replace(t, dir, backup) }
}

func TestARestoredAuthorityAndALiarCannotFork(t *testing.T) {
	t.Parallel()
	forkOfFour(t, func(m *meeting) func() *service {
		restore := backUp(t, m.folder(1))
		return func() *service {
			restore()
			return m.open(1)
		}
	})
}

// A snapshot of a whole disk gives back the very files, so the service is as if it had been opened on them before version 2.
func TestAnAuthorityFromASnapshotAndALiarCannotFork(t *testing.T) {
	t.Parallel()
	forkOfFour(t, func(m *meeting) func() *service {
		restore, reopened := backUp(t, m.folder(1)), m.open(1)
		return func() *service {
			restore()
			return reopened
		}
	})
}

// snapshot returns what gives an authority back the very files that it has now, and starts it, after a reboot or not.
func (m *meeting) snapshot(i int, reboot bool) (restore func() *service) {
	putBack := backUp(m.t, m.folder(i))
	return func() *service {
		putBack()
		var saved savedVotes // A test cannot put back the time at which a file changed, so the votes name the new one.
		path := filepath.Join(m.folder(i), votesFile)
		_, err := load(path, &saved)
		check(m.t, err)
		saved.Witness.Changed, err = changedAt(saved.Witness.path(m.folder(i)))
		check(m.t, err)
		if check(m.t, save(path, saved)); reboot {
			dropMemo(m.folder(i))
		}
		s := m.open(i)
		if s.copied {
			m.t.Fatal("the test's setting failed: the files show the copy")
		}
		m.sit(2, s)
		return m.open(i) // A restart does not end the doubt.
	}
}

func TestNoSnapshotOfADiskPassesForTheLatest(t *testing.T) {
	for name, reboot := range map[string]bool{"rolled back": false, "booted from": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forkOfFour(t, func(m *meeting) func() *service { return m.snapshot(1, reboot) })
		})
	}
}

// It sees just what it would after any reboot, while its peers are out of reach.
func TestALoneAuthorityThatBootsFromASnapshotCannotFork(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 1)
	s := m.open(0)
	m.sit(2, s)
	restore := m.snapshot(0, true)
	if m.expel(5, 0); !m.sit(2, s) {
		t.Fatal("the test's setting failed: there is no version 2")
	}
	s = restore()
	if m.expel(4, 0); m.sit(5, s) {
		t.Error("it signed a second version 2")
	}
}

// Having heard them all once after a reboot, it need not do so after the next restart.
func TestAnAuthorityVotesAgainAfterAReboot(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 4)
	for i := range 4 {
		dropMemo(m.folder(i))
	}
	s := []*service{m.open(0), m.open(1), m.open(2), m.open(3)}
	m.say(1, []int{0, 1, 2}, s...)
	m.sit(1, s...)
	if m.expel(5, 0, 1, 2); !m.sit(3, m.open(0), m.open(1), m.open(2)) {
		t.Error("they make no version")
	}
}

func TestAKillBeforeTheMemoLeavesNoDoubt(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 3)
	s := m.open(0)
	m.poll(s)
	_, err := saveVouched(s.Dir, savedVotes{Version: 2}, s.witness)
	check(t, err)
	if m.expel(5, 0, 1); !m.sit(3, m.open(0), m.open(1)) {
		t.Error("they make no version")
	}
}

// No peer reaches it, or all are too far ahead to bring it what it has lost.
func TestALoneAuthorityThatWasRestoredWaitsForItsOperator(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 1)
	s := m.open(0)
	m.sit(2, s)
	restore := backUp(t, m.folder(0))
	if m.expel(5, 0); !m.sit(2, s) {
		t.Fatal("the test's setting failed: there is no version 2")
	}
	restore()
	m.expel(4, 0)
	for range 2 { // A restart does not end the doubt.
		copied := m.open(0)
		if m.say(1, []int{0, 1, 2}, copied); m.sit(5, copied) {
			t.Fatal("it signed a second version 2")
		}
	}
	check(t, os.RemoveAll(filepath.Join(m.folder(0), motionsDir)))
	restored := m.open(0)
	check(t, restored.AddRoster(s.Roster(2)))
	check(t, Resume(m.folder(0)))
	m.poll(restored)
	if m.expel(4, 0); !m.sit(8, m.open(0)) {
		t.Error("it has caught up and had its operator's word, and makes no version")
	}
}

// Its disk is lost. The operator has `keygen` make a new folder, and puts the old key in place of the new one.
func TestANewFolderWithAnOldKeyIsTakenForACopy(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{false, true} {
		m, config := &meeting{newHall(t, 1, 1, 5*time.Minute), time.Now()}, DefaultConfig()
		config.Address, config.Listen = m.contacts[0].Address, m.contacts[0].Address
		made := m.keys[0]
		if old {
			made = m.peers[0]
		}
		check(t, WriteConfigFor(m.folder(0), config, made.Public()))
		m.expel(5, 0)
		for range 2 { // A restart does not end the doubt.
			s := m.open(0)
			m.say(1, []int{0, 1, 2}, s)
			if m.sit(5, s); (m.latest(0).Version == 1) != old {
				t.Fatalf("with an old key (%v) it has come to version %d", old, m.latest(0).Version)
			}
		}
		s := m.open(0)
		if check(t, Resume(m.folder(0))); old && !m.sit(8, s) {
			t.Error("it has had its operator's word, and makes no version")
		}
	}
}

// Some tools put back only the files that have changed.
func TestOldVotesAloneShowACopy(t *testing.T) {
	m := newMeeting(t, 1)
	s, path := m.open(0), filepath.Join(m.folder(0), votesFile)
	m.sit(2, s)
	old, err := os.ReadFile(path)
	check(t, err)
	for range 2 {
		for range pollsPerRound {
			m.poll(s)
		}
		if m.open(0).copied {
			t.Fatal("it takes its own folder for a copy")
		}
		present, err := os.ReadFile(path)
		check(t, err)
		if check(t, os.WriteFile(path, old, 0o600)); !m.open(0).copied {
			t.Error("it takes old votes for its own")
		}
		check(t, os.WriteFile(path, present, 0o600))
	}
}

func TestARestartWhileOneOfFourIsDownStopsNothing(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 4)
	m.sit(2, m.open(0), m.open(1), m.open(2))
	if m.expel(5, 0, 1, 2); !m.sit(3, m.open(0), m.open(1), m.open(2)) {
		t.Error("they make no version")
	}
}

// All four commit, and one of them is restored before any has heard that. It may have helped a liar to a decision.
func TestARestoredAuthorityIsBoundByWhatItMayHaveCommitted(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 4)
	s := []*service{m.open(0), m.open(1), m.open(2), m.open(3)}
	m.sit(1, s...)
	restore := backUp(t, m.folder(1))
	m.expel(5, 0, 1, 2, 3)
	bound := func() uint64 { return s[1].session.State().Votes.Members.Bound }
	for range 4 * pollsPerRound {
		if m.poll(s...); bound() != 0 {
			break
		}
	}
	before := bound()
	restore()
	s[1], m.now = m.open(1), m.now.Add(m.genesis.Epoch)
	if m.poll(s...); before == 0 || bound() != before {
		t.Errorf("it was bound from round %d, and is now from %d", before, bound())
	}
}

// The three that signed version 2 are all restored from backups. The fourth has kept its folder, but was away; or is restored too.
func TestRestoredAuthoritiesDoNotVouchForEachOther(t *testing.T) {
	t.Parallel()
	for _, restored := range []int{3, 4} {
		m := newMeeting(t, 4)
		openAll := func() []*service { return []*service{m.open(0), m.open(1), m.open(2), m.open(3)} }
		s := openAll()
		m.sit(1, s...)
		var restores []func()
		for i := range restored {
			restores = append(restores, backUp(t, m.folder(i)))
		}
		if m.expel(5, 0, 1, 2); !m.sit(2, s[:3]...) {
			t.Fatal("the test's setting failed: there is no version 2")
		}
		signed := s[0].Roster(2)
		for _, restore := range restores {
			restore()
		}
		m.expel(4, 0, 1, 2, 3)
		for range 2 { // A restart does not end the doubt.
			s = openAll()
			if m.say(1, []int{0, 1, 2}, s...); m.sit(3, s...) {
				t.Fatalf("with %d restored, there are two signed rosters of version 2", restored)
			}
		}
		check(t, s[0].AddRoster(signed)) // From a member.
		m.poll(s...)
		for i := range restored - 1 { // The last can then believe the rest.
			check(t, Resume(m.folder(i)))
		}
		if !m.sit(8, s...) || s[0].Roster(3) == nil || !s[restored-1].awake {
			t.Errorf("with %d restored, they do not go on from the first version 2 on their operators' word", restored)
		}
	}
}

// The backups have all but the votes, as when an operator saves only the key, signed/ and the settings, and installs the network.
func TestAuthoritiesThatAreRestoredWithNoVotesDoNotVouchForEachOther(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 4)
	openAll := func() []*service { return []*service{m.open(0), m.open(1), m.open(2), m.open(3)} }
	s := openAll()
	m.sit(1, s...)
	var restores []func()
	for i := range 4 {
		restores = append(restores, backUp(t, m.folder(i)))
	}
	if m.expel(5, 0, 1, 2); !m.sit(2, s...) {
		t.Fatal("the test's setting failed: there is no version 2")
	}
	signed := s[0].Roster(2)
	for i, restore := range restores {
		restore()
		check(t, os.Remove(filepath.Join(m.folder(i), votesFile)))
	}
	m.expel(4, 0, 1, 2, 3)
	for range 2 { // A restart does not end the doubt.
		s = openAll()
		if m.say(1, []int{0, 1, 2}, s...); m.sit(3, s...) {
			t.Fatal("there are two signed rosters of version 2")
		}
	}
	check(t, s[0].AddRoster(signed)) // From a member.
	m.poll(s...)
	for i := range 3 {
		check(t, Resume(m.folder(i)))
	}
	if !m.sit(8, s...) || s[0].Roster(3) == nil || !s[3].awake {
		t.Error("they do not go on from the first version 2 on their operators' word")
	}
}

// systemd gives each folder to the service's user, and founders take that step at the same hour.
func TestAuthoritiesWhoseFoldersChangeHandsGoOn(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 4)
	m.sit(1, m.open(0), m.open(1), m.open(2), m.open(3))
	time.Sleep(20 * time.Millisecond) // Files' times are coarse.
	// The last is put back from a backup by hard links.
	linked := m.folder(3) + ".linked"
	check(t, exec.Command("cp", "-al", m.folder(3), linked).Run())
	check(t, os.RemoveAll(m.folder(3)))
	check(t, os.Rename(linked, m.folder(3)))
	for i := range 4 {
		m.handOver(i)
	}
	s := []*service{m.open(0), m.open(1), m.open(2), m.open(3)}
	if !s[3].copied {
		t.Error("a copy passes for the original once it has changed hands")
	}
	m.say(1, []int{0, 1, 2}, s...)
	if m.expel(5, 0, 1, 2); !m.sit(3, s...) {
		t.Error("they make no version")
	}
}

// The backup is from before the folder changed hands, and its files are the very ones. After a reboot they are moved back into the same folder.
func TestABackupByHardLinksIsACopyThoughItIsPutBackFileByFile(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 1)
	m.sit(2, m.open(0))
	dir, linked := m.folder(0), m.folder(0)+".linked"
	time.Sleep(20 * time.Millisecond) // Files' times are coarse.
	check(t, exec.Command("cp", "-al", dir, linked).Run())
	m.handOver(0)
	s := m.open(0)
	m.say(1, []int{0, 1, 2}, s)
	if m.expel(5, 0); !m.sit(4, s) {
		t.Fatal("the test's setting failed: there is no version 2")
	}
	check(t, exec.Command("sh", "-c", `rm -r "$1"/* && mv "$2"/* "$1"`, "sh", dir, linked).Run())
	m.handOver(0)
	dropMemo(dir)
	s = m.open(0)
	m.say(1, []int{0, 1, 2}, s)
	if m.expel(4, 0); m.sit(5, s) {
		t.Error("it signed a second version 2")
	}
}

// handOver gives an authority's folder to another user.
func (m *meeting) handOver(i int) {
	if bornAt(m.folder(i)) == 0 {
		m.t.Skip("this file system does not say when a file was made")
	}
	check(m.t, filepath.WalkDir(m.folder(i), func(path string, _ os.DirEntry, err error) error {
		if err := os.Chown(path, 65532, 65532); err != nil {
			m.t.Skip("this takes root:", err)
		}
		return err
	}))
}

// Its new folder has the old key, and has been given the network as a founder's is.
func TestACopyThatHasNoRosterSaysThatItIsOne(t *testing.T) {
	t.Parallel()
	m, config := &meeting{newHall(t, 1, 1, 5*time.Minute), time.Now()}, DefaultConfig()
	config.Address, config.Listen = m.contacts[0].Address, m.contacts[0].Address
	check(t, WriteConfigFor(m.folder(0), config, m.peers[0].Public()))
	check(t, os.RemoveAll(filepath.Join(m.folder(0), "rosters")))
	check(t, os.WriteFile(filepath.Join(m.folder(0), foundingFile), m.first.Encode(), 0o600))
	if status := m.open(0).status(m.now); status.Version != 0 || !status.Copied {
		t.Errorf("its status is %+v", status)
	}
}

// A start script sets the owner or the modes of the whole folder each time, to what they are already.
func TestAFolderWhoseModesAreSetAgainIsNoCopy(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 1)
	s := m.open(0)
	m.poll(s)
	path := s.witness.path(s.Dir)
	for changed := s.witness.Changed; changed == s.witness.Changed; { // Files' times are coarse.
		info, err := os.Stat(path)
		check(t, err)
		check(t, os.Chmod(path, info.Mode()))
		changed, err = changedAt(path)
		check(t, err)
	}
	if m.open(0).copied {
		t.Error("it takes its own folder for a copy")
	}
}

// A copy may have run meanwhile. Setting the modes afterwards must not hide that.
func TestAWitnessThatWasMovedAwayAndBackShowsACopy(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 1)
	s := m.open(0)
	m.poll(s)
	path, aside := s.witness.path(s.Dir), filepath.Join(t.TempDir(), "aside")
	for undisturbed(s.Dir) { // Files' times are coarse.
		check(t, os.Rename(path, aside))
		check(t, os.Rename(aside, path))
	}
	check(t, os.Chmod(path, 0o700))
	for start := range 2 {
		if s = m.open(0); !s.copied {
			t.Fatalf("at start %d it passes for the original", start)
		}
		m.poll(s)
	}
}
