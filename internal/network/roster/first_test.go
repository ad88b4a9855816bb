package roster_test

import (
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// A founder could otherwise have every node keep a table of a billion ids.
func TestTheFirstRosterSkipsNoID(t *testing.T) {
	w := authoritytest.New(t, 1, 5)
	d := w.Roster.Amend()
	d.NextID = 1 << 30
	r, err := d.Roster()
	check(t, err)
	g := *w.Genesis
	g.FirstRoster = r.ListDigest()
	if err := roster.ReviewFirst(&g, sig.NewNetwork(g.ID()), r); err == nil || !strings.Contains(err.Error(), "skips ids") {
		t.Errorf("a first roster of 5 peers has the next id %d, and its review says: %v", r.NextID, err)
	}
}
