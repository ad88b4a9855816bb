//go:build !streams

package ambush

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/core/reporter"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// These scenes attack mechanisms that only the old counting plane has. journal/ported-tests.md says which scene keeps each one's promise.

// The liar has thousands of true batches that nobody else has, and serves them promptly.
func TestOneLiarsBacklogCannotKeepAMemberFromSigning(t *testing.T) {
	const victim, backlog = 0, 12_000
	n := start(t)
	liar := n.mates(victim)[0]
	n.boot(victim)
	var ids []gossip.ID
	batches := map[gossip.ID]wire.Message{}
	for range backlog {
		reports := []evidence.Report{n.report(n.item(evidence.Stamp, n.committee(victim)), liar)}
		ids = append(ids, batchName(reports))
		batches[batchName(reports)] = n.packed(scene.Batches, reports...)
	}
	announced := false
	n.Tap(func(from, to roster.ID, m wire.Message) bool {
		if from == liar && to == victim && scene.Vouchers.Has(m) && gossip.TopicOf(m) == gossip.Batches {
			if announced {
				return false // A second inventory would take the announcement back.
			}
			announced = true
			n.say(liar, n.announcement(gossip.Batches, ids...), victim)
		}
		if from == victim && to == liar && scene.Fetches.Has(m) {
			for _, id := range gossip.IDs(m) {
				if batch, has := batches[id]; has {
					n.say(liar, batch, victim)
				}
			}
		}
		return true
	})
	began := n.elapsed
	n.await("the member to catch up", rulestest.Epoch/2+time.Second, func() bool { return !n.status(victim).CatchingUp })
	if t.Logf("it caught up after %v", n.elapsed-began); n.status(victim).TalliedReports == 0 {
		t.Error("the backlog never came")
	}
}

// A real reporter among 400,000 peers, with the default sizes, the planned mail and epochs of five minutes. Every home
// gives receipts at once, but one in ten fails for good just after its first. Their reports should all reach another committee.
func TestAHolderInALargeNetworkFollowsItsFailedHomes(t *testing.T) {
	t.Parallel()
	w := townRules(400_000, 5*time.Minute)
	failed, signedFor, followed := map[int]bool{}, map[evidence.Item]bool{}, map[evidence.Item]bool{}
	loneReporter(w, w.Roster.Sizes.PlannedMail, 3*w.Genesis.Epoch, 0, func(at time.Duration, item evidence.Item, committee int) bool {
		if failed[committee] || item == "" {
			return !failed[committee]
		}
		atHome := w.Assign(item).Home == committee
		followed[item] = followed[item] || !atHome
		if atHome && committee%10 == 0 && at < w.Genesis.Epoch {
			failed[committee], signedFor[item] = true, true
		}
		return true
	})
	all := len(signedFor)
	maps.DeleteFunc(signedFor, func(item evidence.Item, _ bool) bool { return followed[item] })
	if len(signedFor) > 0 || all == 0 {
		t.Errorf("of %d reports whose homes failed in epoch 1, %d have reached no other committee by the end of epoch 3", all, len(signedFor))
	}
}

// The first report is saved, and its home and twin then fail. It counts for only another epoch, so its holder cannot wait for its links to drain.
func TestACongestedHolderFollowsItsFailedKeepersWithinAnEpoch(t *testing.T) {
	const epoch, failure = 20 * time.Second, 8 * time.Second
	w, first, followed := townRules(1000, epoch), rulestest.Item(0), false
	loneReporter(w, 1, failure+epoch, 0, func(at time.Duration, item evidence.Item, committee int) bool {
		choice, belongs := w.Assign(first).Choice(committee)
		followed = followed || item == first && choice >= rules.Keepers
		return at < failure || !belongs || choice >= rules.Keepers
	}, func(now *role.Moment) { now.Pressed = true })
	if !followed {
		t.Error("an epoch after its keepers failed, the report has reached no other committee")
	}
}

// Its home is down, and its links have a long queue, but it has sent them little.
func TestAHolderWithSlowLinksRetriesAboutAsSoonAsOthers(t *testing.T) {
	retriedAt := func(congested bool) time.Duration {
		return firstRetry(func(now *role.Moment) { now.Pressed = congested })
	}
	if slow, usual := retriedAt(true), retriedAt(false); slow == 0 || slow > usual*3/2 {
		t.Errorf("it tries again after %v, and others after %v", slow, usual)
	}
}

