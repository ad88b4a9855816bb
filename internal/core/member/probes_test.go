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
	l, want, random := ledger{}, map[uint64]bool{}, rand.New(rand.NewPCG(1, 1))
	for step := range 20_000 {
		term := 1 + random.Uint64N(uint64(min(terms, 1+step/20)))
		if has := l[accountOf(holder, 1)].has(term); has != want[term] {
			t.Fatalf("step %d: it has term %d: %v", step, term, has)
		}
		if want[term] {
			l.remove(holder, 0, term)
			delete(want, term)
		} else {
			l.add(holder, 0, term)
			want[term] = true
		}
		if salt := rules.Salt(step); salt.Sum(l[accountOf(holder, 0)].places...) != salt.Sum(slices.Collect(maps.Keys(want))...) {
			t.Fatalf("step %d: the sums differ", step)
		}
	}
}
