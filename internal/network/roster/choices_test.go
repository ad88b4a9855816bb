package roster_test

import (
	"testing"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// The authorities choose the thresholds of the guide's example. The network then grows, and one version has exactly 500 peers.
func TestChosenThresholdsAreKept(t *testing.T) {
	d := authoritytest.New(t, 1, 400).Roster.Next(2)
	d.Popular, d.Rare = 0.01, 0.004
	r, err := d.Roster()
	authoritytest.Check(t, err)
	for _, peers := range []int{499, 500, 2000} {
		for d = r.Next(r.FromEpoch + 1); d.Len() < peers; {
			c := authoritytest.Card(d.Len())
			d.Join(c.Key, c.VoteKey, c.Address)
		}
		r, err = d.Roster()
		authoritytest.Check(t, err)
	}
	if chosen := roster.DefaultSizes(r.Len(), 0.01, 0.004); r.Sizes != chosen {
		t.Errorf("at %d peers popular_ppm is %d and rare_ppm %d, so a listing takes %d holders, not %d", r.Len(), r.Sizes.PopularPPM, r.Sizes.RarePPM, r.Sizes.Threshold(), chosen.Threshold())
	}
}
