package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// Liars mail each junk item to three honest relays and one of their own. No junk item is popular, no relay
// gets more than the documented rate, and no machine has a limit. It takes four minutes, and some gigabytes.
func TestJunkThatIsMailedToHonestRelaysBuriesNoRealCampaign(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	const perSecond, mailed = 3000, 3
	hs := newHardship(t, "steady", workload.Options{Nodes: 18, Epochs: 3, Rate: 1, Liars: new(1.0 / 3)})
	random := rand.New(rand.NewPCG(1, 1))
	for i := range perSecond * int(hs.header.Length().Seconds()) {
		peers := random.Perm(hs.header.Nodes)
		honest := slices.DeleteFunc(slices.Clone(peers), hs.lies)
		liars := slices.DeleteFunc(peers, func(p int) bool { return !hs.lies(p) })
		hs.add(trace.Line{T: float64(i) / perSecond, Deliver: fmt.Sprintf("%040x", i), To: slices.Concat(honest[:mailed], liars[:4-mailed])})
	}
	hs.campaigns(random)
	_, summary := hs.run(t)
	t.Logf("of %d popular items: %+v", summary.Checked.Listed, summary.Violations)
	needCases(t, "popular items", summary.Checked.Listed, 10)
}
