package rules_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

var (
	// small has 11 committees. Every holder reports, and a listing takes 4.
	small = rulestest.New(200)
	// sampled has 41 committees and 3 juries. Half of all holders report, and a proof holds 64 at most.
	sampled = rulestest.New(1000, func(s *roster.Sizes) {
		s.PopularPPM, s.RatePPM, s.Need, s.Sample = 100_000, 500_000, 20, 64
		s.CommitteeSize, s.Juries, s.JurySize, s.NarrowSize = 24, 3, 100, 0
	})
	item = rulestest.Item(1)
)

func passes(n *rulestest.Network, r evidence.Report) bool { return n.Truths([]evidence.Report{r})[0] }

// signed returns holder 3's report, with evidence that anyone has signed.
func signed(n *rulestest.Network, key *sig.PrivateKey, item evidence.Item, terms evidence.Terms) evidence.Report {
	return evidence.Report{Item: item, Holder: 3, Evidence: terms.Sign(n.Network, key, item.Scheme(), item.Fingerprint(), 3)}
}

func TestEveryWayInWhichAReportIsFalse(t *testing.T) {
	n, claimed := small, rulestest.ItemOf(evidence.Claim, 1)
	stamp, claim, terms := n.Report(item, 3, 1), n.Report(claimed, 3, 1), evidence.Terms{Date: rulestest.Start}
	for _, r := range []evidence.Report{stamp, claim, signed(n, n.Founded.Source, item, terms)} {
		if err := n.CheckEvidence(r); err != nil || !passes(n, r) || n.CheckCounted(1, []evidence.Report{r}) != nil {
			t.Fatalf("a true %v is refused: %v", r.Item.Scheme(), err)
		}
	}
	for name, r := range map[string]evidence.Report{
		"another holder's stamp":         {Item: item, Holder: 4, Evidence: stamp.Evidence},
		"another holder's claim":         {Item: claimed, Holder: 4, Evidence: claim.Evidence},
		"another item's stamp":           {Item: rulestest.Item(2), Holder: 3, Evidence: stamp.Evidence},
		"a stamp as a claim":             {Item: claimed, Holder: 3, Evidence: stamp.Evidence},
		"a claim as a stamp":             {Item: item, Holder: 3, Evidence: claim.Evidence},
		"no evidence":                    {Item: item, Holder: 3},
		"too much evidence":              {Item: item, Holder: 3, Evidence: append(slices.Clone(stamp.Evidence), 0)},
		"a stamp by its holder":          signed(n, n.Key(3), item, terms),
		"a claim by another peer":        signed(n, n.Key(4), claimed, terms),
		"a source that is not trusted":   signed(n, n.Founded.Source, item, evidence.Terms{Source: 1, Date: terms.Date}),
		"a holder that is not enrolled":  n.Report(item, 200, 1),
		"a date before the first epoch":  n.ReportAt(item, 3, rulestest.Start.Add(-time.Millisecond)),
		"another network's, by its keys": signed(sampled, n.Founded.Source, item, terms),
	} {
		if n.CheckEvidence(r) == nil || passes(n, r) || n.CheckCounted(1, []evidence.Report{r}) == nil {
			t.Errorf("%s is taken", name)
		}
	}
}

func TestEveryByteOfEvidenceIsSigned(t *testing.T) {
	for _, scheme := range []evidence.Scheme{evidence.Stamp, evidence.Claim} {
		for i := range evidence.Bytes {
			r := small.Report(rulestest.ItemOf(scheme, 1), 3, 2)
			r.Evidence[i] ^= 1
			if small.CheckEvidence(r) == nil {
				t.Errorf("a %v is taken with byte %d changed", scheme, i)
			}
		}
	}
}

func TestASchemeMustBeInGenesis(t *testing.T) {
	v, g := *small.Version, *small.Genesis
	g.Schemes, v.Genesis = []string{"stamp"}, &g
	if v.CheckEvidence(small.Report(rulestest.ItemOf(evidence.Claim, 1), 3, 1)) == nil {
		t.Error("a network of stamps takes a claim")
	}
}

func TestAReportCountsInTwoEpochs(t *testing.T) {
	for _, at := range []time.Time{small.Genesis.StartOf(5), small.Genesis.StartOf(6).Add(-time.Millisecond)} {
		r := small.ReportAt(item, 3, at)
		for epoch := range uint64(9) {
			if counts := small.CheckCounted(epoch, []evidence.Report{r}) == nil; counts != (epoch == 5 || epoch == 6) {
				t.Errorf("a report of %v, in epoch %d: counts %v", at, epoch, counts)
			}
		}
	}
}

func TestOnlyLowTicketsCount(t *testing.T) {
	for ticket, want := range map[evidence.Ticket]bool{0: true, 1<<31 - 1: true, 1 << 31: false} {
		r := signed(sampled, sampled.Founded.Source, item, evidence.Terms{Date: rulestest.Start, Ticket: ticket})
		counts := sampled.CheckCounted(1, []evidence.Report{r}) == nil
		if sampled.CheckEvidence(r) != nil || counts != want || passes(sampled, r) != want {
			t.Errorf("at a rate of a half, ticket %d counts: %v", ticket, counts)
		}
	}
}

func TestAFalseReportSinksOnlyItself(t *testing.T) {
	r := small.Reports(item, 3, 1)
	if got := small.Truths([]evidence.Report{r[0], rulestest.Forged(r[1]), r[2]}); !slices.Equal(got, []bool{true, false, true}) {
		t.Errorf("the verdicts are %v", got)
	}
}

func TestARetiredSourceSignsNothing(t *testing.T) {
	n := rulestest.NewWith(sig.NewEd25519(), 5)
	next := n.Next(2, func(d *roster.Draft) {
		p := d.ChangePolicy(n.Genesis)
		p.Sources = []sig.PublicKey{{}, p.Authorities[0]}
	})
	stamped := n.Report(rulestest.Item(1), 0, 2)
	// Under ZIP-215 a signature of zeros holds for the key of zeros, which marks a retired source.
	forged := stamped
	forged.Evidence = slices.Clone(stamped.Evidence)
	clear(forged.Evidence[evidence.Bytes-sig.SignatureSize:])
	if n.CheckEvidence(stamped) != nil || next.CheckEvidence(stamped) == nil || next.CheckEvidence(forged) == nil {
		t.Errorf("before: %v; after: %v; forged: %v", n.CheckEvidence(stamped), next.CheckEvidence(stamped), next.CheckEvidence(forged))
	}
}
