package liar

import (
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/wire"
)

// publish spreads a certified edition. A finding may go only to the panel's
// desk, which then waits for the jury; or only to the jury.
func (l *Liar) publish(p *plot, edition *wire.Notice) {
	switch {
	case p.Panel == 0:
		l.spread(edition)
	case l.oneIn(2):
		l.forge(&wire.Message_Notice{Notice: edition}, p.honest...)
	default:
		p.SendUp(edition, l.honestLane(p, l.plot(p.Epoch).Desk()))
	}
}

// falseFinding lists what liars want listed, under a false certificate of a panel.
func (l *Liar) falseFinding(panel *plot) *wire.Notice {
	slot := uint32(max(0, panel.Slot(l.now.Wall)))
	n := &wire.Notice{Epoch: panel.Epoch, Topic: panel.EditionTopic(), Slot: slot, Author: uint32(panel.EditorOf(slot))}
	for _, item := range l.wanted(panel) {
		n.Body = proof.Entry{Item: item, CountedIn: panel.Epoch, Count: panel.Threshold}.Pack(n.Body)
	}
	digest := gossip.Digest(n)
	n.Signatures = l.falseCertificate(panel, digest[:])
	return n
}

func (l *Liar) forgeFinding(panel *plot) {
	if n := l.falseFinding(panel); len(n.Body) > 0 {
		panel.SendUp(n, l.honestLane(panel, l.plot(panel.Epoch).Desk()))
	}
}

// siftFinding loses the findings that come down a lane, if they list a buried item. An editor keeps others' names as bait.
func (l *Liar) siftFinding(whole *wire.Message_Notice) wire.Kind {
	if p := l.plot(whole.Notice.Epoch); p != nil && p.home() == p.Desk() && len(p.desk.names) < maxStolen*len(pull.ID{}) {
		digest := gossip.Digest(whole.Notice)
		p.desk.names = append(p.desk.names, digest[:len(pull.ID{})]...)
	}
	if l.listsBuried(whole.Notice) || l.does(trace.Drop) {
		return nil
	}
	return whole
}

// proposeNames proposes findings and never publishes the edition. One of them may be false.
func (l *Liar) proposeNames(p *plot, slot uint32) {
	names := p.desk.names
	if p.desk.names = nil; l.oneIn(2) {
		n := l.falseFinding(p.panels[l.random.IntN(len(p.panels))])
		digest := gossip.Digest(n)
		if names = append(names, digest[:len(pull.ID{})]...); p.reckless {
			l.forge(&wire.Message_Notice{Notice: n}, p.honest...)
		}
	}
	l.spread(l.proposal(p, slot, names))
}
