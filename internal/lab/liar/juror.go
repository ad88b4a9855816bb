package liar

import (
	"slices"

	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// obstructs says whether a liar wants honest editors to fail. Nobody can hold
// a missing vote against it, so it need not pick its proposals.
func (l *Liar) obstructs() bool {
	return l.does(trace.Bury) || l.does(trace.Drop) || l.does(trace.Deflate)
}

// giveVote loses or spoils the votes for honest editors: a liar's own, and those that it forwards.
func (l *Liar) giveVote(whole *wire.Message_Parcel, v *wire.Vote) wire.Kind {
	p := l.bench(v.Epoch, int(v.Panel))
	switch {
	case p == nil || l.den.has(p.EditorOf(v.Slot)):
	case l.does(trace.Equivocate) || l.does(trace.Garbage):
		v.Signature = l.counterfeit(l.now.Wall)[dateBytes:]
		return refill(whole, &wire.Message_Vote{Vote: v})
	case l.obstructs():
		return nil
	}
	return whole
}

// giveNotice decides whether a neighbour gets a proposal or an edition. Offers
// still go out, so it asks this liar first and waits.
func (l *Liar) giveNotice(to roster.ID, whole *wire.Message_Notice) wire.Kind {
	n, p := whole.Notice, l.bench(whole.Notice.Epoch, jury.PanelOf(whole.Notice.Topic))
	if p == nil {
		return whole
	}
	ours := l.den.has(roster.ID(n.Author))
	if n.Topic == p.ProposalTopic() {
		if !ours && l.obstructs() {
			return nil
		}
		return whole
	}
	switch {
	case l.listsBuried(n), !ours && !l.den.has(to) && l.does(trace.Drop):
		return nil
	case ours && !l.den.has(to) && l.does(trace.Equivocate) && !l.oneIn(16):
		return nil // Only a few honest peers are shown it.
	case p.reckless && !l.den.has(to) && len(l.plan.frames) > 0 && l.oneIn(64):
		framed := proof.Entry{Item: l.plan.frames[l.random.IntN(len(l.plan.frames))], CountedIn: p.Epoch, Count: p.Threshold}
		n.Body = framed.Pack(slices.Clip(n.Body)) // Under a true certificate.
		return &wire.Message_Notice{Notice: n}
	}
	return whole
}

func (l *Liar) listsBuried(edition *wire.Notice) bool {
	if !l.does(trace.Bury) {
		return false
	}
	entries, _ := proof.UnpackEntries(edition.Body)
	return slices.ContainsFunc(entries, func(e proof.Entry) bool { return l.plan.buries(e.Item) })
}
