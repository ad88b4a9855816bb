package liar

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/lab/mailing"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

const (
	// defaultFlood is the count of an order that gives none.
	defaultFlood = 10_000
	// vouchedFor is how many items of each kind a liar tries to prove at a time.
	vouchedFor = 4
	// fakeBytes is the length of a made-up fingerprint, which is that of a real one.
	fakeBytes = 32
)

// flood sends the fakes that are due: all of an epoch's, evenly, by a little before its end.
func (l *Liar) flood(p *plot) {
	part := l.elapsed(p)
	var fakes []evidence.Report
	for i, order := range l.plan.floods {
		if i == len(p.flooded) {
			p.flooded = append(p.flooded, 0)
		}
		for due := int(part * float64(cmp.Or(order.Count, defaultFlood))); p.flooded[i] < due; p.flooded[i]++ {
			fakes = append(fakes, l.pretend(l.fake(p, order, p.flooded[i]), l.self))
		}
	}
	l.report(p, fakes)
	l.tip(p, fakes)
	if p.reckless && len(fakes) > 0 { // A member can skip the lanes, and their checks.
		l.vouch(p, fakes[:1+len(fakes)/p.Layout.Committees()/2])
	}
}

// elapsed returns the part of an epoch's work that is due.
func (l *Liar) elapsed(p *plot) float64 {
	return min(1, float64(l.now.Wall.Sub(p.Start())+2*plotEvery)/float64(p.Genesis.Epoch))
}

// fake returns a flood's nth item. Ground ones all go to the committee that is to make the next beacon.
func (l *Liar) fake(p *plot, order trace.Line, n int) evidence.Item {
	maker, committee := uint64(l.self)+1, anyCommittee
	if order.Shared {
		maker = 0
	}
	if order.Attack == trace.Grind {
		committee = int((p.Epoch + 1) % uint64(p.Layout.Committees()))
	}
	return l.makeUp(p, maker, n, committee)
}

const anyCommittee = -1

// makeUp returns an item that nobody was delivered, and that belongs to the committee.
func (l *Liar) makeUp(p *plot, maker uint64, n, committee int) evidence.Item {
	var item [1 + fakeBytes]byte
	item[0] = byte(l.scheme)
	binary.BigEndian.PutUint64(item[1:], p.Epoch)
	binary.BigEndian.PutUint64(item[9:], maker)
	binary.BigEndian.PutUint64(item[17:], uint64(n))
	named := func() evidence.Item { return evidence.Item(item[:]) }
	if l.scheme == evidence.DKIM {
		named = func() evidence.Item { return mailing.MadeUp(item[:]).Item }
	}
	for try := uint64(1); committee != anyCommittee && (try == 1 || p.Committee(named(), 0) != committee); try++ {
		binary.BigEndian.PutUint64(item[25:], try)
	}
	if l.scheme == evidence.DKIM {
		m := mailing.MadeUp(item[:])
		l.mailings[m.Item] = ownMailing{m, n%2 == 1}
	}
	return named()
}

// isSharedFake knows the items of a shared flood by their form: an epoch, and then a maker of 0.
func isSharedFake(item evidence.Item) bool {
	b := item.Fingerprint()
	return len(b) == fakeBytes && binary.BigEndian.Uint64(b) != 0 && binary.BigEndian.Uint64(b[8:]) == 0
}

// wanted draws a few items that a liar wants listed, or listed higher: framed ones, fakes, and those it inflates.
func (l *Liar) wanted(p *plot) (items []evidence.Item) {
	// Other liars' claims are theirs to give only for a flood that they share.
	fakes := slices.ContainsFunc(l.plan.floods, func(o trace.Line) bool { return o.Shared || l.scheme == evidence.Stamp })
	for n := range vouchedFor {
		if frames := l.plan.frames; len(frames) > 0 {
			items = append(items, frames[l.random.IntN(len(frames))])
		}
		if fakes {
			items = append(items, l.makeUp(p, 0, n, anyCommittee))
		}
	}
	if l.does(trace.Inflate) {
		items = append(items, l.listed(vouchedFor)...)
	}
	return items
}
