package rules_test

import (
	"bytes"
	"testing"

	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestEveryLeafOfEveryBatchLeadsToItsSealsRoot(t *testing.T) {
	network := rulestest.New(rules.MaxBatchReports)
	reports := network.Reports(rulestest.Item(1), rules.MaxBatchReports, 1)
	for _, count := range []int{1, 2, 3, 5, 6, 7, 13, rules.MaxSealBatches} {
		batches, inclusions := make([]*rules.Batch, count), make([][]rules.Inclusion, count)
		for i := range batches {
			batches[i] = rulestest.Must(rules.NewBatch(reports[(count+37*i)%len(reports):]))
			inclusions[i] = batches[i].Inclusions()
		}
		seal := rules.NewSeal(batches...)
		if count == 1 && seal.Root != batches[0].Root {
			t.Error("the seal of one batch has another root than the batch")
		}
		for _, in := range seal.Extend(inclusions) {
			if root, err := in.Root(); err != nil || root != seal.Root {
				t.Fatalf("with %d batches, leaf %d of %d leads elsewhere: %v", count, in.Index, in.Leaves, err)
			}
		}
	}
}

func FuzzReadSeal(f *testing.F) {
	for _, length := range []int{0, 1, 31, 32, 33, 96, 32 * rules.MaxSealBatches, 32*rules.MaxSealBatches + 32} {
		f.Add(make([]byte, length))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		seal, err := rules.ReadSeal(body)
		if count := len(seal.Batches()); err == nil && (32*count != len(seal.Body) || !bytes.Equal(seal.Pack(), body) || count == 0 || count > rules.MaxSealBatches) {
			t.Errorf("%d bytes were read as %d roots", len(body), count)
		}
	})
}
