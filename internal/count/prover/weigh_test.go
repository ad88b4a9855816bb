package prover

import (
	"testing"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/member"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// The fake has junk in the names of quiet peers, and no editor takes its proof.
func TestAnItemThatIsNeverListedDoesNotStayFirst(t *testing.T) {
	w, m := counttest.New(t, 1000), counttest.NewMailing(1)
	ids := w.Roster.IDs()
	quiet, honest, liars := ids[:4], ids[4:8], ids[8:48]
	for _, tc := range []struct {
		name      string
		liarsLoad int
	}{{"of loud liars", 1000}, {"of liars that are quiet in this committee", 0}} {
		p := New(member.New(w.View(0), true), nil)
		made := proof.Proof{Item: m.Item, CountedIn: counttest.Epoch}
		for i, liar := range liars {
			p.load[liar], made.Reports = tc.liarsLoad, append(made.Reports, w.Copy(m, i, counttest.Epoch, liar))
		}
		for _, holder := range honest {
			p.load[holder] = 7
		}
		weigh := func(w *watch, holders ...roster.ID) int { return p.weigh(candidate{item: m.Item, holders: holders}, w) }
		fake, claimed := &watch{}, append(made.Holders(), quiet...)
		if weigh(fake, claimed...) > weigh(&watch{}, honest...) {
			t.Fatalf("%s: it starts behind", tc.name)
		}
		if fake.note(made); weigh(fake, claimed...) <= weigh(&watch{}, honest...) {
			t.Errorf("%s: it is still ahead, once proved", tc.name)
		}
	}
}
