package api

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// To say reported is to deny that an item is popular, which a list in doubt cannot.
func TestAReportedItemInDoubtIsStale(t *testing.T) {
	w := rulestest.NewDistrustful(sigtest.Backend{}, 12)
	item := rulestest.Must(evidence.NewItem(evidence.Claim, stamped(0xcc).Fingerprint()))
	for _, tc := range []struct {
		count   int
		doubted bool
		want    string
	}{{5, false, "reported"}, {5, true, "stale"}, {6, false, "popular"}, {6, true, "popular"}} {
		f := newFake()
		f.list.SetBars(rules.BarsOf(w.Genesis, []*roster.Roster{w.Roster}))
		f.list.Add(list.Entry{Item: item, Count: tc.count, CountedIn: 7})
		f.list.SetDoubt(list.Doubt{Of: func(evidence.Item) bool { return tc.doubted }})
		if got := f.call("GET /v1/items/$C?scheme=claim").Body.String(); !strings.Contains(got, `"status":"`+tc.want+`"`) {
			t.Errorf("%+v: got %s", tc, got)
		}
	}
}

func TestAFewClaimsDoNotHideThatAnItemWasPopular(t *testing.T) {
	w := rulestest.NewDistrustful(sigtest.Backend{}, 12)
	f, node := servedFake(t)
	item := rulestest.ItemOf(evidence.Claim, 1)
	f.local.Past.Note(item, time.Now().Add(-time.Hour))
	f.list.SetBars(rules.BarsOf(w.Genesis, []*roster.Roster{w.Roster}))
	f.list.Add(list.Entry{Item: item, Count: 4, CountedIn: 7})
	got := rulestest.Must(node.Lookup(t.Context(), hex.EncodeToString(item.Fingerprint()), "claim"))
	if got.Status != "reported" || got.Remembered == nil || got.Remembered.Reported {
		t.Errorf("it is %s, and remembered as %+v", got.Status, got.Remembered)
	}
}

func TestAHeldListingDoesNotHideThatAnItemWasPopular(t *testing.T) {
	f, node := servedFake(t)
	item := stamped(0xcc)
	f.local.Past.Note(item, time.Now().Add(-time.Hour))
	for _, when := range []string{"before", "in"} {
		if got := rulestest.Must(node.Lookup(t.Context(), hex.EncodeToString(item.Fingerprint()), "stamp")); got.Remembered == nil {
			t.Fatalf("%s the lease it is %s, and not remembered", when, got.Status)
		}
		f.list.Hold(list.Entry{Item: item, Count: 9, CountedIn: 7})
	}
}

func TestAHeldListingMakesNoBatchStale(t *testing.T) {
	f, node := servedFake(t)
	held := stamped(0xcc)
	f.list.Hold(list.Entry{Item: held, Count: 9, CountedIn: 7})
	asked := []string{hex.EncodeToString(held.Fingerprint()), hex.EncodeToString(stamped(0xdd).Fingerprint())}
	got := rulestest.Must(node.Lookups(t.Context(), asked, "stamp"))
	if got.Stale || got.Results[0].Status != "stale" || got.Results[1].Status != "not_popular" {
		t.Errorf("the batch gives %+v", got)
	}
	if alone := rulestest.Must(node.Lookups(t.Context(), asked[:1], "stamp")); !alone.Stale {
		t.Errorf("alone it gives %+v", alone)
	}
}
