package rules_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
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

func unknown(uint64, evidence.Report) bool { return false }

func filing(n *rulestest.Network, epoch uint64, reports ...evidence.Report) rules.Filing {
	return rules.Filing{Epoch: epoch, Committee: n.Assign(reports[0].Item).Home, Reports: reports}
}

func passes(n *rulestest.Network, f rules.Filing) bool {
	return n.VerifyFilings([]rules.Filing{f}, unknown)[0].Valid()
}

// signed returns holder 3's report, with evidence that anyone has signed.
func signed(n *rulestest.Network, key *sig.PrivateKey, item evidence.Item, terms evidence.Terms) evidence.Report {
	return evidence.Report{Item: item, Holder: 3, Evidence: terms.Sign(n.Network, key, item.Scheme(), item.Fingerprint(), 3)}
}

func TestEveryWayInWhichAReportIsFalse(t *testing.T) {
	n, claimed := small, rulestest.ItemOf(evidence.Claim, 1)
	stamp, claim, terms := n.Report(item, 3, 1), n.Report(claimed, 3, 1), evidence.Terms{Date: rulestest.Start}
	for _, r := range []evidence.Report{stamp, claim, signed(n, n.Founded.Source, item, terms)} {
		if err := n.CheckEvidence(r); err != nil || !passes(n, filing(n, 1, r)) || n.CheckCounted(1, []evidence.Report{r}) != nil {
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
		if n.CheckEvidence(r) == nil || passes(n, filing(n, 1, r)) || n.CheckCounted(1, []evidence.Report{r}) == nil {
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

func TestAReportCountsInTwoEpochsAndIsFiledUnderOne(t *testing.T) {
	for _, at := range []time.Time{small.Genesis.StartOf(5), small.Genesis.StartOf(6).Add(-time.Millisecond)} {
		r := small.ReportAt(item, 3, at)
		for epoch := range uint64(9) {
			counts, filed := small.CheckCounted(epoch, []evidence.Report{r}) == nil, passes(small, filing(small, epoch, r))
			if counts != (epoch == 5 || epoch == 6) || filed != (epoch == 5) {
				t.Errorf("a report of %v, in epoch %d: counts %v, filed %v", at, epoch, counts, filed)
			}
		}
	}
}

func TestANewVersionTakesReportsThatCountInItsFirstEpoch(t *testing.T) {
	next := small.Next(5)
	for dated, want := range map[uint64]bool{3: false, 4: true, 5: true} {
		if err := next.CheckEvidence(small.Report(item, 3, dated)); (err == nil) != want {
			t.Errorf("a report of epoch %d under a version from epoch 5: %v", dated, err)
		}
	}
}

// Whoever has stolen a replaced key gets no later date with it, and no holder has two keys for one date.
func TestAClaimIsUnderTheKeyThatItsHolderHadAtItsDate(t *testing.T) {
	const holder, leaver, from = 3, 4, 5
	claimed, old, replacement := rulestest.ItemOf(evidence.Claim, 1), small.Key(holder), sig.FromSeed([32]byte{1})
	next := small.Next(from, func(d *roster.Draft) {
		rulestest.Must(0, d.Rekey(holder, replacement.Public(), small.Network.VoteKey(replacement)))
		rulestest.Must(0, d.Leave(leaver))
	})
	for epoch, want := range map[uint64]*sig.PrivateKey{from - 2: nil, from - 1: old, from: replacement} {
		for _, key := range []*sig.PrivateKey{old, replacement} {
			err := next.CheckEvidence(signed(next, key, claimed, evidence.Terms{Date: next.Genesis.StartOf(epoch)}))
			if (err == nil) != (key == want) {
				t.Errorf("dated in epoch %d, with the old key (%v): %v", epoch, key == old, err)
			}
		}
	}
	for _, held := range []evidence.Item{item, claimed} {
		for epoch := uint64(from - 2); epoch <= from; epoch++ {
			if err := next.CheckEvidence(small.Report(held, leaver, epoch)); (err == nil) != (epoch == from-1) {
				t.Errorf("a leaver's %v of epoch %d: %v", held.Scheme(), epoch, err)
			}
		}
	}
}

func TestOnlyLowTicketsCount(t *testing.T) {
	for ticket, want := range map[evidence.Ticket]bool{0: true, 1<<31 - 1: true, 1 << 31: false} {
		r := signed(sampled, sampled.Founded.Source, item, evidence.Terms{Date: rulestest.Start, Ticket: ticket})
		counts := sampled.CheckCounted(1, []evidence.Report{r}) == nil
		if sampled.CheckEvidence(r) != nil || counts != want || passes(sampled, filing(sampled, 1, r)) != want {
			t.Errorf("at a rate of a half, ticket %d counts: %v", ticket, counts)
		}
	}
}

func TestAFilingBelongsAtItsHomeAndFallbacksOnly(t *testing.T) {
	f, taken := filing(small, 1, small.Report(item, 3, 1)), 0
	for f.Committee = range small.Layout.Committees() {
		if passes(small, f) {
			taken++
		}
	}
	if taken != 1+rules.Fallbacks {
		t.Errorf("%d committees take it", taken)
	}
}

func TestAFalseFilingSinksOnlyItself(t *testing.T) {
	r := small.Reports(item, 3, 1)
	filings := []rules.Filing{filing(small, 1, r[0]), filing(small, 1, r[1], rulestest.Forged(r[2])), {Epoch: 1}, filing(small, 1, r[1:]...)}
	for i, verdict := range small.VerifyFilings(filings, unknown) {
		if want := i == 0 || i == 3; verdict.Valid() != want {
			t.Errorf("filing %d: valid is %v", i, verdict.Valid())
		} else if want && (verdict.Epoch() != 1 || len(verdict.Reports()) != len(filings[i].Reports)) {
			t.Errorf("filing %d became %+v", i, verdict)
		}
	}
}

func TestAKnownReportIsNotVerifiedAgain(t *testing.T) {
	f := filing(small, 1, rulestest.Forged(small.Report(item, 3, 1)))
	if !small.VerifyFilings([]rules.Filing{f}, func(uint64, evidence.Report) bool { return true })[0].Valid() {
		t.Error("its signature was checked")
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

// Each report that is not inherited fails one condition alone. Whoever sent it on would be banned.
func TestAVersionInheritsOnlyWhatIsStillTrue(t *testing.T) {
	const holder, from = 3, 5
	claimed, replacement, drawing := rulestest.ItemOf(evidence.Claim, 1), sig.FromSeed([32]byte{1}), rulestest.New(64, sampling)
	rekey := func(d *roster.Draft) {
		rulestest.Must(0, d.Rekey(holder, replacement.Public(), small.Network.VoteKey(replacement)))
	}
	lowerRate := func(d *roster.Draft) {
		d.Sizes = sampled.Roster.Sizes
		d.Sizes.RatePPM = 400_000
	}
	stillDrawing := drawing.Next(from, func(d *roster.Draft) { d.Sizes = drawing.Roster.Sizes })
	stamp := func(ticket evidence.Ticket) evidence.Report {
		return signed(sampled, sampled.Founded.Source, item, evidence.Terms{Date: sampled.Genesis.StartOf(from), Ticket: ticket})
	}
	for name, tc := range map[string]struct {
		earlier, later *rulestest.Network
		report         evidence.Report
		want           bool
	}{
		"a claim from before its key changed": {small, small.Next(from, rekey), small.Report(claimed, holder, from-1), true},
		"a claim under a replaced key":        {small, small.Next(from, rekey), small.Report(claimed, holder, from), false},
		"a stamp where claims are drawn":      {drawing, stillDrawing, drawing.Report(item, holder, from), true},
		"a claim drawn from the last seed":    {drawing, stillDrawing, drawing.Report(claimed, holder, from), false},
		"a ticket under the new rate":         {sampled, sampled.Next(from, lowerRate), stamp(0), true},
		"a ticket over the new rate":          {sampled, sampled.Next(from, lowerRate), stamp(1<<31 - 1), false},
		"a report that is too old":            {small, small.Next(from), small.Report(item, holder, from-2), false},
	} {
		counts := func(n *rulestest.Network) bool { return n.CheckEvidence(tc.report) == nil && n.Sampled(tc.report) }
		if !counts(tc.earlier) || counts(tc.later) != tc.want {
			t.Fatalf("setting up: %s counts before: %v, and after: %v", name, counts(tc.earlier), counts(tc.later))
		}
		if got := tc.later.Inherits(tc.earlier.Version, tc.report); got != tc.want {
			t.Errorf("%s is inherited: %v", name, got)
		}
	}
}

// A newcomer has one lot for an item, from a seed that it could not know when it chose its key.
func TestAVersionTakesItsSuccessorsNewcomersClaims(t *testing.T) {
	const from = 5
	claimed, key := rulestest.ItemOf(evidence.Claim, 1), sig.FromSeed([32]byte{1})
	for _, n := range []*rulestest.Network{rulestest.New(64, sampling), rulestest.New(64)} {
		newcomer := n.Roster.NextID
		next := n.Next(from, func(d *roster.Draft) {
			d.Join(key.Public(), n.Network.VoteKey(key), "newcomer.invalid:7400")
			if n.DrawsTickets() {
				d.Sizes = n.Roster.Sizes
			}
		})
		claim := func(under *rulestest.Network, epoch uint64) evidence.Report {
			return evidence.Report{Item: claimed, Holder: newcomer, Evidence: under.NewClaim(key, claimed, newcomer, n.Genesis.StartOf(epoch))}
		}
		underOldSeed := claim(n, from)
		if !n.AwaitsSuccessor(claim(next, from)) || n.AwaitsSuccessor(n.Report(claimed, 3, from)) {
			t.Error("a newcomer's claim, and no other, should await the successor")
		}
		n.Later = []*roster.Roster{next.Roster}
		for epoch := uint64(from - 1); epoch <= from+rules.Handover; epoch++ {
			if err := n.CheckEvidence(claim(next, epoch)); (err == nil) != (epoch >= from && epoch < from+rules.Handover) {
				t.Errorf("a claim of epoch %d, drawn (%v): %v", epoch, n.DrawsTickets(), err)
			}
		}
		if n.DrawsTickets() && n.CheckEvidence(underOldSeed) == nil || n.CheckEvidence(n.Report(item, newcomer, from)) == nil || n.AwaitsSuccessor(underOldSeed) {
			t.Error("a draw from the old seed, or a stamp, is not refused")
		}
	}
}

func TestAVersionThatDrawsTakesTheNewcomersClaimsOfAnyLaterOne(t *testing.T) {
	const secondFrom, thirdFrom = 5, 7
	n, claimed, key := rulestest.New(64, sampling), rulestest.ItemOf(evidence.Claim, 1), sig.FromSeed([32]byte{1})
	newcomer := n.Roster.NextID
	second := n.Next(secondFrom, func(d *roster.Draft) { d.Sizes = n.Roster.Sizes })
	third := second.Next(thirdFrom, func(d *roster.Draft) {
		d.Join(key.Public(), n.Network.VoteKey(key), "newcomer.invalid:7400")
		d.Sizes = n.Roster.Sizes
	})
	claim := func(under *rulestest.Network, epoch uint64) evidence.Report {
		return evidence.Report{Item: claimed, Holder: newcomer, Evidence: under.NewClaim(key, claimed, newcomer, n.Genesis.StartOf(epoch))}
	}
	if n.Later = []*roster.Roster{second.Roster}; !n.AwaitsSuccessor(claim(third, thirdFrom)) {
		t.Error("the claim should await the third version")
	}
	n.Later = append(n.Later, third.Roster)
	for epoch := uint64(secondFrom); epoch <= secondFrom+rules.Handover; epoch++ {
		if err := n.CheckEvidence(claim(third, epoch)); (err == nil) != (epoch >= thirdFrom && epoch < secondFrom+rules.Handover) {
			t.Errorf("a claim of epoch %d: %v", epoch, err)
		}
	}
	if underOldSeed := claim(second, thirdFrom); n.CheckEvidence(underOldSeed) == nil || n.AwaitsSuccessor(underOldSeed) {
		t.Error("a draw from the second version's seed is not refused")
	}
}

func TestAVersionTakesAClaimUnderALaterKeyButNoSecondDraw(t *testing.T) {
	const holder, secondFrom, thirdFrom = 3, 5, 7
	claimed, second, third := rulestest.ItemOf(evidence.Claim, 1), sig.FromSeed([32]byte{1}), sig.FromSeed([32]byte{2})
	for _, n := range []*rulestest.Network{rulestest.New(64, sampling), rulestest.New(64)} {
		rekey := func(from *rulestest.Network, epoch uint64, key *sig.PrivateKey) *rulestest.Network {
			return from.Next(epoch, func(d *roster.Draft) {
				rulestest.Must(0, d.Rekey(holder, key.Public(), n.Network.VoteKey(key)))
				d.Sizes = n.Roster.Sizes
			})
		}
		claim := func(id roster.ID, drawnBy, signedBy *sig.PrivateKey, ahead int, epoch uint64) evidence.Report {
			r := evidence.Report{Item: claimed, Holder: id, Evidence: n.NewClaim(drawnBy, claimed, id, n.Genesis.StartOf(epoch))}
			r.Evidence = r.UnderLaterKey(n.Network, signedBy, ahead)
			return r
		}
		first, next := n.Key(holder), rekey(n, secondFrom, second)
		if n.Later = []*roster.Roster{next.Roster}; !n.AwaitsSuccessor(claim(holder, first, third, 2, thirdFrom)) || n.AwaitsSuccessor(claim(holder, first, second, 1, thirdFrom)) {
			t.Error("only the claim under the third key should await a successor")
		}
		n.Later = append(n.Later, rekey(next, thirdFrom, third).Roster)
		for epoch := uint64(secondFrom - 1); epoch <= secondFrom+rules.Handover; epoch++ {
			r := claim(holder, first, second, 1, epoch)
			err := n.CheckEvidence(r)
			if (err == nil) != (epoch >= secondFrom && epoch < secondFrom+rules.Handover) || r.Ticket() != n.Report(claimed, holder, epoch).Ticket() {
				t.Errorf("a claim of epoch %d, drawn (%v): %v", epoch, n.DrawsTickets(), err)
			}
			if heard := n.Hears(n.SigningOf(r), epoch); err == nil && heard != (epoch < thirdFrom) {
				t.Errorf("the second key is replaced in epoch %d. Its claim of epoch %d is heard: %v", thirdFrom, epoch, heard)
			}
		}
		if r := claim(holder, first, third, 2, thirdFrom); n.CheckEvidence(r) != nil || !n.Hears(n.SigningOf(r), thirdFrom) {
			t.Error("the third key's claim is refused")
		}
		for name, r := range map[string]evidence.Report{
			"signed by the old key":        claim(holder, first, first, 1, secondFrom),
			"that names the wrong version": claim(holder, first, second, 2, thirdFrom),
			"that names an unknown one":    claim(holder, first, third, 3, thirdFrom),
			"by one that has kept its key": claim(4, n.Key(4), n.Key(4), 1, secondFrom),
		} {
			if n.CheckEvidence(r) == nil {
				t.Errorf("a claim %s is taken", name)
			}
		}
		if n.DrawsTickets() && n.CheckEvidence(claim(holder, second, second, 1, secondFrom)) == nil {
			t.Error("the new key gives a second ticket")
		}
		for ahead, key := range []*sig.PrivateKey{first, second} {
			r := claim(holder, key, key, ahead, secondFrom).WithoutDraw()
			r.Evidence = r.UnderLaterKey(n.Network, key, ahead)
			if err := n.CheckEvidence(r); n.DrawsTickets() && (err == nil) != (ahead > 0) {
				t.Errorf("a claim without a draw, under the key of %d versions later: %v", ahead, err)
			}
		}
	}
}
