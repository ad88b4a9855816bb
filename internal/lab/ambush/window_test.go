package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Among 1,000 relays, two days hold over 100,000 campaigns, and liars have the stamps of them all. Their holders are honest and quiet.
// A jury's work does not depend on the network's size, so twelve peers stand for those here.
func TestLiarsCannotSwampAJuryWithTheWindowsOldCampaigns(t *testing.T) {
	t.Parallel()
	const campaigns, each = 60_000, 200
	a := newArena(t, 12, time.Minute, func(s *roster.Sizes) { s.Window.Seconds = 3600 })
	a.run(3 * time.Minute)
	item, proved, staleFor := a.item(evidence.Stamp), 0, time.Duration(0)
	a.during(campaigns/each*step, func() {
		for range each {
			proof := rules.Proof{Item: a.item(evidence.Stamp), CountedIn: a.epoch()}
			for i := range a.Roster.Sizes.Need {
				proof.Reports = append(proof.Reports, a.Report(proof.Item, a.honest[(proved+i)%len(a.honest)], 1))
			}
			slices.SortFunc(proof.Reports, func(x, y evidence.Report) int { return int(x.Holder) - int(y.Holder) })
			proved++
			a.say(a.liars[proved%len(a.liars)], a.Message(proof, a.epoch()), a.honest...)
		}
		if proved == campaigns/2 {
			a.deliver(item, a.honest[:4]...)
		}
		if 2*a.countStale(a.honest...) > len(a.honest) {
			staleFor += step
		}
	})
	if listed := a.status(a.honest[0]).Listed; staleFor > 0 || listed > 1 || !a.flagged(item, a.honest...) {
		t.Errorf("%d items are listed, most peers were stale for %v, and 15 s after its delivery a campaign is %v", listed, staleFor, a.verdicts(item, a.honest...))
	}
}
