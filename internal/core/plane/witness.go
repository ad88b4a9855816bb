package plane

// This file mends a committee that has lost too many disks to vouch for itself. Every report is also sent to a second
// committee, so a peer that was in touch all along has what the first one saved: see journal/vouching.md.

import (
	"time"

	"github.com/samber/lo"
)

// watchStreams raises Missed while a peer on the path is absent, or a majority of the committee. Those may be cut off, and saving reports.
func (p *Plane) watchStreams() {
	e, mates, path := p.era(), 0, 0
	for _, l := range p.streams {
		if absent := p.now.Mono > max(l.heardAt, p.adoptedAt)+briefAbsence; absent && l.mate {
			mates++
		} else if absent {
			path++
		}
		if p.heard(l.id) {
			l.heardAt = p.now.Mono
		}
	}
	missed := e.Missed
	if path > 0 || mates >= p.seat.Rules.Layout.Majority(p.committee) {
		missed, p.missedAt = Never, p.now.Mono
	} else if missed == Never && p.now.Connected && !p.now.ClockIsWrong {
		missed = p.untouched()
	}
	if missed != e.Missed {
		e.Missed = missed
		p.saveStatement()
	}
	if p.seeksWitness() {
		p.pollStreams()
	}
}

func (p *Plane) seeksWitness() bool { return p.era().Missed != Never && p.era().steady() > p.floor() }

// pollStreams calls for Levels ever more seldom, since a loss may last for a whole window.
func (p *Plane) pollStreams() {
	gap := min(max(callEvery, (p.now.Mono-max(p.missedAt, p.cutAt))/4), p.seat.EpochLength())
	for _, l := range p.streams {
		if f := l.follower; f != nil && (f.call == 0 || p.now.Mono >= calledAt(f.call)+gap) {
			p.call(l)
		}
	}
}

// takeWitness lowers the statement once the whole path is Level. The witness is all of that path, or any one mate if all are heard.
func (p *Plane) takeWitness(e *Era, floor uint64) {
	path, whole := p.pathSince(p.missedAt)
	if !whole {
		return
	}
	mates := p.matesSince(p.missedAt)
	witnessed := func(from func(Era) uint64) uint64 {
		steady := func(e Era) uint64 { return max(floor, from(e), e.steady()) }
		byMate, byPath := lo.Min(epochsOf(mates.eras, steady)), lo.Max(epochsOf(path, steady))
		return min(lo.Ternary(mates.whole(), byMate, Never), lo.Ternary(len(path) > 0, byPath, Never))
	}
	if e.Own > floor && p.seat.Sizes().Hops == 1 { // Otherwise the path only carries, and has inherited nothing for this committee.
		e.Past = min(e.Past, witnessed(pastOf))
	}
	e.Own = min(e.Own, witnessed(ownOf))
	// It has missed nothing, if those that it could not hear have lost nothing.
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
