package proof_test

import (
	"reflect"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/lab/mailing"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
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
	fitted := whole.Fit(w.View(0))
	if _, err := proof.Unpack(fitted.Pack(nil)); err != nil || fitted.WholeSize() > proof.MaxBytes || fitted.WholeSize() < proof.MaxBytes*9/10 {
		t.Errorf("it is cut to %d bytes: %v", fitted.WholeSize(), err)
	}
	if _, err := proof.Unpack(whole.Pack(nil)); err == nil {
		t.Errorf("a proof of %d bytes is read", whole.WholeSize())
	}
}

func TestAProofLeavesOutWhatCopiesHaveInCommon(t *testing.T) {
	w := counttest.New(t, 100)
	for _, tc := range []struct {
		name        string
		mailing     mailing.Mailing
		least, most int // percent of the whole
	}{
		{"usual copies", mailing.New(nil), 45, 55},
		{"copies that end differently", mailing.MadeUp(nil), 90, 100},
	} {
		p := proof.Proof{Item: tc.mailing.Item, CountedIn: epoch}
		for i, holder := range w.Roster.IDs() {
			p.Reports = append(p.Reports, w.Copy(tc.mailing, i, epoch, holder))
		}
		packed := p.Pack(nil)
		if read, err := proof.Unpack(packed); err != nil || !reflect.DeepEqual(read, []proof.Proof{p}) {
			t.Errorf("%s are not read back: %v", tc.name, err)
		}
		if part := 100 * len(packed) / p.WholeSize(); part < tc.least || part > tc.most || len(packed) > p.Size() {
			t.Errorf("%s take %d bytes of %d, and are reckoned as %d", tc.name, len(packed), p.WholeSize(), p.Size())
		}
	}
}

// The second excerpt is the first with another hash's state, so next to nothing of it would have to be sent.
func TestAShortMessageCannotBeReadAsALongOne(t *testing.T) {
	w, m := counttest.New(t, 100), mailing.MadeUp(nil)
	first := w.Copy(m, 0, epoch, 0)
	second := evidence.Report{Item: m.Item, Holder: 1, Evidence: slices.Clone(first.Evidence)}
	const differs = 100 // bytes into the excerpt
	second.Evidence[evidence.SignedBytes+differs]++
	honest := proof.Proof{Item: m.Item, CountedIn: epoch, Reports: []evidence.Report{first, second}}.Pack(nil)
	if _, err := proof.Unpack(honest); err != nil {
		t.Fatal(err)
	}
	short := proof.Proof{Item: m.Item, CountedIn: epoch, Reports: []evidence.Report{first}}.Pack(nil)
	short[len(m.Item)+2]++ // the number of reports
	for _, n := range []int{int(second.Holder), differs, len(first.Evidence) - evidence.SignedBytes - differs - 1} {
		short = wire.AppendUint32(short, uint32(n))
	}
	short = wire.Append(short, append(second.Evidence[:evidence.SignedBytes:evidence.SignedBytes], second.Evidence[evidence.SignedBytes+differs]))
	if _, err := proof.Unpack(short); err == nil {
		t.Errorf("%d bytes are read as what takes %d", len(short), len(honest))
	}
}
