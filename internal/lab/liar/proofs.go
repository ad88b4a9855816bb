package liar

import (
	"slices"

	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/tip"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// maxStolen bounds each kind of proof that an editor keeps for its slot; later ones are not kept.
	maxStolen = 64
	// maxTipped bounds the forged tips that a liar sends at a time.
	maxTipped = 16
	// proveOneIn makes forged proofs rare enough that they do not soon close all of a liar's lanes.
	proveOneIn = 4
)

// siftProofs loses the proofs of buried items, and thins the rest. An editor keeps some for its own slot.
func (l *Liar) siftProofs(whole *wire.Message_Proofs) wire.Kind {
	w, p := whole.Proofs, l.bench(whole.Proofs.Epoch, int(whole.Proofs.Panel))
	proofs, err := proof.Unpack(w.Proofs)
	if p == nil || err != nil {
		return nil
	}
	var packed []byte
	for _, pr := range proofs {
		if l.plan.buries(pr.Item) {
			p.desk.bait = p.steal(p.desk.bait, pr)
			continue
		}
		if l.does(trace.Deflate) {
			pr = l.thin(p, pr)
		}
		p.desk.stolen, packed = p.steal(p.desk.stolen, pr), pr.Pack(packed)
	}
	if packed == nil || l.does(trace.Drop) {
		return nil
	}
	return &wire.Message_Proofs{Proofs: &wire.Proofs{Epoch: w.Epoch, Panel: w.Panel, Urgent: w.Urgent, Proofs: packed}}
}

func (p *plot) steal(have []proof.Proof, pr proof.Proof) []proof.Proof {
	if p.home() != p.Desk() || len(have) == maxStolen {
		return have
	}
	return append(have, pr)
}

// thin leaves just over four fifths of a proof: the lowest count that the true one is not raised from.
func (l *Liar) thin(p *plot, pr proof.Proof) proof.Proof {
	for keep := max(p.Threshold, 4*len(pr.Reports)/5+1); len(pr.Reports) > keep; {
		i := l.random.IntN(len(pr.Reports))
		pr.Reports = slices.Delete(pr.Reports, i, i+1)
	}
	return pr
}

// falseProof has as many holders as a listing takes, with what true evidence
// the liars have. Now and then a holder is there twice.
func (l *Liar) falseProof(p *plot, item evidence.Item) proof.Proof {
	reports := l.padded(p, item, p.Threshold)
	slices.SortStableFunc(reports, byHolder)
	if !l.oneIn(8) {
		reports = slices.CompactFunc(reports, func(a, b evidence.Report) bool { return a.Holder == b.Holder })
	}
	return proof.Proof{Item: item, CountedIn: p.Epoch - l.random.Uint64N(min(2, p.Epoch)), Reports: reports}
}

func (l *Liar) falseProofs(p *plot) (proofs []proof.Proof) {
	for _, item := range l.wanted(p) {
		proofs = append(proofs, l.falseProof(p, item))
	}
	return proofs
}

// distinct keeps the last proof of each item, as jurors refuse a proposal that has one twice.
func distinct(lists ...[]proof.Proof) []proof.Proof {
	proofs, seen := slices.Concat(lists...), map[evidence.Item]bool{}
	slices.Reverse(proofs)
	proofs = slices.DeleteFunc(proofs, func(pr proof.Proof) bool {
		repeat := seen[pr.Item]
		seen[pr.Item] = true
		return repeat
	})
	slices.Reverse(proofs)
	return proofs
}

func packProofs(proofs []proof.Proof) (packed []byte) {
	for _, pr := range proofs {
		packed = pr.Pack(packed)
	}
	return packed
}

// prove sends false proofs to an honest editor; one that is itself an editor may vouch for them to the desk.
func (l *Liar) prove(p *plot) {
	if !l.oneIn(proveOneIn) {
		return
	}
	if len(p.panels) > 0 {
		p = p.panels[l.random.IntN(len(p.panels))]
		l.forgeFinding(p)
	}
	packed := packProofs(l.falseProofs(p))
	p.Submit(packed, l.oneIn(2), l.honestLane(p, p.Desk()))
	if packed != nil && p.reckless && p.home() == p.Desk() {
		l.forge(&wire.Message_Proofs{Proofs: &wire.Proofs{Epoch: p.Epoch, Panel: uint32(p.Panel), Urgent: true, Proofs: packed}}, p.honest...)
	}
}

// siftTips loses the tips of suppressed items, or puts junk in their place to keep the holder's true tip out.
func (l *Liar) siftTips(whole *wire.Message_Tips) wire.Kind {
	if l.does(trace.Drop) {
		return nil
	}
	lost, _ := l.sift(whole.Tips)
	if len(lost) == 0 {
		return whole
	}
	if p := l.plot(l.epoch()); p != nil && p.reckless && l.oneIn(8) {
		lost[0].Evidence = l.counterfeit(l.now.Wall)
		l.forge(&wire.Message_Tips{Tips: lost[0].Pack(nil)}, p.honest...)
	}
	return nil // An honest tip travels alone.
}

// tip tells spotters of some of a liar's false reports.
func (l *Liar) tip(p *plot, reports []evidence.Report) {
	for _, r := range reports[:min(len(reports), maxTipped)] {
		committee, lanes := tip.Spotters(p.Layout, r.Item)
		lane := lanes[l.random.IntN(len(lanes))]
		if !l.den.has(p.Layout.At(committee, lane)) && !l.den.has(p.Layout.At(p.home(), lane)) {
			p.Router.Send(post.ToLane(committee), &wire.Message_Tips{Tips: r.Pack(nil)}, post.Lazy, lane)
		}
	}
}
