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
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// Five liars of 34 peers close their links to one relay for a second in every four, and do nothing else.
// The relay has 200 messages a second. The first try of one report is lost, which a retry should mend.
func TestFlappingLinksStopNoRetries(t *testing.T) {
	for name, flaps := range map[string]bool{"control": false, "flapping": true} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 34, time.Minute)
			item, home := w.claimAt(0), w.Layout.Members(0)
			holders := w.others(5, home)
			relay, liars := holders[0], w.others(5, home, holders)
			w.parted = func(a, b roster.ID) bool {
				return flaps && a == relay && slices.Contains(liars, b) && w.elapsed%(4*time.Second) < time.Second
			}
			w.acts = func() {
				for i := range 10 {
					w.deliver(w.claimAt(i%w.Layout.Committees()), relay)
				}
				if w.elapsed%time.Second == 0 {
					w.relink()
				}
			}
			w.run(time.Minute)
			began := w.elapsed
			checks := w.Watch(scene.Checks, scene.From(relay)).MayBeIdle()
			retries := w.Watch(scene.Retries, scene.From(relay)).MayBeIdle()
			lost := w.Drop(scene.Reports, scene.From(relay), scene.Naming(item))
			w.deliver(item, holders[:4]...)
			w.run(time.Second)
			lost.Lift()
			w.wantListed(item, holders[4], 4)
			t.Logf("in %v the relay sent %d retries, and %.0f kB of probes a second; stale: %v",
				w.elapsed-began, retries.Count, float64(checks.Bytes)/1000/(w.elapsed-began).Seconds(), w.stale(relay))
		})
	}
}

// The same for an average relay among 1,000 peers, with epochs of five minutes. Ten of its 72 neighbours flap. A first try is lost after five minutes.
func TestFlappingLinksStopNoRetriesAtThePlannedMail(t *testing.T) {
	for name, flapping := range map[string]int{"control": 0, "flapping": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, arrived := townRules(1000, 5*time.Minute), false
			lost := rulestest.Item(290 * w.Roster.Sizes.PlannedMail)
			loneReporter(w, w.Roster.Sizes.PlannedMail, 3*w.Genesis.Epoch, flapping, func(at time.Duration, item evidence.Item, _ int) bool {
				arrived = arrived || item == lost && at > 291*time.Second
				return item != lost || arrived
			})
			if !arrived {
				t.Error("the report was never sent again, and its epoch has closed")
			}
		})
	}
}

// No peer lies, and no tick is late. A relay among 1,000 peers has mail within the documented 1,000 a second. The first try of one report is lost.
func TestABusyRelayStillRetries(t *testing.T) {
	for name, perSecond := range map[string]int{"control": 420, "700 a second": 700} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, lost, arrived := townRules(1000, 20*time.Second), rulestest.Item(0), false
			loneReporter(w, perSecond, 3*w.Genesis.Epoch, 0, func(at time.Duration, item evidence.Item, _ int) bool {
				arrived = arrived || item == lost && at > time.Second
				return item != lost || arrived
			})
			if !arrived {
				t.Error("the report was never sent again, and its epoch has closed")
			}
		})
	}
}

// A relay among 1,000 peers has the planned mail, and no receipt ever comes. Every two seconds the list stalls and recovers.
func TestLatenessDoesNotRaiseWhatAHolderSends(t *testing.T) {
	t.Parallel()
	w := townRules(1000, 20*time.Second)
	send := func(late bool) (messages, bytes int) {
		seat := role.Seat{Rules: w.Version, Router: route.NewRouter(w.Layout, 0), Key: w.Key(0)}
		r := reporter.New(seat, store.New(&rulestest.Log{}), list.New(), rand.New(rand.NewPCG(1, 1)))
		for at, items := peer.TickEvery, 0; at < 4*w.Genesis.Epoch; at += peer.TickEvery {
			now := role.Moment{Time: clock.Time{Wall: w.Genesis.Start.Add(at), Mono: at}, Connected: true, RoundTrip: step}
			for now.Epoch = w.Genesis.EpochAt(now.Wall); items < int(at.Seconds()*14); items++ {
				r.TakeOwn(w.ReportAt(rulestest.Item(items), 0, now.Wall))
			}
			if r.CheckReceipts(now); late && at%(2*time.Second) == 0 {
				r.Resend()
			}
			for _, m := range r.Tick(now, func(wire.Message) bool { return true }) {
				if messages, bytes = messages+1, bytes+len(m.Body); !late && scene.FirstTries.Has(m) && m.Path == seat.Router.Place.Seat {
					for _, report := range reportsOnPath(m) {
						r.TakeReceipt(now, w.Receipt(report), nil)
					}
				}
			}
		}
		return messages, bytes
	}
	calm, calmBytes := send(false)
	late, lateBytes := send(true)
	if t.Logf("%d messages and %d bytes in calm, and %d and %d when late", calm, calmBytes, late, lateBytes); late > calm || lateBytes > calmBytes*3/2 {
		t.Fail()
	}
}
