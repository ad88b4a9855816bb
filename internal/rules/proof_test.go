package rules_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

func TestAProofHasFromNeedToSampleReports(t *testing.T) {
	sizes := sampled.Roster.Sizes
	for reports, want := range map[int]bool{0: false, sizes.Need - 1: false, sizes.Need: true, sizes.Sample: true, sizes.Sample + 1: false} {
		p := sampled.Proof(item, reports, 2)
		_, err := sampled.ReadProof(sampled.Message(p, 2))
		if valid := sampled.VerifyProofs(p)[0].Valid(); valid != want || (err == nil) != want {
			t.Errorf("%d reports: valid is %v, and reading gives %v", reports, valid, err)
		}
	}
	least := sampled.VerifyProofs(sampled.Proof(item, sizes.Need, 2))[0]
	if want := (rules.Entry{Item: item, Count: sizes.Threshold(), CountedIn: 2}); least.Entry() != want {
		t.Errorf("the least proof proves %v, want %v", least.Entry(), want)
	}
}

func TestOneFalseReportSinksOnlyItsProof(t *testing.T) {
	last := func(r evidence.Report) rules.Proof {
		p := small.Proof(item, small.Roster.Sizes.Need, 5)
		p.Reports[len(p.Reports)-1] = r
		return p
	}
	crossing := last(small.Report(item, 9, 4))
	for name, p := range map[string]rules.Proof{
		"a forgery":                 last(rulestest.Forged(small.Report(item, 9, 5))),
		"a holder twice":            last(small.Report(item, 2, 4)),
		"a holder twice, and apart": last(small.Report(item, 0, 4)),
		"another item":              last(small.Report(rulestest.Item(2), 9, 5)),
		"an expired report":         last(small.Report(item, 9, 3)),
		"a later report":            last(small.Report(item, 9, 6)),
		"a stranger":                last(small.Report(item, 200, 5)),
	} {
		if v := small.VerifyProofs(crossing, p, crossing); !v[0].Valid() || v[1].Valid() || !v[2].Valid() {
			t.Errorf("%s, between two true proofs: %v, %v, %v", name, v[0].Valid(), v[1].Valid(), v[2].Valid())
		}
	}
}

func TestAProofIsHeardWithinTheWindowOrAsLate(t *testing.T) {
	p := small.Proof(item, small.Roster.Sizes.Need, 5)
	for juryEpoch, want := range map[uint64]bool{4: false, 5: true, 5 + rules.Window: true, 6 + rules.Window: true, 5 + rules.MaxLate: true, 6 + rules.MaxLate: false} {
		got, err := small.ReadProof(small.Message(p, juryEpoch))
		if p.HeardIn = juryEpoch; (err == nil) != want || want && (!reflect.DeepEqual(got, p) || got.Late() != (juryEpoch > 5+rules.Window)) {
			t.Errorf("a proof of epoch 5, for the jury of %d: %v", juryEpoch, err)
		}
	}
}

func TestARecountCannotTakeAFirstProofsQueue(t *testing.T) {
	m := small.Message(small.Proof(item, small.Roster.Sizes.Need+1, 1), 1)
	if m.Kind != wire.Recount {
		t.Fatalf("it is sent as a %v", m.Kind)
	}
	m.Kind = wire.Proof
	if _, err := small.ReadProof(m); err == nil {
		t.Error("it is read as a proof")
	}
}

func TestTheLadder(t *testing.T) {
	const whole = math.MaxUint32
	for _, tc := range []struct {
		n             *rulestest.Network
		reports       int
		highest       evidence.Ticket
		count, enough int
	}{
		{small, 4, whole, 4, 4}, {small, 32, whole, 32, 32}, // Exact up to 32.
		{small, 33, whole, 32, 32}, {small, 34, whole, 34, 34}, {small, 200, whole, 194, 194},
		{sampled, 20, 0, 40, 20}, {sampled, 63, 0, 126, 63}, // Under Sample, tickets say nothing.
		{sampled, 64, whole / 2, 126, 63}, {sampled, 64, whole / 8, 490, 64},
		{sampled, 64, 0, 1000, 64}, // Never more than the roster.
	} {
		if count, enough := tc.n.Count(tc.reports, tc.highest); count != tc.count || enough != tc.enough {
			t.Errorf("%d reports up to ticket %d: %d, with %d enough; want %d, %d", tc.reports, tc.highest, count, enough, tc.count, tc.enough)
		}
	}
}

func TestTheLadderLosesUnderASixteenth(t *testing.T) {
	for reports := small.Roster.Sizes.Need; reports <= small.Roster.Len(); reports++ {
		count, enough := small.Count(reports, math.MaxUint32)
		again, _ := small.Count(enough, math.MaxUint32)
		if count > reports || count < reports-reports/16 || again != count {
			t.Errorf("%d reports count as %d, and the %d that are enough as %d", reports, count, enough, again)
		}
	}
}

func TestLeavingReportsOutNeverRaisesACount(t *testing.T) {
	random, sizes := rand.New(rand.NewPCG(1, 2)), sampled.Roster.Sizes
	all := sampled.Reports(item, sampled.Roster.Len(), 1)
	countOf := func(reports []evidence.Report) int { return sampled.EntryOf(rules.Proof{Reports: reports}).Count }
	for range 500 {
		random.Shuffle(len(all), reflect.Swapper(all))
		known := slices.SortedFunc(slices.Values(all[:sizes.Need+random.IntN(len(all)-sizes.Need)]), func(a, b evidence.Report) int {
			return cmp.Compare(a.Ticket(), b.Ticket())
		})
		best := countOf(known[:min(len(known), sizes.Sample)])
		for len(known) > sizes.Need {
			i := random.IntN(min(len(known), sizes.Sample))
			known = slices.Delete(known, i, i+1)
			count := countOf(known[:min(len(known), sizes.Sample)])
			if count > best {
				t.Fatalf("%d reports prove %d, and one more proves %d", len(known), count, best)
			}
			best = count
		}
	}
}

func FuzzReadProof(f *testing.F) {
	f.Add(uint64(2), small.Message(small.Proof(item, small.Roster.Sizes.Need, 1), 2).Body)
	f.Add(uint64(math.MaxUint64), small.Message(small.Proof(item, small.Roster.Sizes.Need+1, 1), 1).Body)
	f.Fuzz(func(t *testing.T, epoch uint64, body []byte) {
		for _, kind := range []wire.Kind{wire.Proof, wire.Recount} {
			m := wire.Message{Kind: kind, Period: small.Period(epoch), Body: body}
			p, err := small.ReadProof(m)
			if err != nil {
				continue
			}
			if !reflect.DeepEqual(small.Message(p, epoch), m) || p.CountedIn == 0 {
				t.Errorf("%v is read as %v", m, p)
			}
			small.VerifyProofs(p)
		}
	})
}
