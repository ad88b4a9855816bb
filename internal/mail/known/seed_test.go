package known

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// seeded teaches s from a mailbox that has aligned mail of club.example, with that field, on those days.
func seeded(t *testing.T, s *Senders, field string, days []int, today int) {
	var mbox []byte
	for _, day := range days {
		mbox = fmt.Appendf(mbox, "From a@club.example Fri Jan  1 00:00:00 2027\n%sAuthentication-Results: mx.example; dkim=pass header.d=club.example\n"+
			"Received: by mx.example; %s\nFrom: a@club.example\n\nHello.\n\n", field, on(day).Format(time.RFC1123Z))
	}
	path := filepath.Join(t.TempDir(), "mbox")
	if err := os.WriteFile(path, mbox, 0o644); err != nil {
		t.Fatal(err)
	}
	edits, _, err := Seed([]string{path}, on(today))
	if err == nil {
		err = s.Edit(edits)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestADomainThatWasSilentForYearsStartsAgainAfterSeeding(t *testing.T) {
	const today = 5 * 365
	s := New()
	s.Learn("club.example", on(today)) // One message from its new owner.
	seeded(t, s, "", []int{0, 1, 2, 3}, today)
	if s.Knows("club.example", on(today)) {
		t.Errorf("it is known: %+v", s.Describe("club.example", on(today)))
	}
}

// With contrib/spamassassin the mark is in X-Spam-Tallyfold, and 3 points do not make SpamAssassin say yes.
func TestSeedingLeavesOutWhatWasMarkedThroughSpamAssassin(t *testing.T) {
	s := New()
	seeded(t, s, "X-Spam-Status: No, score=3.0\nX-Spam-Tallyfold: popular; score=3; scheme=claim; count=40\n", enough, 40)
	if s.Knows("club.example", on(40)) {
		t.Errorf("a domain whose every message was marked is known: %+v", s.Describe("club.example", on(40)))
	}
}

// Thunderbird leaves what was deleted, or moved to the junk folder, in its file until that is compacted.
func TestSeedingLeavesOutWhatThunderbirdHasDeleted(t *testing.T) {
	for status, known := range map[string]bool{"0001": true, "8011": true, "0008": false, "0009": false, "001B": false} {
		s := New()
		if seeded(t, s, "X-Mozilla-Status: "+status+"\n", enough, 40); s.Knows("club.example", on(40)) != known {
			t.Errorf("with the status %s: %+v", status, s.Describe("club.example", on(40)))
		}
	}
}

func TestSeedingJoinsTwoHistoriesUnlessAYearLiesBetween(t *testing.T) {
	for _, tc := range []struct {
		earlier, later int
		known          bool
	}{{0, 300, true}, {0, 400, false}} {
		for _, laterFirst := range []bool{false, true} {
			s, histories := New(), [][]int{{tc.earlier, tc.earlier + 1, tc.earlier + 2}, {tc.later, tc.later + 1}}
			if laterFirst {
				slices.Reverse(histories)
			}
			for _, days := range histories {
				seeded(t, s, "", days, tc.later+1)
			}
			if got := s.Describe("club.example", on(tc.later+1)); got.Known != tc.known {
				t.Errorf("after %v: %+v", histories, got)
			}
		}
	}
}

func TestSeedingLeavesOutWhatADigestMarked(t *testing.T) {
	for field, known := range map[string]bool{
		"X-Spam-Status: No, score=2.0 tests=PYZOR_CHECK,\n\tTALLYFOLD_BULK\n":  false,
		"X-Spam-Status: No, score=2.0 tests=PYZOR_CHECK\n":                     false,
		"X-Spamd-Result: default: False;\n\tTALLYFOLD_BULK_REMEMBERED(2.00)\n": false,
		"X-Spamd-Result: default: False;\n\tTALLYFOLD_BULK_FAIL(0.00)\n":       true,
	} {
		s := New()
		if seeded(t, s, field, enough, 40); s.Knows("club.example", on(40)) != known {
			t.Errorf("with %q, want known to be %v", field, known)
		}
	}
}

func TestSeedingLearnsNothingFromMailThatWasOnlyAllowed(t *testing.T) {
	for said, want := range map[string]int{"not_popular": 1, "allowed; reason=recipient": 0} {
		path := filepath.Join(t.TempDir(), "message")
		message := "X-Tallyfold: " + said + "\nAuthentication-Results: mx; dkim=pass header.d=shop.example\nFrom: a@shop.example\nDate: 4 Jan 2027 21:00:00 +0000\n\n"
		if err := os.WriteFile(path, []byte(message), 0o644); err != nil {
			t.Fatal(err)
		}
		if edits, _, err := Seed([]string{path}, time.Date(2027, 1, 6, 0, 0, 0, 0, time.UTC)); err != nil || len(edits) != want {
			t.Errorf("from mail that was %s it learns %v: %v", said, edits, err)
		}
	}
}
