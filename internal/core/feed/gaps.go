package feed

import (
	"cmp"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// catchUp is how a feed gets from a start, or from gaps, to having what its neighbours have.
type catchUp struct {
	// floor is the highest epoch that the log had at the start, or that has been the EarlyEpoch.
	floor uint64
	// caughtUpIn is the clock's epoch when the list first had no gaps, or 0.
	caughtUpIn uint64

	// A list that has had gaps has none again when it has been level with most neighbours, and has synced what they gave.
	levelWithMost milestone
	// These are for verdict.Evidence.
	vouched, vouchedByHalf, levelWithAll milestone
	hearsNoQuorum                        bool
	// levelWithNearlyAll says that no more neighbours are missing than ordinary churn explains.
	levelWithNearlyAll bool

	// patientUntil is when the peer stops waiting for more than being level with most neighbours.
	// taken is how many updates have come since that was set.
	patientUntil time.Duration
	taken        int
}

// A milestone is since when the peer has been level with some neighbours, and how much it had logged by then.
type milestone struct {
	reached bool
	at      time.Duration
	logged  store.Mark
}

func (f *Feed) pass(m *milestone, now time.Duration, level bool) {
	if level != m.reached {
		*m = milestone{level, now, f.disk.Await()}
	}
}

func (f *Feed) hasSynced(m milestone) bool {
	return m.reached && !f.Standing.Gaps && f.disk.Safe(m.logged)
}

// catchUpAgain gives the list gaps, until the peer is level and synced as after a cut.
func (f *Feed) catchUpAgain() { f.Standing.Gaps, f.levelWithMost = true, milestone{} }

// FindGaps works out whether the list may lack what the neighbours have, on a roster. A follower's neighbours are its hosts.
func (f *Feed) FindGaps(now role.Moment, r *roster.Roster, neighbours []roster.ID, heard func(roster.ID) bool) {
	c := f.compare(now, neighbours, heard)
	f.pass(&f.vouched, now.Mono, 2*c.vouching > c.all)
	f.pass(&f.vouchedByHalf, now.Mono, f.vouched.reached && 2*c.vouching >= r.Len())
	f.pass(&f.levelWithAll, now.Mono, c.level == c.all)
	f.levelWithNearlyAll = c.all-c.level <= c.all/params.CutShare
	_, isMember := r.Member(f.owner.Self)
	self := lo.Ternary(isMember, 1, 0)
	f.hearsNoQuorum = c.all+self == r.Len() && c.heard+self < rules.Quorum(r.Len(), r.Len())
	f.Standing.Gaps = f.hasGaps(now, c, isMember && c.level == r.Len()-1)
	wasOutvoted := f.outvoted
	if f.outvoted = !f.Standing.Gaps && 2*(c.level+c.lingering+c.refuted) < c.all; wasOutvoted && !f.outvoted {
		f.catchUpAgain() // What has ended the doubt may not be synced yet.
	}
	if !f.Standing.Gaps {
		f.caughtUpIn = cmp.Or(f.caughtUpIn, now.Epoch)
	}
}

// A comparison counts a peer's neighbours: those that it hears, that it is level with, and that also say they are sound.
type comparison struct {
	all, heard, level, vouching int
	// lingering counts the others that were level until their links were reset. They keep a list from having gaps, but end none.
	lingering int
	// disputing counts the others that have lately sent an update which was refused.
	disputing int
	// refuted counts the others that have only failed to serve what a much later firm head does without.
	refuted int
	// awaited says that the list had gaps, and some other neighbour is still serving it.
	awaited bool
}

func (f *Feed) compare(now role.Moment, neighbours []roster.ID, heard func(roster.ID) bool) comparison {
	c := comparison{all: len(neighbours)}
	for _, id := range neighbours {
		if heard(id) || f.Lingers(now.Mono, id) {
			c.heard++
		}
		if !heard(id) || !f.Updates.Level(now.Mono, id) {
			if heard(id) && f.disputing(now.Mono, id) {
				c.disputing++
			} else if heard(id) && now.Mono <= f.heads.firm.FreshUntil() && f.Updates.LevelButFor(f.heads.firm.Made-params.OweAfter, now.Mono, id) {
				c.refuted++
			} else if !f.Standing.Gaps && f.Lingers(now.Mono, id) {
				c.lingering++
			}
			c.awaited = c.awaited || f.Standing.Gaps && f.Updates.Awaited(now.Mono, id)
			continue
		}
		if c.level++; f.Updates.Vouches(id) {
			c.vouching++
		}
	}
	return c
}

// hasGaps wants the peer to be level with most of its neighbours. After a start or a cut those may be liars and
// peers that are behind too, so then it also waits for every neighbour that is still serving it, and for its own disk.
//
// A neighbour that has just started may have an empty disk, and be about to fetch from peers farther off, if there are any. So a starting peer
// waits for more while most of its neighbours are such. It cannot wait for ever: after a total outage they all are.
func (f *Feed) hasGaps(now role.Moment, c comparison, levelWithEveryMember bool) bool {
	hadGaps := f.Standing.Gaps
	most := c.level > 0 && 2*(c.level+c.lingering+c.refuted+c.disputing) >= c.all
	unsure := f.caughtUpIn == 0 && 2*c.vouching < c.all && !levelWithEveryMember
	patient := f.patient(now, most)
	waiting := patient && (c.awaited || unsure)
	if f.pass(&f.levelWithMost, now.Mono, most && !waiting); !f.levelWithMost.reached {
		return true
	}
	// Two round trips let the inventories of farther neighbours come. A peer's own slowness makes those seem long, so they count for a second at most.
	return hadGaps && (now.Mono < f.levelWithMost.at+min(2*now.RoundTrip, params.Heartbeat) || !f.disk.Safe(f.levelWithMost.logged))
}

// patient says whether more is still worth waiting for. A liar can seem to serve for ever, so once
// the peer is level with most neighbours, only new updates buy time: as much as a fetch allows each.
func (f *Feed) patient(now role.Moment, levelWithMost bool) bool {
	limit := now.Mono + params.Lag
	bought := time.Duration(f.taken) * 2 * now.RoundTrip / params.FetchWindow
	f.patientUntil, f.taken = min(limit, f.patientUntil+bought), 0
	if !levelWithMost {
		f.patientUntil = limit
	}
	return now.Mono < f.patientUntil
}
