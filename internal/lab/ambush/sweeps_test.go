package ambush

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/core/reporter"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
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

func unnamedByRounds(perSecond int) (unnamed, all int) {
	const holder = 0
	w := townRules(1000, time.Minute)
	seat := role.Seat{Rules: w.Version, Router: route.NewRouter(w.Layout, holder), Self: holder, Key: w.Key(holder)}
	disk, lacked := store.New(&rulestest.Log{}), map[evidence.Name]bool{}
	r := reporter.New(seat, disk, list.New(), rand.New(rand.NewPCG(1, 1)))
	for at := peer.TickEvery; at < (1+rules.Window)*w.Genesis.Epoch; at += peer.TickEvery {
		now := role.Moment{Time: clock.Time{Wall: w.Genesis.Start.Add(at), Mono: at}, Connected: true, RoundTrip: step}
		now.Epoch = w.Genesis.EpochAt(now.Wall)
		for ; now.Epoch == 1 && all < int(at.Seconds()*float64(perSecond)); all++ {
			r.TakeOwn(w.ReportAt(rulestest.Item(all), holder, now.Wall))
			lacked[rulestest.Item(all).Name()] = true
		}
		for _, m := range r.Tick(now, func(wire.Message) bool { return true }) {
			end, _ := w.Layout.Place(m.To)
			lies := slices.ContainsFunc(route.Way(nil, w.Layout, m), func(id roster.ID) bool { return id%3 == 1 })
			switch _, isSums := rules.ReadSums(m.Body); {
			case m.Kind == wire.Reports && m.Path == seat.Router.Place.Seat:
				b := rulestest.Must(rules.NewBatch(unpack(m)))
				r.TakeReceipt(rulestest.Must(w.VerifyReceipt(w.Receipts(b, m.Epoch, end.Committee, w.Layout.Majority(end.Committee))[0])))
			case m.Kind != wire.Probe || !lies && now.Epoch == 1:
			case isSums:
				differs := m.Along(m.Path, m.To, holder)
				differs.Kind, differs.Body = wire.Missing, (^rules.Differences(0)).Pack()
				r.TakeMissing(differs)
			case !lies:
				for _, name := range rules.ReadNames(m.Body) {
					delete(lacked, name)
				}
			}
		}
		if disk.StartSync(at) {
			disk.EndSync(nil)
			r.Synced()
		}
	}
	return len(lacked), all
}
