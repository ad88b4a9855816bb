package evidence_test

import (
	"reflect"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/evidence"
)

func TestRules(t *testing.T) {
	const epoch = counttest.Epoch
	w, item := counttest.New(t, 10), counttest.Item(1)
	dated := func(e uint64) evidence.Report { return w.Reports(item, e, 3)[0] }
	stamp, claimed := dated(epoch).Evidence, counttest.Must(evidence.NewItem(evidence.Claim, item.Fingerprint()))
	claim := evidence.NewClaim(w.Net, w.Keys[3], item.Fingerprint(), 3, w.Now().Wall)
	rules := w.View(0).Rules
	mailing, unsent := counttest.NewMailing(1), counttest.NewMailing(2).Item
	copied, cut := w.Copy(mailing, 1, epoch, 3), mailing.Excerpt(2, w.Now().Wall)
	shown := func(item evidence.Item, cut []byte) evidence.Report {
		return evidence.Report{Item: item, Holder: 3, Evidence: evidence.NewDKIM(w.Net, w.Keys[3], item.Fingerprint(), cut, 3, w.Now().Wall)}
	}
	for _, tc := range []struct {
		name   string
		report evidence.Report
		counts bool
	}{
		{"a stamp", dated(epoch), true},
		{"still held", dated(epoch - 1), true},
		{"expired", dated(epoch - 2), false},
		{"from the future", dated(epoch + 1), false},
		{"forged", counttest.Forge(dated(epoch)), false},
		{"borrowed", evidence.Report{Item: item, Holder: 4, Evidence: stamp}, false},
		{"of another item", evidence.Report{Item: counttest.Item(2), Holder: 3, Evidence: stamp}, false},
		{"of an unknown source", evidence.Report{Item: item, Holder: 3, Evidence: append([]byte{1}, stamp[1:]...)}, false},
		{"of a stranger", w.Reports(item, epoch, 10)[0], false},
		{"missing", evidence.Report{Item: item, Holder: 3}, false},
		{"a claim", evidence.Report{Item: claimed, Holder: 3, Evidence: claim}, true},
		{"a claim as a stamp", evidence.Report{Item: item, Holder: 3, Evidence: claim}, false},
		{"a stamp with more after it", evidence.Report{Item: item, Holder: 3, Evidence: slices.Concat(stamp, cut)}, false},
		{"a signed copy", copied, true},
		{"one in another's name", evidence.Report{Item: copied.Item, Holder: 4, Evidence: copied.Evidence}, false},
		{"one swapped on the way", evidence.Report{Item: copied.Item, Holder: 3, Evidence: slices.Concat(copied.Evidence[:evidence.SignedBytes], cut)}, false},
		{"one that the domain did not sign", shown(copied.Item, counttest.Spoil(cut)), false},
		{"one of another mailing", shown(unsent, cut), false},
		{"one signed yesterday", shown(copied.Item, mailing.Excerpt(1, w.Now().Wall.AddDate(0, 0, -1))), false},
		{"no excerpt", shown(copied.Item, nil), false},
	} {
		batch := []evidence.Report{tc.report, dated(epoch)}
		err, each, all := rules.Check(tc.report), rules.CheckEach(batch), rules.CheckAll(batch)
		if (err == nil) != tc.counts || each[0] != tc.counts || !each[1] || all != tc.counts {
			t.Errorf("%s: Check = %v, CheckEach = %v, CheckAll = %v", tc.name, err, each, all)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	w := counttest.New(f, 10)
	rules := w.View(0).Rules
	f.Add(evidence.PackAll(w.Reports(counttest.Item(1), counttest.Epoch, 1, 300)))
	copied := w.Copy(counttest.NewMailing(1), 1, counttest.Epoch, 1)
	f.Add(copied.Pack(nil))
	f.Fuzz(func(t *testing.T, packed []byte) {
		reports, err := evidence.Unpack(packed)
		if err != nil {
			return
		}
		if again, err := evidence.Unpack(evidence.PackAll(reports)); err != nil || !reflect.DeepEqual(again, reports) {
			t.Fatalf("%v became %v, %v", reports, again, err)
		}
		for i, counts := range rules.CheckEach(reports) {
			if counts && (reports[i].Holder != 1 || reports[i].Item != counttest.Item(1) && reports[i].Item != copied.Item) {
				t.Fatalf("%v counts, and was never signed", reports[i])
			}
		}
	})
}
