package tally_test

import (
	"reflect"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/count/tally"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

type faults struct {
	forgers []tally.Source
	damaged int
}

func (f *faults) Forged(by tally.Source) { f.forgers = append(f.forgers, by) }
func (f *faults) Damaged(role.Extent)    { f.damaged++ }

// add logs one report, and indexes it as another: the same, unless the disk is to seem damaged.
func add(v *role.View, t *tally.Tally, logged, indexed evidence.Report, from tally.Source) {
	packed := logged.Pack(nil)
	at, _ := v.Disk.Append(v.Epoch, &wire.Record_Sighting{Sighting: packed})
	t.Add(indexed, indexed.Digest(), role.NewExtent(at.Offset()+int64(at.Len()-len(packed)), len(packed)), from)
}

func TestNothingUncheckedDisplacesATrueReport(t *testing.T) {
	w, item := counttest.New(t, 10), counttest.Item(1)
	true1, true2 := w.Reports(item, counttest.Epoch, 1)[0], w.Reports(item, counttest.Epoch, 2)[0]
	older1, expired1 := w.Reports(item, counttest.Epoch-1, 1)[0], w.Reports(item, counttest.Epoch-2, 1)[0]
	forged1 := counttest.Forge(true1)
	type reports = []evidence.Report
	for _, tc := range []struct {
		name        string
		added, want reports // the i'th is vouched for by seat i
		forgers     []tally.Source
	}{
		{"in the order of holders", reports{true2, true1}, reports{true1, true2}, nil},
		{"a repeat counts once", reports{true1, true1, older1}, reports{true1}, nil},
		{"a forgery alone", reports{true2, forged1}, reports{true2}, []tally.Source{1}},
		{"a forgery first", reports{forged1, true1}, reports{true1}, []tally.Source{0}},
		{"a forgery after", reports{true1, forged1}, reports{true1}, nil},
		{"forgeries all round", reports{forged1, expired1, true2, true1, forged1}, reports{true1, true2}, []tally.Source{0, 1}},
	} {
		v, found := w.View(0), &faults{}
		kept := tally.New(v, found)
		for seat, r := range tc.added {
			add(v, kept, r, r, tally.Source(seat))
		}
		if got := kept.Holders(item); !reflect.DeepEqual(got, tc.want) || len(kept.Claimed(item)) != len(got) || !slices.Equal(found.forgers, tc.forgers) {
			t.Errorf("%s: %d holders of %v, with forgers %v", tc.name, len(got), kept.Claimed(item), found.forgers)
		}
	}
}

func TestDamageConvictsNobodyAndCanBeMended(t *testing.T) {
	w, item := counttest.New(t, 10), counttest.Item(1)
	v, found, r := w.View(0), &faults{}, w.Reports(item, counttest.Epoch, 1)[0]
	kept := tally.New(v, found)
	add(v, kept, counttest.Forge(r), r, tally.Checked)
	if got := kept.Holders(item); got != nil || kept.Has(r) || found.damaged != 1 || found.forgers != nil {
		t.Errorf("a damaged report gave %v and %+v", got, found)
	}
	if add(v, kept, r, r, tally.Unvouched); len(kept.Holders(item)) != 1 || !kept.Has(r) {
		t.Error("another copy did not take its place")
	}
}

// A seat's number is a Source, and must never be taken for one of the special ones.
func TestNoCommitteeHasASeatThatPassesForChecked(t *testing.T) {
	g := *counttest.New(t, 10).Genesis
	for g.CommitteeSize = 10; g.Validate(1000) == nil; g.CommitteeSize++ {
		if lastSeat := 2*g.CommitteeSize - 2; lastSeat >= int(tally.Unvouched)-1 {
			t.Fatalf("genesis allows a committee size of %d, and so a seat %d", g.CommitteeSize, lastSeat)
		}
	}
}

func TestAFrozenTallyAnswersAsBefore(t *testing.T) {
	w := counttest.New(t, 10)
	v := w.View(0)
	kept := tally.New(v, &faults{})
	const items = 300 // Several buckets.
	for n := range items {
		for _, r := range w.Reports(counttest.Item(n), counttest.Epoch, 1, 2)[:1+n%2] {
			add(v, kept, r, r, tally.Unvouched)
		}
	}
	kept.Freeze()
	for n := range items + 1 {
		item := counttest.Item(n)
		want := w.Reports(item, counttest.Epoch, 1, 2)[:min(1+n%2, 2*(items-n))]
		if got := kept.Holders(item); len(got) != len(want) {
			t.Fatalf("item %d has %d holders, not %d", n, len(got), len(want))
		}
	}
	kept.Freeze()
	for _, r := range w.Reports(counttest.Item(0), counttest.Epoch, 1, 3) {
		add(v, kept, r, r, tally.Unvouched)
	}
	if got := len(kept.Holders(counttest.Item(0))); got != 2 || kept.Len() != items*3/2+1 || kept.Spoiled() {
		t.Errorf("after a repeat and a new report: %d holders, %d pairs, spoiled %v", got, kept.Len(), kept.Spoiled())
	}
}

func TestATallyInheritsOnlyWhatStillCounts(t *testing.T) {
	w, item := counttest.New(t, 10), counttest.Item(1)
	first := w.View(0)
	second := role.NewView(first.Kit, counttest.Epoch+1, w.Beacon(counttest.Epoch+1), first.Layout, first.Router)
	before, after := tally.New(first, &faults{}), tally.New(second, &faults{})
	after.Inherit(before)
	// Holder 1's evidence expires with the first epoch. So does that of holder 2 which a liar got in first.
	for _, r := range slices.Concat(w.Reports(item, counttest.Epoch-1, 1, 2), w.Reports(item, counttest.Epoch, 2, 3)) {
		add(first, before, r, r, tally.Unvouched)
	}
	for _, r := range w.Reports(item, counttest.Epoch+1, 3, 4) {
		add(second, after, r, r, tally.Unvouched)
	}
	for _, frozen := range []bool{false, true} {
		if frozen {
			before.Freeze()
		}
		for kept, want := range map[*tally.Tally][]roster.ID{before: {1, 2, 3}, after: {2, 3, 4}} {
			if got := (proof.Proof{Reports: kept.Holders(item)}).Holders(); !slices.Equal(got, want) || !slices.Equal(kept.Claimed(item), want) {
				t.Errorf("frozen %v: holders %v and claims %v, not %v", frozen, got, kept.Claimed(item), want)
			}
		}
	}
}
