package peer_test

import (
	"math/big"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/feed"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// cancelling finds some of the updates whose names have an XOR of zero, and sets a bit for each.
// Names have 128 bits, so among any 129 there are such, and Gaussian elimination finds them.
func cancelling(updates []rules.Update) *big.Int {
	type row struct{ sum, of *big.Int }
	pivots := map[int]row{}
	for i, u := range updates {
		name := feed.NameOf(u.Digest())
		r := row{new(big.Int).SetBytes(name[:]), new(big.Int).SetBit(new(big.Int), i, 1)}
		for pivot, found := pivots[r.sum.BitLen()]; found; pivot, found = pivots[r.sum.BitLen()] {
			r.sum.Xor(r.sum, pivot.sum)
			r.of.Xor(r.of, pivot.of)
		}
		if r.sum.Sign() == 0 {
			return r.of
		}
		pivots[r.sum.BitLen()] = r
	}
	return nil
}

// A peer is cut off. As the cut ends, a liar is the first to reach it, and gives it a chosen part of the updates
// that it missed. Its checksum must not then be that of its honest neighbours, or they would offer it nothing.
func TestALiarCannotMatchTheChecksumOfAListWithHoles(t *testing.T) {
	const liar, items = 6, 200
	a := newAmbush(t, seven, liar)
	victim, witness := a.honest[0], a.honest[1]
	a.cut = []int{int(victim.id)}
	a.relink()

	var missed []rules.Update
	for item := range items {
		missed = append(missed, seven.Update(seven.Proposal(a.wall, rules.Entry{Item: itemOf(item), Count: 4, CountedIn: 1})).Update())
		a.inject(liar, witness.id, missed[item].Message())
	}
	a.hears = func(_, _ roster.ID, m wire.Message) bool {
		if m.Kind == wire.Update && len(rulestest.Must(rules.ReadUpdate(m)).Entries) == 0 {
			missed = append(missed, rulestest.Must(rules.ReadUpdate(m)))
		}
		return false
	}
	a.within(2*time.Minute, func() bool { return a.epoch() == 2 })
	a.pass(10 * time.Second)

	a.cut = []int{int(victim.id), liar}
	a.hears = func(from, _ roster.ID, _ wire.Message) bool { return from == victim.id }
	a.relink()
	withheld := cancelling(missed)
	for i, u := range missed {
		if withheld.Bit(i) == 0 {
			a.inject(liar, victim.id, u.Message())
		}
	}
	a.pass(2 * time.Second)
	a.cut = nil
	a.relink()

	if !a.within(time.Minute, func() bool { return a.fresh(victim) }) || victim.List().Len() != items {
		t.Errorf("the peer lists %d items of %d, and its standing is %+v", victim.List().Len(), items, victim.Standing())
	}
}
