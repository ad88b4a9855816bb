package reporter

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// cuts notices when a part of the network is out of reach, even from the side that has most of it.
// Liars on this side can then sign for a report that no honest member gets, and its probes are lost too.
// A start is like a cut: its first reports leave before all links are up.
type cuts struct {
	usual   int           // how many neighbours are heard when there is no cut
	wholeAt time.Duration // when there was last no cut,
	cutAt   time.Duration // and when there last was one

	lowest   int           // the fewest that have been heard since the last heal
	healedAt time.Duration // when that was

	// relinkedAt is when each neighbour's link last came up. Whatever was on the one before may be lost.
	relinkedAt     map[roster.ID]time.Duration
	lastRelinkedAt time.Duration
}

// LinkUp notes a new link to a neighbour.
func (r *Reporter) LinkUp(now role.Moment, id roster.ID) {
	r.cuts.relinkedAt[id], r.cuts.lastRelinkedAt = now.Mono, now.Mono
}

// watchCuts takes a loss of neighbours for a cut, until it has outlasted every open epoch. It takes a gain
// for a heal, even if some stay away: liars that fall silent must not hide the end of a real cut.
func (r *Reporter) watchCuts(now role.Moment) {
	c, churn := &r.cuts, len(r.seat.Router.Neighbours)/params.CutShare
	if c.lowest = min(c.lowest, now.Heard); now.Heard > c.lowest+churn {
		c.lowest, c.healedAt = now.Heard, now.Mono
	}
	switch {
	case now.Heard >= c.usual-churn:
		if c.wholeAt < c.cutAt {
			c.lowest, c.healedAt = now.Heard, now.Mono
		}
		c.usual, c.wholeAt = max(c.usual, now.Heard), now.Mono
	case now.Mono-c.wholeAt > (1+rules.Window)*r.seat.EpochLength():
		c.usual = now.Heard
	default:
		c.cutAt = now.Mono
	}
}

// reviewProbes has reports probed again if a cut has healed since they were last sent, and forgets them once there is no cut.
// A cut takes params.Silence to show, so it waits that long after a probe. Links come back over a heartbeat or so.
func (d *dispatch) reviewProbes() {
	r, c, now := d.Reporter, &d.cuts, d.now
	for r.probed.Len() > 0 && d.hasRoom() && now.Mono >= max(r.probed.Front().probedAt+params.Silence, c.healedAt+params.Heartbeat) {
		switch {
		case c.healedAt > r.probed.Front().sentAt:
			r.probes.Push(r.probed.Pop())
		case c.wholeAt == now.Mono:
			d.probeRelinked(r.probed.Pop())
		default:
			return
		}
	}
}

// probeRelinked probes the paths whose first link has broken since a report was sent. That may have been its only honest path.
func (d *dispatch) probeRelinked(a *attempt) {
	if d.cuts.lastRelinkedAt+params.MaxRoundTrip <= a.sentAt {
		return
	}
	report, intact := d.read(a.epoch, a.record)
	if !intact {
		return
	}
	layout, home := d.seat.Rules.Layout, d.seat.Rules.Assign(report.Item).Home
	for path := range layout.Paths() {
		way := wire.Message{}.Along(path, d.seat.Self, layout.At(home, path))
		first := d.seat.Router.Next(way, func(roster.ID) bool { return true })
		// A new link is not used until it has had a round trip.
		if at, linked := d.cuts.relinkedAt[first]; linked && at+params.MaxRoundTrip > a.sentAt {
			d.send(wire.Probe, report, a.epoch, home, path)
		}
	}
}
