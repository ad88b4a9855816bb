package plane

// This file keeps the peer's own Statement true, and lowers it as Levels come: rules 10 and 11.

import (
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// A level says that this peer has all that another had for it at some time.
type level struct {
	calledAt time.Duration
	Statement
}

func calledAt(call uint64) time.Duration { return time.Duration(call-1) * time.Millisecond }

// call asks a link for a Level.
func (p *Plane) call(l *link) {
	if f := l.follower; f != nil {
		f.call, f.ackDue = uint64(p.now.Mono.Milliseconds())+1, true
	}
}

// era returns the Era of the version in force.
func (p *Plane) era() *Era { return &p.statement.Eras[len(p.statement.Eras)-1] }

// floor returns the first epoch whose reports a tally can need.
func (p *Plane) floor() uint64 {
	return max(1, rules.Before(p.now.Epoch, p.seat.Rules.Reach()+rules.Retain))
}

// recallStatement reads the one on the disk, and raises it by what the start says of that disk.
func (p *Plane) recallStatement() {
	state := p.Shelves.State()
	in := wire.NewReader(state)
	p.statement = readStatement(in)
	switch unread := in.End() != nil; {
	case state == nil && p.Start == FirstRun:
	case unread || p.Start == Lost || p.Shelves.Damaged():
		p.statement = Statement{Lost: Never, Rebooted: Never}
	case p.Start == Rebooted:
		p.Doubt()
	}
	p.damaged = p.Shelves.Damaged()
	p.saveStatement()
}

// Doubt says that the disk may be a snapshot.
func (p *Plane) Doubt() {
	p.statement.Rebooted = Never
	if len(p.statement.Eras) > 0 {
		p.era().Doubt = Never
	}
	p.saveStatement()
}

func (p *Plane) saveStatement() { p.Shelves.SetState(p.statement.Pack()) }

// beginEra fixes what the peer has said of the last version.
func (p *Plane) beginEra() {
	r := p.seat.Rules.Roster
	if eras := p.statement.Eras; len(eras) > 0 && eras[len(eras)-1].Version == r.Version {
		return
	}
	e := p.statement.Under(r)
	if len(p.statement.Eras) > 0 { // A peer that its mates have mended since a loss or a reboot had yet to serve any later version then.
		last := p.era()
		e.Own, e.Doubt = lo.Ternary(last.Own < p.statement.Lost, 0, e.Own), min(e.Doubt, last.Doubt)
	}
	e.Past = 0
	if r.Version > 1 {
		e.Past = max(e.Own, max(r.FromEpoch, p.now.Epoch)+pastMargin)
	}
	eras := append(slices.Clone(p.statement.Eras), e)
	p.statement.Eras = eras[max(0, len(eras)-maxEras):]
	p.saveStatement()
}

// checkDisk takes damage that has just been found for a loss.
func (p *Plane) checkDisk() {
	if p.damaged || !p.Shelves.Damaged() {
		return
	}
	p.damaged, p.lostAt = true, p.now.Mono
	p.statement = Statement{Lost: Never, Rebooted: Never}
	p.beginEra()
	p.forgetTables()
	for _, l := range p.active {
		l.server, l.follower, l.seals = nil, nil, nil
	}
	clear(p.levels)
}

// dateLosses waits for the clock to be borne out, since one that is slow would hide a loss.
func (p *Plane) dateLosses() {
	s, e := &p.statement, p.era()
	if !p.now.Connected || p.now.ClockIsWrong || s.Lost != Never && s.Rebooted != Never {
		return
	}
	untouched := p.epochAfter(3*clock.Skew) + 1
	for _, epoch := range []*uint64{&s.Lost, &s.Rebooted, &e.Own, &e.Doubt} {
		if *epoch == Never {
			*epoch = untouched
		}
	}
	if e.Past == Never {
		e.Past = untouched + pastMargin
	}
	p.saveStatement()
}

// callForLevels does so on the links whose statements this peer is waiting for.
func (p *Plane) callForLevels() {
	e, floor := *p.era(), p.floor()
	for _, l := range p.active {
		if l.follower == nil {
			continue
		}
		_, heard := p.levels[l.id]
		wanted := l.mate && (!p.levelled || e.latest() > floor) || l.onPath() && e.Own > floor || !heard && p.inheritsFrom(l.id)
		if call := l.follower.call; wanted && (call == 0 || p.now.Mono >= calledAt(call)+callEvery) {
			p.call(l)
		}
	}
}

// heardSince returns the statements of the Levels that were called for from some time on, and this peer's own.
func (p *Plane) heardSince(since time.Duration) hearing {
	h := hearing{p.seat.Self: p.statement}
	for id, l := range p.levels {
		if l.calledAt >= since {
			h[id] = l.Statement
		}
	}
	return h
}

// levelWithMajority says whether the peer has all that its committee had saved at some time.
func (p *Plane) levelWithMajority(since time.Duration) bool {
	level := 1
	for _, id := range p.seat.Router.Mates {
		if l, found := p.levels[id]; found && l.calledAt >= since {
			level++
		}
	}
	return level >= p.seat.Rules.Layout.Majority(p.committee)
}

// mend lowers the statement. The reports that it vouches for are logged before it, so no crash can keep it without them.
func (p *Plane) mend() {
	e, floor := p.era(), p.floor()
	p.levelled = p.levelled || p.levelWithMajority(0)
	if e.latest() <= floor {
		return
	}
	before, since := *e, time.Duration(0)
	if p.heardSince(0).of(p.seat.Rules, p.committee).sure() {
		e.Doubt = 0
	}
	if e.Own > floor {
		since = p.lostAt + SealLife
	}
	heard := p.heardSince(since)
	mates := heard.of(p.seat.Rules, p.committee)
	p.heardAll = len(mates.eras) == mates.size && p.heardPath(heard)
	if p.heardAll || p.heardPath(heard) && p.now.Mono >= p.lostAt+mendEpochs*p.seat.EpochLength() {
		e.Own = min(e.Own, max(floor, mates.vouches(ownOf)))
		e.Past = min(e.Past, max(floor, mates.vouches(func(e Era) uint64 { return e.Past })))
	}
	if e.Past > floor && p.inherits() {
		e.Past = min(e.Past, max(floor, p.covers(p.heardSince(0), p.version()-1, floor, everyCommittee)))
	}
	if *e != before {
		p.saveStatement()
	}
}

// heardPath says whether a peer that has lost its disk is Level with a third of the peers on its path, who carried what it lost.
func (p *Plane) heardPath(heard hearing) bool {
	path := lo.Filter(p.streams, func(l *link, _ int) bool { return l.onPath() })
	return p.era().Own <= p.floor() || 3*lo.CountBy(path, func(l *link) bool { return lo.HasKey(heard, l.id) }) >= len(path)
}

func everyCommittee(v *rules.Version) scope {
	all := lo.Range(v.Layout.Committees())
	return scope{all, all}
}
