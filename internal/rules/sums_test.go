package rules_test

import (
	"bytes"
	"testing"

	"tallyfold.org/tallyfold/internal/rules"
)

// FuzzProbesAndTheirAnswers checks that no body can be taken both for names and for a part of a round.
func FuzzProbesAndTheirAnswers(f *testing.F) {
	name := item.Name()
	f.Add(name[:])
	f.Add(rules.Sums{Salt: 4, ByAge: [3]uint32{1, 2, 3}}.Pack())
	f.Add(rules.Differences(5).Pack())
	f.Fuzz(func(t *testing.T, body []byte) {
		sums, areSums := rules.ReadSums(body)
		differences, areDifferences := rules.ReadDifferences(body)
		if areSums && !bytes.Equal(sums.Pack(), body) || areDifferences && !bytes.Equal(differences.Pack(), body) {
			t.Errorf("%x is not written again as it was", body)
		}
		names := rules.ReadNames(body)
		if len(names) > rules.MaxBatchReports || (areSums || areDifferences) && len(names)*len(name) == len(body) {
			t.Errorf("%x is read as %d names", body, len(names))
		}
	})
}

// Forgeries whose terms add up to a true report's must not pass for it.
func TestTermsThatCancelDoSoUnderNoSalt(t *testing.T) {
	const truth, forged = 0x1234_5678_9abc_def0, 0x0fed_cba9_8765_4321
	for n := range 1 << 16 {
		if salt := rules.Salt(n); salt.Sum(truth) == salt.Sum(forged, truth-forged) {
			t.Fatalf("they agree under the salt %d", salt)
		}
	}
}
