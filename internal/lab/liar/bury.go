package liar

import (
	"slices"

	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// suppresses says whether an item's reports are to be lost. To deflate a count
// is to bury an item from the moment that it is listed.
func (l *Liar) suppresses(item evidence.Item) bool {
	if l.plan.buries(item) || !l.does(trace.Deflate) {
		return l.plan.buries(item)
	}
	_, listed := l.List().Lookup(item)
	return listed && !l.plan.framed[item]
}

// sift splits packed reports into those to be lost and the rest. On the way it
// steals honest holders' evidence for framed items.
func (l *Liar) sift(packed []byte) (lost, rest []evidence.Report) {
	if !l.does(trace.Bury) && !l.does(trace.Deflate) && !l.does(trace.Frame) {
		return nil, nil
	}
	reports, _ := evidence.Unpack(packed)
	rest = slices.DeleteFunc(reports, func(r evidence.Report) bool {
		if l.plan.framed[r.Item] && !l.den.has(r.Holder) {
			l.den.share(r)
		}
		if !l.suppresses(r.Item) {
			return false
		}
		l.borrow(r)
		lost = append(lost, r)
		return true
	})
	return lost, rest
}

// siftReports takes only the suppressed reports out of a parcel, so that the lane looks healthy.
func (l *Liar) siftReports(parcel *wire.Parcel, whole *wire.Message_Reports) wire.Kind {
	w := whole.Reports
	lost, rest := l.sift(w.Reports)
	if len(lost) == 0 {
		return whole
	}
	if p := l.plot(w.Epoch); p != nil && int(parcel.Committee) < p.Layout.Committees() {
		if !w.Saved {
			l.reassure(p, parcel, lost)
		}
		if p.reckless && int(parcel.Committee) == p.home() {
			l.preempt(p, lost)
		}
	}
	if len(rest) == 0 {
		return nil
	}
	return &wire.Message_Reports{Reports: &wire.Reports{Epoch: w.Epoch, Saved: w.Saved, Reports: evidence.PackAll(rest)}}
}

// reassure tells a holder that its lost reports are in a bundle, which no
// honest member will see, so that it stops sending them. Where the committee is
// the liars', the bundle has a majority of receipts.
func (l *Liar) reassure(p *plot, parcel *wire.Parcel, lost []evidence.Report) {
	b, err := bundle.Parse(evidence.PackAll(lost))
	if err != nil {
		return
	}
	committee, holder := int(parcel.Committee), roster.ID(parcel.Origin)
	receipts := b.Inclusions()[0]
	receipts.Epoch, receipts.Committee = p.Epoch, parcel.Committee
	if crew, _ := l.den.split(p.Layout.Members(committee)); len(crew) >= p.Layout.Majority(committee) {
		body := bundle.ReceiptBody(p.Epoch, committee, b.Root)
		receipts.Signatures = role.PackSignatures(l.den.sign(p.Network, crew[:p.Layout.Majority(committee)], bundle.ReceiptDomain, body))
	}
	message := &wire.Message_Receipts{Receipts: receipts}
	switch place, _ := p.Layout.Place(holder); {
	case committee == p.home():
		p.Router.Reply(post.Flow{Origin: holder, Lane: int(parcel.Lane)}, message, post.Soon)
	case p.Router.IsMate(holder): // The first hop can speak in the name of the lane's end.
		l.forge(&wire.Message_Parcel{Parcel: &wire.Parcel{
			RosterVersion: parcel.RosterVersion, Origin: uint32(p.Layout.At(committee, int(parcel.Lane))), Lane: parcel.Lane,
			Committee: uint32(place.Committee), To: firstSeat + uint32(place.Seat), Message: wire.Encode(message),
		}}, holder)
	}
}

// firstSeat is the Parcel.To of seat 0.
const firstSeat = 2

// preempt files junk under the holders' names, to keep their true reports out when they come another way.
func (l *Liar) preempt(p *plot, lost []evidence.Report) {
	for i, r := range lost {
		lost[i].Evidence = l.counterfeit(evidence.Date(r.Evidence))
	}
	l.vouch(p, lost)
}

// readBundle notes that a mate's bundle has a suppressed report, and so is to get no receipt.
func (l *Liar) readBundle(from roster.ID, w *wire.Bundle) {
	if lost, _ := l.sift(w.Reports); len(lost) > 0 && !w.Asked {
		if p := l.plot(w.Epoch); p != nil {
			p.snubbed[from] = true
		}
	}
}

func (l *Liar) giveSeal(to roster.ID, whole *wire.Message_Seal) wire.Kind {
	if p := l.plot(whole.Seal.Epoch); p != nil && p.snubbed[to] {
		delete(p.snubbed, to)
		return nil
	}
	return whole
}

// giveBundle decides what an honest mate gets. Offers still go out, so it waits for what never comes.
func (l *Liar) giveBundle(to roster.ID, whole *wire.Message_Bundle) wire.Kind {
	w, p := whole.Bundle, l.plot(whole.Bundle.Epoch)
	switch {
	case p == nil || l.den.has(to):
	case w.Asked:
		if lost, _ := l.sift(w.Reports); len(lost) > 0 || l.does(trace.Drop) {
			return nil
		}
	case l.does(trace.Drop) && slices.Index(p.honest, to) >= p.short():
		return nil // The bundle has its majority without this member.
	case l.does(trace.Equivocate) && l.oneIn(4):
		return l.varyBundle(w)
	}
	return whole
}

// varyBundle leaves a report out, so that members hold different roots for the same reports.
func (l *Liar) varyBundle(w *wire.Bundle) wire.Kind {
	if reports, _ := evidence.Unpack(w.Reports); len(reports) > 1 {
		i := l.random.IntN(len(reports))
		w.Reports = evidence.PackAll(slices.Delete(reports, i, i+1))
	}
	return &wire.Message_Bundle{Bundle: w}
}
