//go:build !streams

package peer

import (
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/window"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// reach returns the longest window of the versions that the peer serves, or soon will.
func (p *Peer) reach() (epochs uint64) {
	for version := p.rosters.At(rules.Before(p.now.Epoch, keptEpochs)).Version; p.rosters.Version(version) != nil; version++ {
		epochs = max(epochs, p.rosters.Version(version).WindowEpochs(p.cfg.Genesis.Epoch))
	}
	return epochs
}

// seatKeeper gives a term its keeper, or only spares if its version's window is one epoch.
func (p *Peer) seatKeeper(t *term) {
	if t.rules.Reach() == rules.Hold-1 {
		t.spares = window.NewSpares(t.seat, p.window, t.member)
		t.member.Window = t.spares
		return
	}
	t.keeper = window.NewKeeper(t.seat, p.window, t.member, p.random, p.now)
	t.member.Window = t.keeper
	if t.version() == 1 && p.cfg.FirstStart {
		p.window.MarkWhole()
	}
}

func (p *Peer) takeWindow(t *term, in incoming) params.Work {
	if t.keeper == nil {
		return 0
	}
	out, work := t.keeper.Take(p.now, in.from.Link, in.Message)
	return work + p.send(t, out...)
}

func (p *Peer) tickKeeper(t *term) {
	if t.keeper == nil {
		if p.current && t == p.due() { // Nothing can have been lost while the network keeps only spares.
			p.window.MarkWhole()
		}
		p.perform(t, t.spares.Tick(p.now, len(p.terms) == 1))
		return
	}
	t.keeper.Refresh(p.now, t.reporter, p.feed.List, func(renewal evidence.Report) bool {
		if renewal.Holder == p.self {
			return t.reporter.TakeOwn(renewal)
		}
		p.sendCopies(t, renewal, t.rules.Layout.Paths()) // No receipt can reach a former id.
		return true
	})
	p.perform(t, t.keeper.Tick(p.now, p.heard, len(p.terms) == 1))
}

func (t *term) firstUntaken() (epoch uint64, found bool) {
	if t.keeper == nil {
		return t.spares.FirstUntaken()
	}
	return t.keeper.FirstUntaken()
}
