package follower

import (
	"errors"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// ErrNotMember refuses what only a member can do.
var ErrNotMember = errors.New("this node is a follower; ask a member")

// Observe discards a sighting, which counts in no epoch. It does not refuse
// it, since mail filters report and look up in one call.
func (*Follower) Observe(clock.Time, evidence.Item, []byte) (epoch uint64, err error) { return 0, nil }

// Claim discards one too.
func (*Follower) Claim(clock.Time, evidence.Item, time.Duration) (epoch uint64, err error) {
	return 0, nil
}

// TickGoesFirst is false: it takes no mail.
func (*Follower) TickGoesFirst(int) bool { return false }

// HasRoom is always so, since nothing is kept.
func (*Follower) HasRoom(clock.Time, []evidence.Item) bool { return true }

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
	entry, listed := f.feed.List.Lookup(item)
	if !listed {
		return peer.Certificate{}, false
	}
	u, found := f.feed.Find(entry)
	if r := f.rosters.Version(u.Version); r != nil {
		f.open(r)
	}
	if !found || f.versions[u.Version] == nil {
		return peer.Certificate{}, false
	}
	return peer.Certificate{Entry: entry, Update: u, Jury: f.versions[u.Version].panels.Of(u.Epoch, u.Jury)}, true
}

// Status describes the follower, with its hosts as its neighbours.
func (f *Follower) Status(now clock.Time) peer.Status {
	f.advance(now)
	r := f.rosters.At(f.now.Epoch)
	s := peer.Status{
		RosterVersion: r.Version, Peers: r.Len(), Sizes: r.Sizes, Roles: []string{"follower"},
		RoundTrip: f.survey.RoundTrip, Neighbours: slices.Sorted(slices.Values(f.hosts.ids())), ClockIsWrong: f.survey.ClockIsWrong(now),
		Links: f.links.Len(), Listed: f.feed.List.Len(), LogDamaged: f.disk.Damaged,
		Counters: map[string]uint64{"updates": f.updates, "bans": f.bans},
	}
	if f.feed.NewestAt > 0 {
		s.UpdateAge = now.Mono - f.feed.NewestAt
		s.UpdateLag = now.Wall.Add(-s.UpdateAge).Sub(f.feed.Newest)
	}
	for _, id := range s.Neighbours {
		if f.links.IsUp(id) {
			s.Linked++
		}
		if !f.links.Heard(now.Mono, id) {
			s.Silent = append(s.Silent, id)
		}
	}
	return s
}

// Head returns the head with a digest.
func (f *Follower) Head(digest [32]byte) (rules.Update, bool) { return f.feed.FindHead(digest) }
