package plane

// This file mends a committee that has lost too many disks to vouch for itself. Whatever it saved is also at a second
// committee or at its holder's, so the peers of those that were in touch all along have that: see journal/vouching.md.

import (
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// hasLeft says whether a report may be saved by its holder's own committee, or by a spare. Most neighbours must have been
// heard since it was sent on, and not only mates. Otherwise nobody would know of it if the signers lost their disks.
func (p *Plane) hasLeft(a *ask) bool {
	sentBy := a.began + beat
	if !p.seated() || p.now.Mono < sentBy {
		return !p.seated()
	}
	neighbours := p.seat.Router.Neighbours
	heard := lo.Filter(neighbours, func(id roster.ID, _ int) bool { return p.Links.Heard(max(p.now.Mono, sentBy+params.Silence), id) })
	return 2*len(heard) >= len(neighbours) && !lo.EveryBy(heard, p.seat.Router.IsMate)
}

// keepersFail says that a report can only wait for that, since its home and twin are the holder's own or give no receipts.
func (p *Plane) keepersFail(item evidence.Item) bool {
	failing := placesUnder(p.seat.Rules, item).where(func(committee int) bool { return committee == p.committee || p.failing(committee) })
	return failing&ToKeepers == ToKeepers
}

// diskIsOut says that the peer may take no more reports. It then misses as much as if it were away.
func (p *Plane) diskIsOut() bool {
	_, failure := p.Disk.Durable()
	return failure != nil || p.takes(spent) || p.Disk.Syncing(p.now.Mono) > longestSync
}

// noteReset takes any end of a mate's link for an absence. However soon that is back, it may have had a report saved meanwhile.
func (p *Plane) noteReset(l *link) {
	if slices.Contains(p.ending.mates, l.id) {
		p.ending = ending{}
	}
	if l.mate {
		p.watchMates()
	}
}

// watchMates raises Missed while a mate is absent. That may be cut off, and have its reports saved.
func (p *Plane) watchMates() {
	e, absent := p.era(), p.diskIsOut() || !p.hearsAllMates()
	missed := e.Missed
	if absent {
		missed, p.missedAt = Never, p.now.Mono
	} else if missed == Never && p.now.Connected && !p.now.ClockIsWrong {
		missed = p.untouched()
	}
	if missed != e.Missed {
		e.Missed = missed
		p.saveStatement()
	}
	p.confirmEnding()
	if p.seeksBystander() {
		p.pollStreams()
	}
}

func (p *Plane) hearsAllMates() bool {
	return lo.EveryBy(p.streams, func(l *link) bool { return !l.mate || l.up && p.heard(l.id) })
}

// An ending is the Missed of the last version, while that is withheld. Peers that were cut off in its last seconds can go on
// saving reports under it. So it stands only once all former mates have been heard since the next began, with no link reset.
type ending struct {
	missed uint64
	mates  []roster.ID // nil unless it waits
}

// endingOf is for a peer that is about to adopt some version. It has no word if any mate is away just then.
func (p *Plane) endingOf(next uint64) ending {
	if !p.seated() || next == p.version() || !p.hearsAllMates() {
		return ending{}
	}
	return ending{p.era().Missed, p.seat.Router.Mates}
}

func (p *Plane) confirmEnding() {
	begun := p.adoptedAt + 2*clock.Skew // by every honest clock
	heard := func(id roster.ID) bool { return p.Links.Heard(max(p.now.Mono, begun+params.Silence), id) }
	if eras := p.statement.Eras; p.ending.mates != nil && p.now.Mono >= begun && lo.EveryBy(p.ending.mates, heard) {
		eras[len(eras)-2].Missed, p.ending = p.ending.missed, ending{}
		p.saveStatement()
	}
}

// stoodBy returns the first epoch from which all that a former version saved has been handed over, whatever disks were lost since.
// That takes the word of every member that still has its disk, and each committee must have one.
func (p *Plane) stoodBy(h hearing, v *rules.Version) (from uint64) {
	for index := range v.Layout.Committees() {
		bystanders := 0
		for _, id := range v.Layout.Members(index) {
			s, heard := h[id]
			if !heard {
				return Never
			}
			e := s.Under(v.Roster)
			if wiped := s.Lost > p.floor() && e.Past == Never && s.Released < e.Version; !wiped {
				from, bystanders = max(from, e.steady()), bystanders+1
			}
		}
		if bystanders == 0 {
			return Never
		}
	}
	return from
}

// slowRowsWait says that a neighbour has more of those than the peer has taken. No Level covers them, and a seal may have saved any, far ahead of its stream.
// Until they have come, the peer neither gives a bystander's word nor takes one.
func (p *Plane) slowRowsWait() bool {
	hasRows := func(pg *page) bool { return pg.rows.n > 0 }
	return slices.ContainsFunc(p.active, func(l *link) bool {
		return l.follower != nil && slices.ContainsFunc(l.follower.pages[SlowLane], hasRows)
	})
}

func (p *Plane) seeksBystander() bool { return p.era().Missed != Never && p.era().steady() > p.floor() }

// pollStreams calls for Levels ever more seldom, since a loss may last for a whole window.
func (p *Plane) pollStreams() {
	gap := min(max(callEvery, (p.now.Mono-max(p.missedAt, p.cutAt))/4), p.seat.EpochLength())
	for _, l := range p.streams {
		if f := l.follower; f != nil && (f.call == 0 || p.now.Mono >= calledAt(f.call)+gap) {
			p.call(l)
		}
	}
}

// takeBystander lowers the statement once the whole path is Level. The bystander is all of that path, or over a third of the mates if all are heard.
func (p *Plane) takeBystander(e *Era, floor uint64) {
	mates := p.matesSince(p.missedAt)
	if mates.whole() { // They have come back with their disks.
		e.Missed = min(e.Missed, max(floor, mates.lost))
	}
	path, whole := p.pathSince(p.missedAt)
	if !whole {
		return
	}
	waits := p.slowRowsWait()
	seen := func(from func(Era) uint64) uint64 {
		steady := func(e Era) uint64 { return max(floor, from(e), e.steady()) }
		byMates, byPath := uint64(Never), lo.Ternary(len(path) > 0, lo.Max(epochsOf(path, steady)), Never)
		if mates.whole() {
			byMates = slices.Sorted(slices.Values(epochsOf(mates.eras, steady)))[mates.size/3]
		}
		return lo.Ternary(waits, Never, min(byMates, byPath))
	}
	if e.Own > floor && p.seat.Sizes().Hops == 1 { // Otherwise the path only carries, and has inherited nothing for this committee.
		e.Past = min(e.Past, seen(pastOf))
	}
	e.Own = min(e.Own, seen(ownOf))
	// What a mate has lost is back from its signers, if those have lost nothing.
	e.Missed = min(e.Missed, max(floor, mates.vouches(ownOf), lo.Max(epochsOf(path, ownOf))))
}

// pathSince returns what the peers on this one's path have stated from some time on, if all have.
func (p *Plane) pathSince(since time.Duration) (eras []Era, whole bool) {
	heard := p.heardSince(since)
	for _, l := range p.streams {
		s, stated := heard[l.id]
		switch {
		case l.mate:
		case !stated:
			return nil, false
		default:
			eras = append(eras, s.Under(p.seat.Rules.Roster))
		}
	}
	return eras, true
}

func epochsOf(eras []Era, from func(Era) uint64) []uint64 {
	return lo.Map(eras, func(e Era, _ int) uint64 { return from(e) })
}
