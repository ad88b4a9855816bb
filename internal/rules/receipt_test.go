package rules_test

import (
	"bytes"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// batchOf has two reports from each of so many holders.
func batchOf(holders int) *rules.Batch {
	var reports []evidence.Report
	for holder := range roster.ID(holders) {
		reports = append(reports, small.Report(item, holder, 1), small.Report(rulestest.Item(2), holder, 1))
	}
	return rulestest.Must(rules.NewBatch(reports))
}

func TestEachHolderIsIncludedWithItsOwnReports(t *testing.T) {
	for holders := 1; holders <= 17; holders++ {
		b := batchOf(holders)
		inclusions := b.Inclusions()
		if len(inclusions) != holders {
			t.Fatalf("%d holders have %d inclusions", holders, len(inclusions))
		}
		for i, in := range inclusions {
			own := [][32]byte{b.Reports[2*i].Digest(), b.Reports[2*i+1].Digest()}
			if root, err := in.Root(); root != b.Root || in.Holder != roster.ID(i) || !slices.Equal(in.Digests, own) {
				t.Errorf("holder %d of %d: %+v, %v", i, holders, in, err)
			}
		}
	}
}

func TestTheFormOfABatch(t *testing.T) {
	r := small.Reports(item, 2, 1)
	for _, tc := range []struct {
		reports []evidence.Report
		valid   bool
	}{
		{nil, false}, {r, true}, {[]evidence.Report{r[1], r[0]}, false},
		{slices.Repeat(r[:1], rules.MaxBatchReports), true}, {slices.Repeat(r[:1], rules.MaxBatchReports+1), false},
	} {
		if _, err := rules.NewBatch(tc.reports); (err == nil) != tc.valid {
			t.Errorf("%d reports: %v", len(tc.reports), err)
		}
	}
}

func TestAReceiptTakesAMajority(t *testing.T) {
	// The first committee has 19 members, and the last 18.
	for _, committee := range []int{0, small.Layout.Committees() - 1} {
		size := small.Layout.Size(committee)
		for signers := range size + 1 {
			_, err := small.VerifyReceipt(small.Receipts(batchOf(3), 1, committee, signers)[1])
			if (err == nil) != (2*signers > size) {
				t.Errorf("%d signers of %d: %v", signers, size, err)
			}
		}
	}
}

func TestFalseReceipts(t *testing.T) {
	b := batchOf(5)
	outsider := slices.Min(small.Layout.Members(1))
	for name, spoil := range map[string]func(*rules.Receipt){
		"another epoch":     func(r *rules.Receipt) { r.Epoch++ },
		"another committee": func(r *rules.Receipt) { r.Committee++ },
		"no such committee": func(r *rules.Receipt) { r.Committee, r.Signatures = 1<<30, nil },
		"another holder":    func(r *rules.Receipt) { r.Holder++ },
		"another report":    func(r *rules.Receipt) { r.Digests = [][32]byte{r.Digests[0], {}} },
		"another leaf":      func(r *rules.Receipt) { r.Index++ },
		"no leaves":         func(r *rules.Receipt) { r.Leaves = 0 },
		"a short path":      func(r *rules.Receipt) { r.Path = r.Path[1:] },
		"a signer twice":    func(r *rules.Receipt) { r.Signatures[1] = r.Signatures[0] },
		"a signer apart":    func(r *rules.Receipt) { r.Signatures[2] = r.Signatures[0] },
		"a false signature": func(r *rules.Receipt) { r.Signatures[0].Bytes[0] ^= 1 },
		"an outsider": func(r *rules.Receipt) {
			signature := small.Network.Sign(small.Key(outsider), rules.ReceiptDomain, rules.ReceiptBody(small.Period(1), 0, b.Root))
			r.Signatures[0] = rules.Signature{Member: outsider, Bytes: signature}
			slices.SortFunc(r.Signatures, func(x, y rules.Signature) int { return int(x.Member) - int(y.Member) })
		},
	} {
		r := small.Receipts(b, 1, 0, small.Layout.Majority(0))[2]
		spoil(&r)
		if _, err := small.VerifyReceipt(r); err == nil {
			t.Errorf("a receipt with %s is taken", name)
		}
	}
}

func TestASignatureServesInOneDomain(t *testing.T) {
	b := batchOf(1)
	member := small.Layout.At(0, 0)
	s, body := small.Sign(member, 1, b), rules.ReceiptBody(small.Period(1), 0, b.Root)
	if !small.SignedBy(s, rules.ReceiptDomain, body) || small.SignedBy(s, rules.TallyDomain, body) {
		t.Error("a receipt's signature must hold as that, and not as a tally's")
	}
}

func FuzzReadReceipt(f *testing.F) {
	packed := small.Receipts(batchOf(5), 1, 0, small.Layout.Majority(0))[2].Pack()
	f.Add(packed)
	f.Add(packed[:len(packed)-1])
	f.Fuzz(func(t *testing.T, body []byte) {
		r, err := rules.ReadReceipt(1, body)
		if err != nil {
			return
		}
		if !bytes.Equal(r.Pack(), body) {
			t.Errorf("%x is written again as %x", body, r.Pack())
		}
		_, _ = small.VerifyReceipt(r)
	})
}

func FuzzNewBatch(f *testing.F) {
	f.Add(evidence.PackAll(batchOf(3).Reports))
	f.Fuzz(func(t *testing.T, body []byte) {
		reports, _ := evidence.Unpack(body)
		b, err := rules.NewBatch(reports)
		if err != nil {
			return
		}
		for _, in := range b.Inclusions() {
			if root, _ := in.Root(); root != b.Root {
				t.Errorf("%+v is not under the root", in)
			}
		}
		small.Truths(b.Reports)
	})
}

// A committee of liars could sign a leaf of any length, and its holder would log it.
func TestAReceiptHasNoMoreDigestsThanABatch(t *testing.T) {
	receipt := small.Receipt(small.Report(item, 0, 1))
	for _, digests := range []int{rules.MaxBatchReports, rules.MaxBatchReports + 1} {
		receipt.Digests = make([][32]byte, digests)
		if _, err := rules.ReadReceipt(1, receipt.Pack()); (err == nil) != (digests == rules.MaxBatchReports) {
			t.Errorf("%d digests: %v", digests, err)
		}
	}
}
