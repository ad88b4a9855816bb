//go:build !streams

package peer

// This file sends copies of reports to the committees of other versions.

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// copyBack sends earlier versions the claims of the first epochs of the one in force, if their committees have
// some that they cannot hand over. Then only they can have all of an epoch's together. They are asked for no receipt.
func (p *Peer) copyBack() {
	from, room := p.due(), p.now.Budget(params.TickReports)
	if !from.seated() || !p.working {
		return
	}
	for i := slices.Index(p.terms, from); i > 0; i-- {
		to, next := p.terms[i-1], p.terms[i]
		if !from.rules.VoidsClaims(to.rules) {
			continue
		}
		// The old committees saved claims until the next version had spread, and those count in the next epoch too.
		last := min(max(next.rules.Roster.FromEpoch, p.memoryOf(next).KnownIn, p.firstWorked(next))+rules.Hold-1, p.now.Epoch)
		for epoch := max(from.rules.Roster.FromEpoch, rules.Before(p.now.Epoch, rules.Window)); epoch <= last && p.feed.MayCertify(to.rules.Period(epoch)); epoch++ {
			room = p.copyEpochBack(from, to, epoch, room)
		}
	}
}

// firstWorked returns the first epoch of which the peer has updates of a term or a later one, or 0. A newcomer may have had the version long before.
func (p *Peer) firstWorked(t *term) (epoch uint64) {
	for _, period := range p.feed.Updates.Periods() {
		if period.Version >= t.version() && (epoch == 0 || period.Epoch < epoch) {
			epoch = period.Epoch
		}
	}
	return epoch
}

// copyEpochBack returns the room that is left.
func (p *Peer) copyEpochBack(from, to *term, epoch uint64, room int) int {
	key := to.seat.Key
	if public, takes := to.rules.NewcomersKey(p.self, epoch); !to.seated() {
		key = p.privateKey(public, takes)
	}
	ahead := int(from.version() - to.version())
	if ahead > evidence.MaxKeyAhead {
		return room
	}
	return p.copyEach(from, to, epoch, from.reporter.Held(epoch), room, func(number int) (evidence.Report, bool) {
		report, intact := from.reporter.Own(epoch, number)
		if !intact || report.Renewed() || report.Item.Scheme() != evidence.Claim || to.rules.CheckAccepted(report) != nil {
			return report, false
		}
		if key == nil { // It has lost the key by which that version knows it.
			report.Evidence = to.rules.NewClaim(from.seat.Key, report.Item, p.self, report.Date())
			report.Evidence = report.WithoutDraw().UnderLaterKey(p.cfg.Network, from.seat.Key, ahead)
			return report, to.rules.CheckEvidence(report) == nil
		}
		if report.Evidence = to.rules.NewClaim(key, report.Item, p.self, report.Date()); key.Public() != from.seat.Key.Public() {
			report.Evidence = report.UnderLaterKey(p.cfg.Network, from.seat.Key, ahead)
		}
		return report, true
	})
}

// copyEach sends Copies of so many reports of an epoch, as far as they are due and read gives them. It returns the room that is left.
func (p *Peer) copyEach(from, to *term, epoch uint64, reports, room int, read func(number int) (evidence.Report, bool)) int {
	back, paths := from.copiedBack[to.rules.Period(epoch)], to.rules.Roster.Sizes.Paths
	for ; back.once < reports && room > 0; back.once, room = back.once+1, room-paths {
		if report, wanted := read(back.once); wanted {
			p.sendCopies(to, report, paths)
		}
	}
	if back.again == 0 && p.now.Mono >= back.againAt {
		back.again, back.againAt = back.once, p.now.Mono+params.PassEvery(from.seat.EpochLength())
	}
	for ; back.again > 0 && room > 0; back.again, room = back.again-1, room-1 {
		if report, wanted := read(back.again - 1); wanted {
			p.sendCopies(to, report, 1)
		}
	}
	from.copiedBack[to.rules.Period(epoch)] = back
	return room
}

// copying is how far copyEach has got. Nothing acknowledges a copy, so each goes once on the usual number of paths, and then now and again on one.
type copying struct {
	// once is how many reports have been copied, and again how many are left of the present repeat.
	once, again int
	againAt     time.Duration
}

func (p *Peer) sendCopies(to *term, report evidence.Report, paths int) {
	if !to.rules.Sampled(report) {
		return
	}
	place, layout := to.rules.Period(to.rules.EpochOf(report)), to.rules.Layout
	copies, assigned := wire.Message{Kind: wire.Copies, Period: place, Body: report.Pack(nil), Lazy: true}, to.rules.Assign(report.Item)
	for choice := range min(rules.Keepers, assigned.Choices()) {
		for _, path := range p.random.Perm(layout.Paths())[:min(paths, layout.Paths())] {
			if m := copies.Along(path, p.self, layout.At(assigned.Committee(choice), path)); to.seated() {
				p.send(to, m)
			} else {
				p.sendUnseated(to, m)
			}
		}
	}
}

// vias returns the neighbours through which the peer can reach a term's committees, if it has no seat there.
func (p *Peer) vias(t *term) []roster.ID {
	return slices.DeleteFunc(slices.Clone(p.neighbours()), func(id roster.ID) bool {
		_, seated := t.rules.Layout.Place(id)
		return !seated || !p.heard(id)
	})
}

// sendUnseated sends a routed message of a version in which the peer has no seat, through any via.
func (p *Peer) sendUnseated(t *term, m wire.Message) {
	if vias := p.vias(t); len(vias) > 0 {
		p.send(t, m.Through(vias[p.random.IntN(len(vias))]))
	}
}
