//go:build !streams

package ambush

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/core/reporter"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// A real reporter among 1,000 peers has its mail of one epoch saved, and then has no more. All that it sent in that epoch is lost to the
// honest members, so their sums differ. Every third peer lies, and says so too on each way that it is on. The rounds must name every report to an honest member.
func TestRoundsReachAllOfARelaysReportsThoughLiarsSayThatEverySumDiffers(t *testing.T) {
	for name, perSecond := range map[string]int{"the planned mail": 14, "ten times that": 140, "fifty times": 700} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if unnamed, all := unnamedByRounds(perSecond); unnamed > 0 {
				t.Errorf("of %d saved reports, %d were never named to an honest member", all, unnamed)
			}
		})
	}
}

// Liars say that every sum differs, which gives a holder more to do than its budget allows. A saved report's safety rests on the probes after its receipt.
func TestLiarsWhoSayThatEverySumDiffersPutOffNoProbeAfterAReceipt(t *testing.T) {
	t.Parallel()
	w := townRules(2500, 5*time.Minute)
	seat, disk := role.Seat{Rules: w.Version, Router: route.NewRouter(w.Layout, 0), Key: w.Key(0)}, store.New(&rulestest.Log{})
	r, savedAt := reporter.New(seat, disk, list.New(), rand.New(rand.NewPCG(1, 1))), map[uint64]time.Duration{}
	detours := map[uint64]int{}
	for at, items := peer.TickEvery, 0; at < 2*time.Minute; at += peer.TickEvery {
		now := role.Moment{Time: clock.Time{Wall: w.Genesis.Start.Add(at), Mono: at}, Connected: true, RoundTrip: step}
		for now.Epoch = w.Genesis.EpochAt(now.Wall); items < int(at.Seconds()*14); items++ {
			r.TakeOwn(w.ReportAt(rulestest.Item(items), 0, now.Wall))
		}
		r.CheckReceipts(now)
		for _, m := range slices.Clone(r.Tick(now, func(wire.Message) bool { return true })) {
			switch _, isSums := rules.ReadSums(m.Body); {
			case scene.FirstTries.Has(m) && m.Path == seat.Router.Place.Seat:
				for _, report := range reportsOnPath(m) {
					if w.Assign(report.Item).Home != seat.Committee() { // Mates need no detours.
						savedAt[rules.SumTerm(report)] = at
					}
					r.TakeReceipt(now, w.Receipt(report), nil)
				}
			case scene.Checks.Has(m) && isSums:
				r.TakeMissing(gaps(m, rules.Missing{Ages: rules.AllAges}))
			case scene.Checks.Has(m) && m.Detoured:
				for term := range rules.Terms(m.Body) {
					if detours[term]++; detours[term] == 14 { // Ten members have not signed, and few are neighbours.
						delete(savedAt, term)
					}
				}
			}
		}
		if disk.StartSync(at) {
			disk.EndSync(nil)
			r.Synced()
		}
		for _, came := range savedAt {
			if at-came > params.StackEvery(w.Genesis.Epoch)+3*time.Second {
				t.Fatalf("at %v, a receipt that came at %v lacks its probes", at, came)
			}
		}
	}
}
