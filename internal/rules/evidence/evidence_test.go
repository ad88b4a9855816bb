package evidence_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestItems(t *testing.T) {
	for _, tc := range []struct {
		scheme evidence.Scheme
		bytes  int
		valid  bool
	}{
		{evidence.Stamp, 15, false}, {evidence.Stamp, 16, true}, {evidence.Claim, 64, true},
		{evidence.Claim, 65, false}, {0, 32, false}, {3, 32, false},
	} {
		fingerprint := make([]byte, tc.bytes)
		item, err := evidence.NewItem(tc.scheme, fingerprint)
		onWire := evidence.WellFormed(append([]byte{byte(tc.scheme)}, fingerprint...))
		if (err == nil) != tc.valid || onWire != tc.valid {
			t.Errorf("%+v: %v; well formed: %v", tc, err, onWire)
		}
		if err == nil && (item.Scheme() != tc.scheme || !bytes.Equal(item.Fingerprint(), fingerprint)) {
			t.Errorf("%+v became %v", tc, item)
		}
	}
}

func TestSchemeNames(t *testing.T) {
	for name, want := range map[string]evidence.Scheme{"stamp": evidence.Stamp, "claim": evidence.Claim, "scheme 3": 0, "": 0} {
		if got, err := evidence.ParseScheme(name); got != want || (err != nil) != (want == 0) {
			t.Errorf("%q is %v, %v", name, got, err)
		}
	}
}

func TestEvidenceGivesItsTermsBack(t *testing.T) {
	n, item := rulestest.New(7), rulestest.Item(1)
	terms := evidence.Terms{Source: 254, Date: rulestest.Start.Add(1234 * time.Millisecond), Ticket: 0xdeadbeef}
	r := evidence.Report{Item: item, Holder: 3, Evidence: terms.Sign(n.Network, n.Key(0), evidence.Stamp, item.Fingerprint(), 3)}
	if len(r.Evidence) != evidence.Bytes || r.Source() != terms.Source || !r.Date().Equal(terms.Date) || r.Ticket() != terms.Ticket {
		t.Errorf("%+v became %x", terms, r.Evidence)
	}
}

func TestASecondDeliveryIsNoSecondDraw(t *testing.T) {
	n := rulestest.New(7)
	for _, scheme := range []evidence.Scheme{evidence.Stamp, evidence.Claim} {
		item := rulestest.ItemOf(scheme, 1)
		ticket := n.Report(item, 3, 1).Ticket()
		if n.Report(item, 3, 9).Ticket() != ticket {
			t.Errorf("a %v's ticket depends on its date", scheme)
		}
		if n.Report(item, 4, 1).Ticket() == ticket || n.Report(rulestest.ItemOf(scheme, 2), 3, 1).Ticket() == ticket {
			t.Errorf("a %v's ticket does not depend on its holder and its item", scheme)
		}
	}
	if evidence.Ticket(0).Fraction() <= 0 || evidence.Ticket(math.MaxUint32).Fraction() != 1 {
		t.Error("a ticket's fraction is not in (0, 1]")
	}
}

// FuzzUnpack checks that a list of reports has one encoding, and that what is read is safe to use.
func FuzzUnpack(f *testing.F) {
	packed := evidence.PackAll(rulestest.New(7).Reports(rulestest.Item(1), 2, 1))
	f.Add(packed)
	f.Add(packed[:len(packed)-1])
	f.Add([]byte{0})
	f.Fuzz(func(t *testing.T, b []byte) {
		reports, err := evidence.Unpack(b)
		if err == nil && !bytes.Equal(evidence.PackAll(reports), b) {
			t.Errorf("%x is written again as %x", b, evidence.PackAll(reports))
		}
		for _, r := range reports {
			if len(r.Pack(nil)) > evidence.MaxReportBytes || r.Date().Before(time.Unix(0, 0)) || r.Item.String() == "" {
				t.Errorf("%x holds %v", b, r)
			}
		}
	})
}
