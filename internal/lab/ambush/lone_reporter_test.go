//go:build !streams

package ambush

import (
	"math/rand/v2"
	"slices"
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
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// loneReporter runs peer 0's real reporter, with so many new items a second, in a network too large to run.
// So many of its neighbours are flapping: they are not heard for one second in four.
// arrives sees each report that it sends to a committee, and says whether that committee takes it. If so, a receipt comes at once.
// Beyond the twin, a report that is only named is asked for, and arrives too.
// It also sees each question of a round, with no item, and says whether its member is up.
func loneReporter(w *rulestest.Network, perSecond int, span time.Duration, flapping int, arrives func(at time.Duration, item evidence.Item, committee int) bool, changes ...func(*role.Moment)) {
	const holder = 0
	seat := role.Seat{Rules: w.Version, Router: route.NewRouter(w.Layout, holder), Self: holder, Key: w.Key(holder)}
	disk := store.New(&rulestest.Log{})
	r := reporter.New(seat, disk, list.New(), rand.New(rand.NewPCG(1, 1)))
	for at, items := peer.TickEvery, 0; at < span; at += peer.TickEvery {
		now := role.Moment{Time: clock.Time{Wall: w.Genesis.Start.Add(at), Mono: at}, Connected: true, RoundTrip: step}
		now.Epoch = w.Genesis.EpochAt(now.Wall)
		for _, change := range changes {
			change(&now)
		}
		heard := func(id roster.ID) bool {
			return at%(4*time.Second) >= time.Second || !slices.Contains(seat.Router.Neighbours[:flapping], id)
		}
		for ; items < int(at.Seconds()*float64(perSecond)); items++ {
			r.TakeOwn(w.ReportAt(rulestest.Item(items), holder, now.Wall))
		}
		r.CheckReceipts(now)
		for _, m := range slices.Clone(r.Tick(now, func(m wire.Message) bool { return heard(seat.Router.Next(m, heard)) })) {
			end, _ := w.Layout.Place(m.To)
			if scene.Checks.Has(m) && !m.Detoured {
				answerCheck(w, r, m, func(item evidence.Item, committee int) bool { return arrives(at, item, committee) })
			}
			if m.Path != seat.Router.Place.Seat { // Every try takes this path.
				continue
			}
			for _, report := range reportsOnPath(m) {
				if arrives(at, report.Item, end.Committee) && !scene.Copies.Has(m) {
					batched := []evidence.Report{report}
					if choice, _ := w.Assign(report.Item).Choice(end.Committee); choice == 1 {
						batched = append(batched, report) // The twin pledges it, or its receipt would be declined.
					}
					b := rulestest.Must(rules.NewBatch(batched))
					receipt := w.Receipts(b, m.Epoch, end.Committee, w.Layout.Majority(end.Committee))[0]
					r.TakeReceipt(now, receipt, nil)
				}
			}
		}
		if disk.StartSync(at) {
			disk.EndSync(nil)
			r.Synced()
		}
	}
}

// answerCheck plays the rest of a path, whose member agrees with any sum, and lacks whatever is named.
func answerCheck(w *rulestest.Network, r *reporter.Reporter, check wire.Message, arrives func(evidence.Item, int) bool) {
	end, _ := w.Layout.Place(check.To)
	answer := falseGaps(check)
	if !arrives("", end.Committee) {
		answer = reporter.Bounce(check)
	}
	for _, m := range slices.Clone(r.TakeMissing(answer)) {
		if scene.Checks.Has(m) {
			answerCheck(w, r, m, arrives)
		}
		for _, report := range reportsOnPath(m) {
			if choice, _ := w.Assign(report.Item).Choice(end.Committee); choice >= rules.Keepers {
				arrives(report.Item, end.Committee)
			}
		}
	}
}

func unnamedByRounds(perSecond int) (unnamed, all int) {
	const holder = 0
	w := townRules(1000, time.Minute)
	seat := role.Seat{Rules: w.Version, Router: route.NewRouter(w.Layout, holder), Self: holder, Key: w.Key(holder)}
	disk, lacked := store.New(&rulestest.Log{}), map[uint64]bool{}
	r := reporter.New(seat, disk, list.New(), rand.New(rand.NewPCG(1, 1)))
	for at := peer.TickEvery; at < (1+rules.Window)*w.Genesis.Epoch; at += peer.TickEvery {
		now := role.Moment{Time: clock.Time{Wall: w.Genesis.Start.Add(at), Mono: at}, Connected: true, RoundTrip: step}
		now.Epoch = w.Genesis.EpochAt(now.Wall)
		for ; now.Epoch == 1 && all < int(at.Seconds()*float64(perSecond)); all++ {
			report := w.ReportAt(rulestest.Item(all), holder, now.Wall)
			r.TakeOwn(report)
			lacked[rules.SumTerm(report)] = true
		}
		r.CheckReceipts(now)
		for _, m := range slices.Clone(r.Tick(now, func(wire.Message) bool { return true })) {
			end, _ := w.Layout.Place(m.To)
			lies := slices.ContainsFunc(route.Way(nil, w.Layout, m), func(id roster.ID) bool { return id%3 == 1 })
			switch _, isSums := rules.ReadSums(m.Body); {
			case scene.FirstTries.Has(m) && m.Path == seat.Router.Place.Seat:
				b := rulestest.Must(rules.NewBatch(reportsOnPath(m)))
				r.TakeReceipt(now, w.Receipts(b, m.Epoch, end.Committee, w.Layout.Majority(end.Committee))[0], nil)
			case !scene.Checks.Has(m) || !lies && now.Epoch == 1:
			case isSums:
				r.TakeMissing(gaps(m, rules.Missing{Ages: rules.AllAges}))
			case !lies:
				for term := range rules.Terms(m.Body) {
					delete(lacked, term)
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
