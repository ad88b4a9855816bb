package sim

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"
)

// These are seeds of the ordinary soak in which liars are half of those who answer, though a minority of the committee.
// A count may be as high as an honest member's, or as the number of holders that the asker has verified.
func TestATallysCountIsOneThatAnHonestMemberCouldGive(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{10, 14, 38} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h, err := RunSeed(t.Context(), seed)
			if err != nil {
				t.Fatal(err)
			}
			lies := func(peer int) bool { return slices.Contains(h.Header.Liars, peer) }
			tallies := slices.Clone(h.Tallies)
			for _, a := range h.Audits {
				tallies = append(tallies, a.Tallies...)
			}
			cases := 0
			for _, tally := range tallies {
				b := tally.Body
				liars := len(b.Committee) - len(slices.DeleteFunc(slices.Clone(b.Committee), lies))
				counted := tally.Code == http.StatusOK && !tally.Stale && 2*len(b.Tallies) > len(b.Committee)
				if !counted || lies(tally.Peer) || 2*liars >= len(b.Committee) {
					continue
				}
				most, highest := 0, 0
				for _, signed := range b.Tallies {
					if highest = max(highest, signed.Count); !lies(signed.Member) {
						most = max(most, signed.Count)
					}
				}
				bound := max(most, len(b.Holders))
				if highest > bound {
					cases++
				}
				if b.Count > bound {
					t.Errorf("peer %d, not stale, gave the count %d at %v. It has %d holders, no honest member said over %d, and only %d of %d members lie",
						tally.Peer, b.Count, tally.Received, len(b.Holders), most, liars, len(b.Committee))
				}
			}
			needCases(t, "tallies in which a lying minority signed too high a count", cases, 1)
		})
	}
}

// In this seed of the ordinary soak, liars hold a committee and are on all of an asker's paths to its honest members.
// security.md says of a committee that liars hold: "Its holders, and the list, stay true."
// Any change may make the seed's run drift away from that tally, so package ambush sets the same scene by hand.
func TestATallyThatIsNotStaleHasEverySavedReport(t *testing.T) {
	t.Parallel()
	h, err := RunSeed(t.Context(), 326)
	if err != nil {
		t.Fatal(err)
	}
	for _, tally := range h.Tallies {
		b := tally.Body
		if tally.Code != http.StatusOK || tally.Stale || 2*len(b.Tallies) <= len(b.Committee) || slices.Contains(h.Header.Liars, tally.Peer) {
			continue
		}
		var missing []int
		for _, r := range h.Reports {
			saved := r.Item == tally.Item && r.Body.State == "saved" && r.Body.ReportEpoch == b.TallyEpoch && r.Received+5*time.Second < tally.Sent
			if saved && !slices.Contains(b.Holders, r.Peer) && !slices.Contains(missing, r.Peer) {
				missing = append(missing, r.Peer)
			}
		}
		if len(missing) > 0 {
			t.Errorf("at %v peer %d, not stale, gave the holders %v. The reports of %v had been saved for over 5 s", tally.Received, tally.Peer, b.Holders, missing)
		}
	}
}
