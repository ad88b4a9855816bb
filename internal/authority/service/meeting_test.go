package service

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/council"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
)

// meeting steps the services of a hall by a clock of its own. They hear each other without connections.
type meeting struct {
	*hall
	now time.Time
}

func newMeeting(t *testing.T, authorities int) *meeting {
	h := newHall(t, authorities, authorities, 5*time.Minute)
	for i := range authorities {
		h.configure(i)
	}
	return &meeting{h, time.Now()}
}

func (m *meeting) open(i int) *service {
	s, err := open(m.folder(i), slog.New(slog.DiscardHandler))
	check(m.t, err)
	return s
}

// poll has some services hear each other, and step.
func (m *meeting) poll(services ...*service) {
	m.now = m.now.Add(services[0].poll)
	for _, s := range services {
		for _, other := range services {
			if next := other.Roster(s.Roster(0).Version + 1); next != nil {
				check(m.t, s.AddRoster(next))
			}
			if other != s && s.session != nil && other.session != nil && s.session.version == other.session.version {
				s.session.hear(other.key.Public(), other.session.State())
			}
		}
	}
	for _, s := range services {
		check(m.t, s.step(m.now))
	}
}

// sit polls for some epochs, or until the first of the services has a new version. It reports which.
func (m *meeting) sit(epochs time.Duration, services ...*service) (made bool) {
	before := services[0].Roster(0)
	for end := m.now.Add(epochs * m.genesis.Epoch); m.now.Before(end) && services[0].Roster(0) == before; {
		m.poll(services...)
	}
	return services[0].Roster(0) != before
}

func (m *meeting) expel(peer int, by ...int) {
	for _, i := range by {
		check(m.t, Vote(m.folder(i), change.Change{Kind: change.Expel, Key: m.peers[peer].Public()}))
	}
}

// hurried polls until something is done, while the fourth authority lies.
// Its applicant asks two honest authorities of three, which then vote without waiting for the gap. The liar never lets it in, and
// has a member ask those two to move. So each version is replaced before the third authority's gap is over. An honest member waits to move too.
func (m *meeting) hurried(done func(*service) bool) (inThreeHours bool) {
	const liar = 3
	honest := m.withAGap(liar)
	applicant := m.invitation(liar, "invitation").Apply(m.net, authoritytest.Card("applicant"))
	for end := m.now.Add(3 * DefaultConfig().Gap.Duration); m.now.Before(end); m.poll(honest...) {
		if done(honest[0]) {
			return true
		}
		for i, s := range honest {
			move := liarsMove(m.peers[0].Public(), s.base)
			s.registry.Hold(change.Change{Kind: change.Move, Key: m.peers[1].Public(), Address: "moved.invalid:7400"}, m.now)
			if i < 2 {
				s.registry.Hold(applicant, m.now)
				s.registry.Hold(move, m.now)
			}
			ballot := s.base.Sign(m.keys[liar], change.Ballot{Epoch: m.genesis.EpochAt(m.now), Changes: []change.Change{move}})
			s.session.hear(m.keys[liar].Public(), council.State{Ballot: &ballot})
		}
	}
	return false
}

// A fifth of a second to save a vote and be heard is what a spinning disk and a far link take.
func TestAuthoritiesWithSlowDisksMakeAVersionWhereEpochsAreShort(t *testing.T) {
	t.Parallel()
	m := &meeting{newHall(t, 4, 4, 2*time.Second), time.Now()}
	var services []*service
	for i := range 3 {
		m.configure(i)
		m.expel(5, i)
		services = append(services, m.open(i))
		services[i].poll = 200 * time.Millisecond
	}
	if !m.sit(10, services...) || has(m.peers[5])(services[0].Roster(0)) {
		t.Error("three of four have voted for ten epochs to expel a peer, and it is still a member")
	}
}

// Four states are saved one after another within a round, so each sync more stops a network whose disks are that much less slow.
// It is not parallel, since the count is the whole process's.
func TestAVoteWaitsForTheDiskTwice(t *testing.T) {
	m := newMeeting(t, 4)
	s := m.open(0)
	m.poll(s)
	s.session.savedVotes = nil
	mark, before := s.witness.Mark, disk.Syncs()
	check(t, s.sit(m.now))
	if syncs := disk.Syncs() - before; syncs != 2 {
		t.Errorf("it waited %d times, and not once for its votes and once for their folder", syncs)
	}
	if again := m.open(0); again.copied || again.witness.Mark == mark || readMemo(s.Dir) != again.witness.Mark {
		t.Error("the votes have no new witness, or no memo")
	}
}

