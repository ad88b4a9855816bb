//go:build !streams

package rules_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// Peer 1 leaves in epoch 20, and peer 2 replaces its key. Their keys go on signing.
func TestAnOverdueReportIsNotFiledAndLingersNoLongerThanABackdatedOne(t *testing.T) {
	v := rulestest.NewDistrustful(sigtest.Backend{}, 9, sixtyEpochs).Next(20, swap(0, 1), func(d *roster.Draft) {
		_ = d.Rekey(2, sig.PublicKey{1}, sig.VoteKey{1})
	})
	item := rulestest.ItemOf(evidence.Claim, 1)
	proves := func(r evidence.Report, epoch uint64) bool {
		reports := []evidence.Report{r, v.Report(item, 3, epoch), v.Report(item, 4, epoch), v.Report(item, 5, epoch)}
		return v.CheckProof(rules.Proof{Item: item, CountedIn: epoch, Reports: reports}) == nil
	}
	filed := func(r evidence.Report) bool {
		return v.Forgeries(rules.Filing{Epoch: 25, Committee: v.Assign(r.Item).Home, Reports: []evidence.Report{r}}) == nil
	}
	for _, holder := range []roster.ID{1, 2} {
		overdue, backdated := v.Report(item, holder, 25).UnderFormerKey(), v.Report(item, holder, 19)
		for epoch, want := range map[uint64]bool{25: true, 31: true, 32: false} {
			if proves(overdue, epoch) != want || proves(backdated, epoch) != want {
				t.Errorf("peer %d, epoch %d: the overdue claim proves %v, the backdated one %v", holder, epoch, proves(overdue, epoch), proves(backdated, epoch))
			}
		}
		if filed(overdue) || v.CheckEvidence(v.Report(item, holder, 80).UnderFormerKey()) == nil || proves(rulestest.Forged(overdue), 25) {
			t.Errorf("peer %d's overdue claim is filed, or is true a window later, or though it is forged", holder)
		}
	}
	if filed(v.Report(rulestest.Item(1), 1, 25)) || proves(v.Report(item, 0, 25).UnderFormerKey(), 25) {
		t.Error("a leaver's stamp is filed, or a peer that has lost no key has an overdue claim")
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

// In each case peer 1 leaves in epoch 20, peer 2 replaces its key then, and two more versions follow. The window is 60 epochs.
func TestWhatCountsOverAWindow(t *testing.T) {
	hour := func(s *roster.Sizes) { s.Window.Seconds = 3600 }
	trusting, distrustful := rulestest.New(9, hour), rulestest.NewDistrustful(sigtest.Backend{}, 9, hour)
	for _, tc := range []struct {
		name           string
		network        *rulestest.Network
		scheme         evidence.Scheme
		holder         roster.ID
		dated          uint64
		counts, proves bool
	}{
		{"the window's first epoch", trusting, evidence.Stamp, 0, 10, true, true},
		{"the one before", trusting, evidence.Stamp, 0, 9, false, false},
		{"the one after its last", trusting, evidence.Stamp, 0, 71, false, false},
		{"a leaver's stamp", trusting, evidence.Stamp, 1, 19, true, true},
		{"one from before it may have known that it had left", trusting, evidence.Stamp, 1, 20, true, true},
		{"a leaver's claim", trusting, evidence.Claim, 1, 19, true, true},
		{"a claim under a replaced key", trusting, evidence.Claim, 2, 19, true, true},
		{"one from after that", trusting, evidence.Claim, 2, 20, false, false},
		{"a member's claim, where there is a bar", distrustful, evidence.Claim, 0, 19, true, true},
		{"a leaver's there", distrustful, evidence.Claim, 1, 19, true, false},
		{"a replaced key's there", distrustful, evidence.Claim, 2, 19, true, false},
	} {
		v := tc.network.Next(20, func(d *roster.Draft) {
			d.LeaveAll(map[roster.ID]bool{1: true})
			_ = d.Rekey(2, sig.PublicKey{1}, sig.VoteKey{1})
		}).Next(40).Next(60)
		item := rulestest.ItemOf(tc.scheme, 1)
		proof := rules.Proof{Item: item, CountedIn: 70, Reports: []evidence.Report{
			v.Report(item, tc.holder, tc.dated), v.Report(item, 3, 30), v.Report(item, 4, 50), v.Report(item, 5, 70),
		}}
		counts, proves := v.CheckCounted(70, proof.Reports) == nil, v.VerifyProofs(proof)[0].Valid()
		if heard := v.Hears(v.SigningOf(proof.Reports[0]), 70); counts != tc.counts || proves != tc.proves || counts && heard != proves {
			t.Errorf("%s: counts %v, proves %v, is heard %v", tc.name, counts, proves, heard)
		}
	}
}

// The window is 60 epochs, and the proof's other reports are of epoch 20.
func TestARenewalMakesAProofFreshAndCountsNothing(t *testing.T) {
	v := rulestest.New(9, func(s *roster.Sizes) { s.Window.Seconds = 3600 })
	for _, tc := range []struct {
		name           string
		dated, renewed uint64
		signer         roster.ID
		forged, proves bool
	}{
		{"a late report", 20, 70, 0, false, true},
		{"renewed in the epoch before", 20, 69, 0, false, true},
		{"a renewal that is old itself", 20, 68, 0, false, false},
		{"one from the future", 20, 71, 0, false, false},
		{"another's signature", 20, 70, 1, false, false},
		{"a forged original", 20, 70, 0, true, false},
		{"the last that lasts as long as its renewal", 11, 70, 0, false, true},
		{"one that would outlast the window", 10, 70, 0, false, false},
		{"one that is still fresh", 69, 70, 0, false, false},
	} {
		for _, scheme := range []evidence.Scheme{evidence.Stamp, evidence.Claim} {
			item := rulestest.ItemOf(scheme, 1)
			late := v.Report(item, 0, tc.dated)
			if tc.forged {
				late.Evidence[evidence.Bytes-1] ^= 1
			}
			renewed := late.Renew(v.Version.Network, v.Key(tc.signer), v.Genesis.StartOf(tc.renewed))
			sent := rules.Proof{Item: item, CountedIn: 70, Reports: []evidence.Report{renewed, v.Report(item, 3, 20), v.Report(item, 4, 20), v.Report(item, 5, 20)}}
			proof, err := v.ReadProof(v.Message(sent, 70))
			if proves := err == nil && v.VerifyProofs(proof)[0].Valid(); proves != tc.proves {
				t.Errorf("%s, of a %v: proves %v", tc.name, scheme, proves)
			} else if proves && (!slices.Equal(v.Payers(proof), []roster.ID{0, 12, 13, 14}) || !proof.Reports[0].Original().Equal(late)) {
				t.Errorf("%s: %v pay, or the original has changed", tc.name, v.Payers(proof))
			}
		}
	}
}
