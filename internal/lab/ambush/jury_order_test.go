package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Liars skip the committees, whose rations would stop most junk, and send their proofs to the jurors themselves.
// That is many times what a jury admits, so only its order keeps real campaigns from waiting behind them.
func TestJunkThatIsSentStraightToTheJuryBuriesNoRealCampaign(t *testing.T) {
	t.Parallel()
	const epoch, campaigns = 30 * time.Second, 12
	a := newArena(t, 32, epoch, func(s *roster.Sizes) { s.PlannedListings = 4 }) // so that a small flood will do
	flood := a.flooding(a.Roster.Sizes.Need, 0)
	a.becomeLoud(flood)

	var items []evidence.Item
	for i := range campaigns {
		item := a.item(evidence.Claim)
		a.deliver(item, a.honest[i:i+a.Roster.Sizes.Need]...)
		items = append(items, item)
		a.within(time.Second/2, func() bool { flood(); return false })
	}
	a.within(epoch/2, func() bool { flood(); return false })
	for i, item := range items {
		if !a.flagged(item, a.honest...) {
			t.Errorf("campaign %d was not listed half an epoch after the last came: %v", i, a.verdicts(item, a.honest...))
		}
	}
}
