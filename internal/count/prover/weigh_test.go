package prover

import (
	"testing"
	"time"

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

func TestALateReportKeepsItsAge(t *testing.T) {
	w, item := counttest.New(t, 40), counttest.Item(1)
	report := w.Reports(item, counttest.Epoch, 1)[0]
	for _, tc := range []struct {
		age      time.Duration
		pressing bool
	}{{0, false}, {w.Genesis.Epoch, false}, {w.Genesis.Epoch * 3 / 2, true}} {
		p := New(member.New(w.View(0), true), nil)
		counttest.Pass(p.Kit, tc.age)
		p.Edited()
		if p.Grew(report, p.Threshold); p.pressing(p.watched[item]) != tc.pressing {
			t.Errorf("a report that came %v after its mail: pressing is %v", tc.age, !tc.pressing)
		}
	}
}
