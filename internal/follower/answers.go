package follower

import (
	"errors"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// ErrNotMember refuses what only a member can do.
var ErrNotMember = errors.New("this node is a follower; ask a member")

// Observe discards a sighting, which counts in no epoch. It does not refuse
// it, since mail filters report and look up in one call.
func (*Follower) Observe(clock.Time, evidence.Item, []byte) (epoch uint64, err error) { return 0, nil }

// ObserveLate discards one too.
func (*Follower) ObserveLate(clock.Time, evidence.Item, []byte, time.Duration) (epoch uint64, err error) {
	return 0, nil
}

// HasRoom is always so, since nothing is kept.
func (*Follower) HasRoom(clock.Time, []evidence.Item) bool { return true }

// SureOfClock is always so, since nothing is dated.
func (*Follower) SureOfClock(clock.Time) bool { return true }

// Screen refuses nothing.
func (*Follower) Screen(clock.Time, []evidence.Item, int) error { return nil }

// Expect does nothing, as no stamp is checked.
func (*Follower) Expect(clock.Time, []evidence.Report) {}

// Hasten does nothing, as a follower makes no reports.
func (*Follower) Hasten(evidence.Item) {}

// Appended returns a mark that is always durable.
func (*Follower) Appended() peer.Mark { return 0 }

// Report finds none.
func (*Follower) Report(evidence.Item, uint64) (peer.Report, bool) { return peer.Report{}, false }

// AskTally fails: only members can reach a committee.
func (*Follower) AskTally(clock.Time, evidence.Item, uint64) (question uint64, err error) {
	return 0, ErrNotMember
}

// Certificate returns that of a listed item's entry.
func (f *Follower) Certificate(item evidence.Item) (peer.Certificate, bool) {
	entry, u, found := f.feed.FindItem(item)
	if r := f.rosters.Version(u.Version); r != nil {
		f.open(r)
	}
	if !found || f.versions[u.Version] == nil {
		return peer.Certificate{}, false
	}
	return peer.Certificate{Entry: entry, Update: u, Jury: f.versions[u.Version].panels.Of(u.Epoch, u.Jury), Head: f.feed.LastHead(u.Version)}, true
}

// Status describes the follower, with its hosts as its neighbours.
func (f *Follower) Status(now clock.Time) peer.Status {
	f.advance(now)
	s := f.Describe(f.now, f.survey, f.rosters.At(f.now.Epoch), slices.Sorted(slices.Values(f.hosts.ids())))
	s.Roles, s.Counters = []string{"follower"}, map[string]uint64{"updates": f.updates, "bans": f.bans}
	return s
}
