package proof_test

import (
	"reflect"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/list"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
)

const epoch = counttest.Epoch

func TestAListingTakesTheThreshold(t *testing.T) {
	w, item := counttest.New(t, 10), counttest.Item(1)
	for holders, want := range []int{0, 0, 0, 0, 4, 5} {
		e, ok := proof.Proof{Item: item, CountedIn: epoch, Reports: w.Reports(item, epoch, w.Roster.IDs()[:holders]...)}.Entry(w.View(0))
		if e.Count != want || ok != (want > 0) {
			t.Errorf("%d holders give %+v, %v; want a count of %d", holders, e, ok, want)
		}
	}
}

// Among these 1,000 the threshold is 121 and the base cutoff 24%. All hold the item.
func TestSampledCounts(t *testing.T) {
	w := counttest.New(t, 1000, func(g *genesis.Genesis) { g.PopularPPM, g.Hold, g.Sample = 200_000, 3, 100 })
	v, item := w.View(0), counttest.Item(1)
	luckiest := proof.Choose(v, item, w.Roster.IDs(), 999)
	for _, tc := range []struct {
		name        string
		holders     []roster.ID
		dated       uint64
		says        bool
		least, most int
	}{
		{"one short of a call", luckiest[:proof.Rising-1], epoch - 1, false, 0, 0},
		{"a call", luckiest[:proof.Rising], epoch - 1, true, 0, 0},
		{"no call from above the cutoff", luckiest[900:], epoch - 1, false, 0, 0},
		{"no estimate one short of the threshold", luckiest[:v.Threshold-1], epoch - 1, true, 0, 0},
		{"an estimate from blind evidence", luckiest[:v.Threshold], epoch - 1, true, 750, 1000},
		{"none from recipients picked after the beacon", luckiest[:v.Threshold], epoch, true, 121, 121},
		{"leaving reports out only lowers it", luckiest[500:621], epoch - 1, true, 121, 250},
	} {
		e, ok := proof.Proof{Item: item, CountedIn: epoch, Reports: w.Reports(item, tc.dated, tc.holders...)}.Entry(v)
		if ok != tc.says || e.Count < tc.least || e.Count > tc.most {
			t.Errorf("%s: %+v, %v; want a count from %d to %d", tc.name, e, ok, tc.least, tc.most)
		}
	}
}

func TestNews(t *testing.T) {
	w, item := counttest.New(t, 10), counttest.Item(1)
	for _, tc := range []struct {
		name     string
		listedIn uint64 // with a count of 8
		count    int
		want     proof.News
	}{
		{"a first listing", 0, 4, proof.Urgent},
		{"a little more", epoch, 9, proof.None},
		{"a quarter more", epoch, 10, proof.Growth},
		{"listed in the epoch before", epoch - 1, 8, proof.None},
		{"a renewal", epoch - 2, 4, proof.Growth},
	} {
		v := w.View(0)
		if tc.listedIn != 0 {
			v.List.Add(list.Entry{Item: item, Count: 8, CountedIn: tc.listedIn})
		}
		if got := (proof.Entry{Item: item, CountedIn: epoch, Count: tc.count}).News(v); got != tc.want {
			t.Errorf("%s: %v, want %v", tc.name, got, tc.want)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	w, item := counttest.New(f, 100, func(g *genesis.Genesis) { g.PopularPPM, g.Sample = 500_000, 4 }), counttest.Item(1)
	v := w.View(0)
	for _, holders := range [][]roster.ID{w.Roster.IDs()[:v.Threshold], {1, 2}, {1, 1}, {2, 1}, {}} {
		f.Add(proof.Proof{Item: item, CountedIn: epoch, Reports: w.Reports(item, epoch-1, holders...)}.Pack(nil))
	}
	m := counttest.NewMailing(1)
	f.Add(proof.Proof{Item: m.Item, CountedIn: epoch, Reports: []evidence.Report{w.Copy(m, 1, epoch, 1), w.Copy(m, 2, epoch, 2)}}.Pack(nil))
	f.Fuzz(func(t *testing.T, packed []byte) {
		proofs, _ := proof.Unpack(packed)
		for _, p := range proofs {
			distinct := len(slices.Compact(slices.Sorted(slices.Values(p.Holders()))))
			if e, _ := p.Entry(v); distinct != len(p.Reports) || e.Count > 0 && distinct < v.Threshold || p.Size() <= 0 {
				t.Fatalf("holders %v give %+v", p.Holders(), e)
			}
			if again, err := proof.Unpack(p.Pack(nil)); err != nil || !reflect.DeepEqual(again, []proof.Proof{p}) {
				t.Fatalf("%v became %v, %v", p, again, err)
			}
		}
	})
}

func FuzzUnpackEntries(f *testing.F) {
	f.Add(proof.Entry{Item: counttest.Item(1), CountedIn: epoch, Count: 300, Cutoff: 7}.Pack(nil))
	f.Fuzz(func(t *testing.T, packed []byte) {
		entries, _ := proof.UnpackEntries(packed)
		for _, e := range entries {
			if again, err := proof.UnpackEntries(e.Pack(nil)); err != nil || !slices.Equal(again, []proof.Entry{e}) {
				t.Fatalf("%v became %v, %v", e, again, err)
			}
		}
	})
}
