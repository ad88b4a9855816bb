package proof_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// sampled has a threshold of 121, and a base cutoff of 24%.
func sampled(g *genesis.Genesis) { g.PopularPPM, g.Hold, g.Sample = 200_000, 3, 100 }

func TestABorrowerDoesNotTakeAHoldersPlace(t *testing.T) {
	w, m := counttest.New(t, 1000, sampled), counttest.NewMailing(1)
	v := w.View(0)
	ranked := proof.Choose(v, m.Item, w.Roster.IDs(), 999)
	for _, tc := range []struct {
		name               string
		holders, borrowers []roster.ID
		loud               bool // the borrowers are; or else the holders
	}{
		{"loud and lucky, in a listing", ranked[800:][:v.Threshold], ranked[:v.Threshold], true},
		{"loud and lucky, in a call", ranked[proof.Rising:][:proof.Rising], ranked[:proof.Rising], true},
		{"quiet and outside the sample, in a call", ranked[:proof.Rising], ranked[900:][:proof.Rising], false},
	} {
		all, load := proof.Proof{Item: m.Item, CountedIn: epoch}, proof.Load{}
		for i := range tc.holders {
			all.Reports = append(all.Reports, w.Copy(m, i, epoch, tc.borrowers[i]), w.Copy(m, i, epoch, tc.holders[i]))
		}
		if tc.loud {
			load.Add(tc.borrowers...)
		} else {
			load.Add(tc.holders...)
		}
		if got := load.Distinct(v, all).Holders(); !slices.Equal(got, slices.Sorted(slices.Values(tc.holders))) {
			t.Errorf("%s: the proof has %v", tc.name, got)
		}
	}
}

// Liars have given their copies to those of them with the lowest tickets.
func TestSignedCopiesAreNeverEstimated(t *testing.T) {
	w := counttest.New(t, 1000, sampled)
	v, m := w.View(0), counttest.NewMailing(1)
	p := proof.Proof{Item: m.Item, CountedIn: epoch}
	for i, holder := range proof.Choose(v, m.Item, w.Roster.IDs(), v.Threshold) {
		p.Reports = append(p.Reports, w.Copy(m, i, epoch-1, holder))
	}
	if e, _ := p.Entry(v); e.Count != v.Threshold {
		t.Errorf("%d copies have a count of %d", v.Threshold, e.Count)
	}
}

func TestAProofOfLongExcerptsIsCutToFit(t *testing.T) {
	w, m := counttest.New(t, 1000), counttest.NewMailing(1)
	m.Padding = 860
	whole := proof.Proof{Item: m.Item, CountedIn: epoch}
	for i, holder := range w.Roster.IDs() {
		whole.Reports = append(whole.Reports, w.Copy(m, i, epoch, holder))
	}
	fitted := whole.Fit(w.View(0)).Pack(nil)
	if _, err := proof.Unpack(fitted); err != nil || len(fitted) > proof.MaxBytes || len(fitted) < proof.MaxBytes*9/10 {
		t.Errorf("it is cut to %d bytes: %v", len(fitted), err)
	}
	if _, err := proof.Unpack(whole.Pack(nil)); err == nil {
		t.Errorf("a proof of %d bytes is read", whole.Size())
	}
}
