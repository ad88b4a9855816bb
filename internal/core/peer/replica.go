package peer

import (
	"cmp"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/feed"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// Replica is the part of a Machine that members and followers have alike.
type Replica struct {
	rosters *roster.Chain
	disk    *store.Disk
	feed    *feed.Feed
	links   *route.Links
}

// NewReplica returns one that answers from its owner's parts.
func NewReplica(rosters *roster.Chain, disk *store.Disk, f *feed.Feed, links *route.Links) Replica {
	return Replica{rosters, disk, f, links}
}

// Standing returns the epoch, and what tells whether the list is stale.
func (r *Replica) Standing() Standing { return r.feed.Standing }

// List returns the popular list.
func (r *Replica) List() *list.List { return r.feed.List }

// Head returns the head with a digest.
func (r *Replica) Head(digest [32]byte) (rules.Update, bool) { return r.feed.FindHead(digest) }

// Durable returns the mark up to which the log is safe.
func (r *Replica) Durable() (Mark, error) { return r.disk.Durable() }

// Roster returns a version, the latest for 0, or nil.
func (r *Replica) Roster(version uint64) *roster.Roster {
	return r.rosters.Version(cmp.Or(version, r.rosters.Latest().Version))
}

// Chain returns a copy of the versions that are kept.
func (r *Replica) Chain() *roster.Chain { return r.rosters.Clone() }

// Describe returns the part of a Status that needs no seat.
func (r *Replica) Describe(now role.Moment, survey route.Survey, own *roster.Roster, neighbours []roster.ID) Status {
	s := Status{
		RosterVersion: own.Version, Peers: own.Len(), Sizes: own.Sizes, RoundTrip: now.RoundTrip, ClockIsWrong: survey.ClockIsWrong(now.Time),
		Neighbours: neighbours, Linked: lo.CountBy(neighbours, r.links.IsUp), Links: r.links.Len(),
		Listed: r.feed.List.Len(), LogDamaged: r.disk.Damaged,
	}
	if r.feed.NewestAt > 0 {
		s.UpdateAge = now.Mono - r.feed.NewestAt
		s.UpdateLag = now.Wall.Add(-s.UpdateAge).Sub(r.feed.Newest)
	}
	for _, id := range neighbours {
		if !r.links.Heard(now.Mono, id) {
			s.Silent = append(s.Silent, id)
		}
	}
	return s
}
