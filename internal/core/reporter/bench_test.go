package reporter_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/reporter"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// A second of a holder, with epochs of 20 s. Each report has a receipt of its own, after 1 to 4 s, and one in ten has another.
// The links that its probes cross are as many as the probes that the mean peer receives.
func BenchmarkAHoldersSecond(b *testing.B) {
	g := &genesis.Genesis{Start: rulestest.Start, Epoch: 20 * time.Second, Policy: genesis.Policy{Schemes: []string{"claim"}}}
	for _, peers := range []int{1000, 10_000} {
		founded := rulestest.Must(founding.NewWith(sig.NewEd25519(), rand.NewChaCha8([32]byte{}), g, roster.DefaultSizes(peers, 0, 0), peers, nil))
		w := &rulestest.Network{Version: rules.New(founded.Genesis, sig.NewNetworkWith(founded.Genesis.ID(), sig.NewEd25519()), founded.Roster), Founded: founded}
		b.Run(fmt.Sprint(peers), func(b *testing.B) {
			perSecond, crossed := w.Roster.Sizes.PlannedMail, 0
			random, disk := rand.New(rand.NewPCG(1, 1)), store.New(&rulestest.Log{})
			r := reporter.New(role.Seat{Rules: w.Version, Router: route.NewRouter(w.Layout, 0)}, disk, list.New(), random)
			var coming flow.Timers[rules.Receipt]
			var spent time.Duration
			now := role.Moment{Connected: true, RoundTrip: 2 * params.Tick}
			now.Wall = rulestest.Start
			for tick := range b.N * int(time.Second/params.Tick) {
				now.Time = now.Add(params.Tick)
				now.Epoch = g.EpochAt(now.Wall)
				var mail []evidence.Report
				if random.Float64() < float64(perSecond)*params.Tick.Seconds() {
					mail = append(mail, w.ReportAt(rulestest.ItemOf(evidence.Claim, tick), 0, now.Wall))
					home := w.Assign(mail[0].Item).Home
					receipt := w.Receipts(rulestest.Must(rules.NewBatch(mail)), now.Epoch, home, w.Layout.Majority(home))[0]
					coming.Set(now.Mono+time.Second+time.Duration(random.Int64N(int64(3*time.Second))), receipt)
					if random.IntN(10) == 0 {
						coming.Set(now.Mono+3*time.Second, receipt)
					}
				}
				began := time.Now()
				for _, report := range mail {
					r.TakeOwn(report)
				}
				for coming.Due(now.Mono) {
					r.TakeReceipt(now, coming.Pop(), b.FailNow)
				}
				r.CheckReceipts(now)
				sent := r.Tick(now, func(wire.Message) bool { return true })
				spent += time.Since(began)
				for _, m := range sent {
					if m.Kind == wire.Probe {
						crossed += len(route.Way(nil, w.Layout, m)) - 1
					}
				}
			}
			b.ReportMetric(float64(spent)/float64(b.N), "ns/op")
			b.ReportMetric(float64(crossed)/float64(b.N), "probes/op")
		})
	}
}
