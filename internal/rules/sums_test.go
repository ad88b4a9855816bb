package rules_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/rules"
)

// FuzzProbesAndTheirAnswers checks that no body can be taken both for terms and for sums.
func FuzzProbesAndTheirAnswers(f *testing.F) {
	f.Add(rules.AppendTerm(nil, 7))
	f.Add(rules.Sums{Ages: 5, Salt: 4, ByAge: [3]uint16{1, 0, 3}}.Pack())
	f.Add(rules.Missing{Ages: 5}.Pack())
	f.Fuzz(func(t *testing.T, body []byte) {
		sums, areSums := rules.ReadSums(body)
		if areSums && !bytes.Equal(sums.Pack(), body) || len(body) > 0 && !bytes.Equal(rules.ReadMissing(body).Pack(), body) {
			t.Errorf("%x is not written again as it was", body)
		}
		terms := slices.Collect(rules.Terms(body))
		if len(terms) > rules.MaxBatchReports || areSums && 8*len(terms) == len(body) {
			t.Errorf("%x is read as %d terms", body, len(terms))
		}
	})
}

// Forgeries whose terms add up to a true report's must not pass for it: by chance, they do under one salt in 65,536.
func TestTermsThatCancelDoSoOnlyByChance(t *testing.T) {
	const cases = 100
	random, agreed := rand.New(rand.NewPCG(1, 1)), 0
	for range cases {
		truth, forged := random.Uint64(), random.Uint64()
		for n := range 1 << 16 {
			if salt := rules.Salt(n); salt.Sum(truth) == salt.Sum(forged, truth-forged) {
				agreed++
			}
		}
	}
	if agreed > cases*3/2 {
		t.Errorf("in %d cases, they agree under %d salts", cases, agreed)
	}
}
