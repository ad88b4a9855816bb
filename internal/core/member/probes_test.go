package member

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/rules"
)

func TestALedgerAgreesWithAMap(t *testing.T) {
	const holder, terms = 7, 300
	x, s, want, random := newIndex(), &slot{holder: holder, choice: 1}, map[uint64]bool{}, rand.New(rand.NewPCG(1, 1))
	for step := range 20_000 {
		term := 1 + random.Uint64N(uint64(min(terms, 1+step/20)))
		if has := len(without([]uint64{term, terms + 1}, random.Uint64(), new(int), x.account(holder).summed)) == 1; has != want[term] {
			t.Fatalf("step %d: it has term %d: %v", step, term, has)
		}
		if want[term] {
			x.refund(s, term)
			delete(want, term)
		} else {
			x.charge(s, term)
			want[term] = true
		}
		if salt := rules.Salt(step); salt.Sum(x.account(holder).summed...) != salt.Sum(slices.Collect(maps.Keys(want))...) {
			t.Fatalf("step %d: the sums differ", step)
		}
	}
}