// firstRetry returns when a holder first tries again with a report whose home is down.
func firstRetry(change func(*role.Moment)) (retried time.Duration) {
	w, first := townRules(1000, 20*time.Second), rulestest.Item(0)
	loneReporter(w, 1, 30*time.Second, 0, func(at time.Duration, item evidence.Item, committee int) bool {
		if item == first && at > 2*time.Second && retried == 0 {
			retried = at
		}
		return committee != w.Assign(first).Home
	}, change)
	return retried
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

// A third of the peers say that every sum differs, and lack nothing. A home and its twin lose their disks meanwhile.
func TestLiarsWhoSayThatEverySumDiffersCostLittleAndHideNothing(t *testing.T) {
	const perSecond = 100
	w := newTown(t, 64, 20*time.Second)
	item := w.claimAt(0)
	keepers := w.firstCommittees(item, 2)
	holders := w.others(5, keepers)
	relay, liars := holders[0], []roster.ID{}
	for committee := range w.Layout.Committees() {
		liars = append(liars, slices.DeleteFunc(w.Layout.Members(committee), func(id roster.ID) bool { return slices.Contains(holders, id) })[:5]...)
	}
	w.wantAThirdAtMost(liars)
	checks := w.Drop(scene.Checks, scene.From(relay), scene.To(liars...)).Do(w.sayThatAllDiffers)
	w.acts = func() {
		for i := range perSecond / 20 {
			w.deliver(w.claimAt(i%w.Layout.Committees()), relay)
		}
	}
	began := w.elapsed
	w.run(30 * time.Second)
	w.save(item, relay)
	w.run(6 * time.Second)
	w.wipe(keepers...)
	w.run(3 * time.Second)
	w.save(item, holders[1:4]...)
	w.wantListed(item, holders[4], 4)
	// A report's own tries take about 2,400 bytes.
	if each := float64(checks.Bytes) / perSecond / (w.elapsed - began).Seconds(); each > 1600 {
		t.Errorf("the liars were sent %.0f bytes of probes for each report", each)
	}
}

// A third of the peers answer the rounds falsely: that nothing differs, or that everything does.
func TestLiarsAnswerTheRoundsFalsely(t *testing.T) {
	for attack, differs := range map[string]bool{trace.Bury: false, trace.Drop: false, trace.Repeat: true} {
		t.Run(attack, func(t *testing.T) {
			t.Parallel()
			s := play(t, trace.Line{Attack: attack})
			s.run(params.RoundEvery(rulestest.Epoch))
			complaints := s.saying(func(m wire.Message) bool { return s.lies(m.Origin) && rules.ReadMissing(m.Body).Ages == rules.AllAges }, scene.Gaps)
			answers := s.saying(func(m wire.Message) bool {
				return s.lies(m.Origin) && !s.lies(m.To) && len(rules.ReadMissing(m.Body).Terms) == 0
			}, scene.Gaps)
			isHonestRound := func(m wire.Message) bool { return scene.Checks.Has(m) && isRound(m) && !s.lies(m.Origin) }
			if carried := s.saying(isHonestRound, scene.Checks); carried > 0 || !slices.ContainsFunc(s.heard, isHonestRound) {
				t.Errorf("liars heard no round, or passed on %d of its sums", carried)
			}
			if differs != (complaints > 0) || answers != complaints {
				t.Errorf("liars gave %d answers, of which %d say that every sum differs", answers, complaints)
			}
			s.checkList()
		})
	}
}

// A reply is as long as its probe. Those to liars must not crowd out the one to an honest holder, who shares their carrier.
func TestLiarsProbesKeepNoHonestProbeFromItsAnswer(t *testing.T) {
	n := start(t)
	carrier, member, holder := n.Layout.At(1, 1), n.Layout.At(0, 1), n.Layout.At(1, 3)
	probe := func(origin roster.ID, names int) {
		n.say(origin, n.check(names).Along(1, origin, member), carrier)
	}
	for range 24 * 4096 / rules.MaxBatchReports {
		probe(n.Layout.At(1, 0), rules.MaxBatchReports)
		probe(n.Layout.At(1, 2), rules.MaxBatchReports)
	}
	probe(holder, 1)
	answers := n.Watch(scene.Gaps, scene.By(member), scene.To(holder))
	n.await("the honest probe's answer", 5*time.Second, func() bool { return answers.Count > 0 })
}

// Liars on the paths answer every probe in the members' names, ahead of them, and drop what is sent in reply.
// Only what a member's own answer brings is let through, so that no retry hides its loss.
func TestAForgedMissingDoesNotUseUpADirectProbe(t *testing.T) {
	for name, firstLost := range map[string]bool{"the first probes": false, "a round": true} {
		t.Run(name, func(t *testing.T) {
			n, liar, holder := swallowed(t)
			r := n.deliverOne(n.item(evidence.Stamp, 0), holder)
			// The liars are the holder's mates, and carry all but its own path, which ends at the one that swallows.
			asked, began := map[roster.ID]bool{}, n.elapsed
			n.Tap(func(from, to roster.ID, m wire.Message) bool {
				switch {
				case from == holder && scene.Checks.Has(m) && n.committee(m.To) == 0:
					n.say(n.Layout.At(1, m.Path), falseGaps(m), holder)
					return !firstLost || n.elapsed > began+5*time.Second
				case scene.Gaps.Has(m) && from == m.Origin && namesOneGap(m):
					asked[from] = true
				case scene.Reports.Has(m):
					return asked[to]
				}
				return true
			})
			n.run(step)
			n.receipt(liar, n.Layout.Majority(0), r)
			n.awaitTallied(n.mates(liar)[0], 1, 26*time.Second)
		})
	}
}

// The holder's own copies are lost, and only a check can find that the members have a forgery in their place.
func TestASmuggledForgeryDoesNotPassForItsVictimsReport(t *testing.T) {
	for name, inRound := range map[string]bool{"in a probe": false, "in a round": true} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 130, 20*time.Second)
			item, home := w.item(evidence.Stamp, 0), w.Layout.Members(0)
			liars, honest := home[:w.Layout.Majority(0)], home[w.Layout.Majority(0):]
			holder := w.others(1, w.firstCommittees(item, 2))[0]
			w.smuggle(liars[0], item, holder)
			duped := slices.DeleteFunc(slices.Clone(honest), func(id roster.ID) bool { return w.status(id).TalliedReports != 4+1 })
			if len(duped) < len(honest)/2 {
				t.Fatalf("setting up: only %v have the forgery", duped)
			}
			w.bury(item, liars)
			cut, rounds := w.Drop(scene.Reports, scene.To(honest...)), 0
			checks := w.Watch(scene.Checks, scene.From(holder))
			checks.Do(func(_, _ roster.ID, m wire.Message) {
				if isRound(m) {
					rounds++
				}
			})
			w.deliver(item, holder)
			w.await("its check", w.Genesis.Epoch, func() bool { return rounds > 0 || !inRound && checks.Count > 0 })
			if inRound {
				w.run(w.Genesis.Epoch / 2) // The first probes are long over by then.
			}
			cut.Lift()
			copies := w.Watch(scene.Copies, scene.Arriving, scene.To(duped...), scene.Naming(item))
			w.await("the report to be sent again", w.Genesis.Epoch/2, func() bool { return copies.Count > 0 && (inRound || rounds == 0) })
		})
	}
}

// The same with all lost that is for the twin, and all that takes a round's first detour to each member, so that only a new one can help.
func TestAStrandedHolderFindsANewDetour(t *testing.T) {
	w := newTown(t, 130, 20*time.Second)
	item, holder, liars, _ := w.strand()
	for w.Assign(item).Committee(1) == 3 { // That is the holder's own.
		item = w.claimAt(2)
	}
	twin := w.Layout.Members(w.Assign(item).Committee(1))
	others := w.others(4, liars, twin, w.Layout.Members(2), w.Layout.Members(3))
	firstVia := map[roster.ID]roster.ID{}
	w.Drop(scene.From(holder), scene.Detoured, scene.If(func(_, _ roster.ID, m wire.Message) bool {
		if _, asked := firstVia[m.To]; !asked && isRound(m) {
			firstVia[m.To] = m.Via
		}
		return isRound(m) && m.Via == firstVia[m.To]
	}))
	w.Drop(scene.Reports|scene.Checks, scene.For(twin...))
	w.bury(item, liars)
	w.save(item, holder)
	w.save(item, others[:3]...)
	w.wantListed(item, others[3], 4)
}