func TestALiarCannotKeepTheVotesToRemoveItFromMeeting(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 4)
	for i := range 3 {
		check(t, Vote(m.folder(i), change.Change{Kind: change.RemoveAuthority, Key: m.keys[3].Public()}))
	}
	if !m.hurried(func(s *service) bool { return !slices.Contains(s.Policy().Authorities, m.keys[3].Public()) }) {
		t.Errorf("three of four have voted for three hours to remove the liar, and version %d still has it", m.latest(0).Version)
	}
}

func TestALiarCannotKeepAMemberFromMoving(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 4)
	moved := func(s *service) bool {
		member, _ := s.Roster(0).Member(1)
		return member.Address == "moved.invalid:7400"
	}
	if !m.hurried(moved) {
		t.Errorf("a member has asked for three hours to move, and version %d has its old address", m.latest(0).Version)
	}
}

func TestVotesWaitForTheGap(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 4)
	services := m.withAGap(4)
	m.expel(5, 0, 1, 2, 3)
	if m.sit(12, services...) {
		t.Error("they made a version within the gap")
	}
	if !m.sit(3, services...) {
		t.Error("they made no version after the gap")
	}
}

// The file of votes cannot be read just as a version comes.
func TestAPassingReadErrorCostsNoVersion(t *testing.T) {
	m := newMeeting(t, 1)
	s, votes := m.open(0), filepath.Join(m.folder(0), votesFile)
	m.poll(s)
	m.enact(change.Ballot{Reseed: true})
	check(t, s.AddRoster(m.latest(0)))
	check(t, os.Rename(votes, votes+".away"))
	check(t, os.Mkdir(votes, 0o700))
	if s.step(m.now) == nil {
		t.Fatal("the test's setting failed: it could read its votes")
	}
	check(t, os.Remove(votes))
	check(t, os.Rename(votes+".away", votes))
	if m.expel(5, 0); !m.sit(8, s) {
		t.Error("the disk is well again, and it makes no version")
	}
}

// The same, but the liar keeps its ballot to itself, so that only it can lead a version, and leaves out the third authority's.
// Its applicant begins to ask some rounds before its turn.
func TestALiarCannotLeadEveryVersion(t *testing.T) {
	for before := range uint64(4) {
		t.Run(fmt.Sprint(before), func(t *testing.T) {
			t.Parallel()
			const liar = 3
			m := newMeeting(t, 4)
			honest, key := m.withAGap(liar), m.keys[liar]
			for i := range liar {
				check(t, Vote(m.folder(i), change.Change{Kind: change.RemoveAuthority, Key: key.Public()}))
			}
			applicant := m.invitation(liar, "invitation").Apply(m.net, authoritytest.Card("applicant"))
			var lying *council.Council
			var base *change.Base
			asking := false
			for end := m.now.Add(3 * DefaultConfig().Gap.Duration); m.now.Before(end); m.poll(honest...) {
				if base != honest[0].base {
					if base, asking = honest[0].base, false; !slices.Contains(base.Policy.Authorities, key.Public()) {
						return
					}
					lying = council.New(council.Config{Genesis: m.genesis, Network: m.net, Key: key, Base: base}, council.Votes{})
				}
				previous, length := base.Roster.Digest(), int64(council.Round(m.genesis))
				question := sha256.Sum256(append([]byte("members"), previous[:]...))
				leads := (uint64(binary.BigEndian.Uint32(question[:]))+uint64(m.now.UnixNano()/length)+before)%4 == liar
				asking = asking || leads && m.now.After(honest[0].inForceSince()) && m.now.UnixNano()%length < int64(honest[0].poll)
				move := liarsMove(m.peers[0].Public(), base)
				lying.Cast(change.Ballot{Changes: []change.Change{move}})
				for i, s := range honest {
					state := s.session.State()
					if i == 2 {
						state.Ballot = nil
					} else if asking {
						s.registry.Hold(applicant, m.now)
						s.registry.Hold(move, m.now)
					}
					if s.session.version == base.Roster.Version+1 {
						lying.Hear(s.key.Public(), state)
						s.session.hear(key.Public(), council.State{Votes: lying.State().Votes})
					}
				}
				check(t, lying.Step(m.now))
			}
			t.Errorf("three of four have voted for three hours to remove the liar, and version %d still has it", base.Roster.Version)
		})
	}
}

func liarsMove(key sig.PublicKey, base *change.Base) change.Change {
	return change.Change{Kind: change.Move, Key: key, Address: fmt.Sprintf("v%d.invalid:7400", base.Roster.Version)}
}

// withAGap opens the first few services, with the default gap, at version 2. Version 1 has none.
func (m *meeting) withAGap(count int) (services []*service) {
	m.enact(change.Ballot{Reseed: true})
	m.adjust = func(c *Config) { c.Gap = DefaultConfig().Gap }
	for i := range count {
		m.configure(i)
		services = append(services, m.open(i))
	}
	return services
}
