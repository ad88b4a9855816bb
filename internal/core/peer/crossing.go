package peer

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// oldMajorityIsAway is Feed.OldMajorityIsAway. A majority of one version need not meet a majority of the next.
// So for as long as an earlier version's entries can be live, the peer wants to have been level with half of it, once, under the later one.
// For a version that had begun before its start, it takes its neighbours' word that they have been. An older word might be from before the version.
func (p *Peer) oldMajorityIsAway() bool {
	t := p.inForce()
	p.stopped[t.version()+1] = p.feed.Updates.Unsure // The next version must not end a doubt by taking the absent out of the count.
	if own, old := p.ownTerm(), t.rules.Roster; !t.seated() {
		// A newcomer's neighbours are those of its own version, before that has begun.
		stayed, _ := slices.BinarySearch(own.rules.Roster.IDs(), old.NextID)
		return own.seated() && own.version() > t.version() && 2*p.awayOf(old, stayed) > old.Len()
	}
	for version := t.version(); ; version-- {
		old, next := p.rosters.Version(version-1), p.rosters.Version(version)
		if old == nil || p.now.Epoch >= next.FromEpoch+rules.Handover+rules.Retain {
			return false
		}
		if p.crossed[version] {
			continue
		}
		stayed, _ := slices.BinarySearch(t.rules.Roster.IDs(), old.NextID)
		away, left := p.awayOf(old, stayed), old.Len()-stayed
		// With an empty disk among them the old jurors can be a majority again, and their updates hide that they had stopped.
		p.stopped[version] = p.now.Epoch <= next.FromEpoch+rules.Retain && (p.stoppedJustBefore(old, next) || p.stopped[version] && away > 0)
		if 2*(away+left) <= old.Len() || version <= p.startedUnder && p.feed.Vouched {
			p.crossed[version] = p.now.Wall.After(p.cfg.Genesis.StartOf(next.FromEpoch).Add(params.Silence)) // A cut takes so long to show.
		} else if 2*away > old.Len() || p.stopped[version] {
			return true
		}
	}
}

// awayOf returns about how many of those who have stayed since an earlier version the peer is not level with. Its neighbours are its sample.
// One that is not sure counts as away, as this peer may: it can have lost what it had.
func (p *Peer) awayOf(old *roster.Roster, stayed int) int {
	sample, away := 0, 0
	if p.self < old.NextID {
		if sample++; !p.feed.Updates.Complete && !p.feed.FirstStart {
			away++
		}
	}
	for _, id := range p.neighbours() {
		if id < old.NextID {
			if sample++; !p.heard(id) || p.links.Unsure(id) || !p.feed.Updates.Level(p.now.Mono, id) {
				away++
			}
		}
	}
	return stayed * away / max(1, sample)
}

// stoppedJustBefore says that a version's updates stopped coming after the next must have been made.
// Those who have left may then have been at work behind a cut. A version that is made during an outage is the authorities' word that they were not.
func (p *Peer) stoppedJustBefore(old, next *roster.Roster) bool {
	g, last := p.cfg.Genesis, p.feed.Last[old.Version]
	return last.Before(g.StartOf(next.FromEpoch).Add(-params.Fresh/2)) &&
		!last.Before(g.StartOf(max(1, rules.Before(next.FromEpoch, roster.Notice-1))))
}
