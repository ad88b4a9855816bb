//go:build !streams

package ambush

import (
	"errors"
	"fmt"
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
	"tallyfold.org/tallyfold/internal/network/sig"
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

// The receipt names one report as often as a receipt can.
func TestALiarCannotHaveAHolderFloodItsCommittee(t *testing.T) {
	n, liar, holder := swallowed(t)
	r := n.deliverOne(n.item(evidence.Stamp, 0), holder)
	n.run(step)
	resent := map[int]int{} // by committee
	n.LiftAll()
	n.Delay(3*time.Second, scene.Batches) // So the home's members lack the report when they are probed.
	n.Watch(scene.Reports, scene.From(holder)).Do(func(_, _ roster.ID, m wire.Message) { resent[n.committee(m.To)] += len(reportsIn(m)) })
	digests := slices.Repeat([][32]byte{r.Digest()}, rules.MaxBatchReports)
	n.say(liar, n.paddedReceipt(holder, digests, n.Layout.Members(0)[:n.Layout.Majority(0)]).Along(0, liar, holder), holder)
	n.run(26 * time.Second)
	if n.status(holder).Counters["reports_saved"] == 0 {
		t.Fatal("setting up: the holder has not taken the receipt")
	}
	twin := n.Assign(r.Item).Committee(1)
	if resent[0] == 0 || max(resent[0], resent[twin]) > len(n.mates(liar)) || resent[3-twin] > 0 {
		t.Errorf("one report was sent again so many times, by committee: %v", resent)
	}
}

// A liar on a path can repeat a report in any guise, and in its holder's name. Only the holder's ask earns a receipt, and none a batch.
func TestARepeatIsNeverBatched(t *testing.T) {
	const span = 20 * time.Second
	n := start(t)
	member, liar, holder := n.Layout.At(0, 0), n.Layout.At(1, 0), n.Layout.At(1, 1)
	report, turns := n.report(n.item(evidence.Stamp, 0), holder), int(span/params.Turn(n.Genesis.Epoch))
	batches := n.Watch(scene.Batches, scene.From(member), scene.To(n.Layout.At(0, 1)))
	receipts := n.Watch(scene.Receipts, scene.From(member))
	for i, tc := range []struct {
		as                    scene.Purpose
		origin                roster.ID
		batches, mostReceipts int
	}{{scene.FirstTries, holder, 1, 1}, {scene.Copies, holder, 0, 0}, {scene.Retries, liar, 0, 0}, {scene.Retries, holder, 0, turns}} {
		batches.Count, receipts.Count = 0, 0
		n.during(span, func() { n.say(liar, n.packed(tc.as, report).Along(0, tc.origin, member), member) })
		if batches.Count != tc.batches || receipts.Count > tc.mostReceipts {
			t.Errorf("case %d: 200 messages from peer %d made %d batches and %d receipts", i, tc.origin, batches.Count, receipts.Count)
		}
	}

	// The liar's repeats have used up neither the holder's own ask, nor a later one on its link, which may be honest.
	for _, link := range []roster.ID{holder, liar} {
		n.run(5 * time.Second)
		receipts.Count = 0
		n.say(link, n.packed(scene.Retries, report).Along(0, holder, member), member)
		n.await("a receipt, with no new batch", 6*time.Second, func() bool { return receipts.Count == 1 && batches.Count == 0 })
	}
}

// A liar gives each member the report first, each in another batch, and keeps the members too busy to fetch each other's.
// No seal of those is ever signed, and no other committee gives receipts.
func TestAReportIsSavedThoughEachMemberHasItInABatchThatNoOtherHas(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, holder, _ := w.ownPath()
	home, other := w.Layout.Members(0), w.claimAt(0)
	liar := home[len(home)-1]
	w.Drop(scene.Fetches, scene.OfReports)
	w.Drop(scene.Receipts, scene.Not(scene.By(home[:len(home)-1]...))).MayBeIdle()
	w.Drop(scene.Reports, scene.To(liar)).MayBeIdle()
	report := w.deliverOne(item, holder)
	for _, member := range w.mates(liar) {
		reports := []evidence.Report{report, w.report(w.claimAt(0), liar)}
		slices.SortFunc(reports, func(a, b evidence.Report) int { return int(a.Holder) - int(b.Holder) })
		w.say(liar, w.packed(scene.Batches, reports...), member)
	}
	w.deliver(other, holder)
	w.await("its other report to be saved", 3*time.Second, func() bool { return w.saved(other, holder) })
	if w.run(3 * time.Second); w.saved(item, holder) {
		t.Fatal("setting up: the liar's batches held nothing up")
	}
	w.save(item, holder)
}

// A holder may die as soon as it says saved. Here each is a neighbour of the twin's members, so no carrier makes their copies.
func TestAReportHasLeftForItsTwinBeforeItIsCalledSaved(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item := w.claimAt(0)
	twin := w.Layout.Members(w.Assign(item).Committee(1))
	for _, holder := range w.others(5, w.firstCommittees(item, 2)) {
		copies := w.Watch(scene.Copies, scene.From(holder), scene.For(twin...))
		if w.save(item, holder); copies.Count < w.Roster.Sizes.Paths {
			t.Errorf("peer %d says saved, and has sent its twin %d copies", holder, copies.Count)
		}
		w.run(7200 * time.Millisecond)
	}
}

// A liar can give each member different junk. Were it passed on, each would store them all.
func TestForgeriesAreNotPassedOnAmongMates(t *testing.T) {
	for name, repeats := range map[string]int{"alone": 0, "among repeats": rules.MaxBatchReports - 1} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			liar, member := n.Layout.At(0, 0), n.Layout.At(0, 1)
			old := []evidence.Report{n.deliverOne(n.item(evidence.Stamp, 0), liar)}
			n.run(8 * time.Second)
			passed := n.Watch(scene.Batches).MayBeIdle()
			for range 10 {
				n.slip(liar, member, append(slices.Repeat(old, repeats), n.forgery(n.item(evidence.Stamp, 0), liar))...)
			}
			if n.run(5 * time.Second); passed.Bytes > 0 {
				t.Errorf("honest members sent each other %d bytes of it", passed.Bytes)
			}
		})
	}
}

// A member comes back with an empty disk, and its mates' batches take two rounds to come.
func TestHoldersDoNotRefillAMemberWhoseMatesAreDoingSo(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	member, holders := w.Layout.At(0, 0), w.others(8, w.Layout.Members(0))
	for _, holder := range holders {
		w.save(w.claimAt(0), holder)
	}
	w.run(6 * time.Second)
	w.Delay(8*time.Second, scene.Batches, scene.To(member))
	w.Watch(scene.Checks, scene.Arriving, scene.To(member))
	copies := w.Watch(scene.Copies, scene.Arriving, scene.To(member)).MayBeIdle()
	w.wipe(member)
	if w.awaitTallied(member, len(holders), 10*time.Second); copies.Count > 0 {
		t.Errorf("it was sent %d copies", copies.Count)
	}
}

func TestNothingIsHandedOverForAHolderThatSeesToItsReports(t *testing.T) {
	w := newFilersTown(t)
	handed := w.Watch(scene.Copies, scene.Under(2), scene.Not(scene.By(filer))).MayBeIdle()
	if w.run(80*time.Second - w.elapsed); handed.Count > 0 {
		t.Errorf("%d messages were handed over", handed.Count)
	}
}

// A third of the twin is down, and the home lists the item. The next fallback must not become a third keeper of everything.
func TestReportsThatSlideForNothingAreNotBatched(t *testing.T) {
	w := newTown(t, 130, 20*time.Second)
	item := w.claimAt(0)
	twin, next := w.Layout.Members(w.Assign(item).Committee(1)), w.Layout.Members(w.Assign(item).Committee(2))
	holders := w.others(8, twin)
	w.kill(twin[:len(twin)/3]...)
	copies := w.Watch(scene.Copies, scene.Arriving, scene.To(next...))
	batches := w.Watch(scene.Batches|scene.Shares, scene.From(next...)).MayBeIdle()
	w.save(item, holders...)
	if w.run(2 * w.Genesis.Epoch); batches.Count > 0 || copies.Count != len(holders)*(len(twin)/3) {
		t.Errorf("the next fallback got %d copies, and sent %d batches and shares", copies.Count, batches.Count)
	}
}

// As in TestLiarsCannotSwampAJuryWithTheWindowsOldCampaigns, but a liar was among each campaign's holders, and renews its stamp.
func TestLiarsPayForTheOldCampaignsThatTheyRenew(t *testing.T) {
	t.Parallel()
	const epoch = 30 * time.Second
	a := newArena(t, 34, epoch, func(s *roster.Sizes) { s.PlannedListings, s.Window.Seconds = 4, 3600 })
	a.run(3 * epoch)
	flood := func() {
		for range a.honest {
			proof := rules.Proof{Item: a.item(evidence.Stamp), CountedIn: a.epoch()}
			liar := a.liars[a.items%len(a.liars)]
			proof.Reports = []evidence.Report{a.Report(proof.Item, liar, 1).Renew(a.Version.Network, a.Key(liar), a.wall())}
			for i := range 3 {
				proof.Reports = append(proof.Reports, a.Report(proof.Item, a.honest[(a.items+i)%len(a.honest)], 1))
			}
			slices.SortFunc(proof.Reports, func(x, y evidence.Report) int { return int(x.Holder) - int(y.Holder) })
			a.say(liar, a.Message(proof, a.epoch()), a.honest...)
		}
	}
	a.during(2*epoch, flood)
	if listed := a.peers[a.honest[0]].List().Entries(); listed == 0 || listed > a.items/5 {
		t.Errorf("liars list %d of %d items", listed, a.items)
	}
	item := a.item(evidence.Stamp)
	a.deliver(item, a.honest[:4]...)
	if !a.within(5*time.Second, func() bool { flood(); return a.certified(item, a.honest...) }) {
		t.Errorf("5 s after its delivery a campaign is %v", a.verdicts(item, a.honest...))
	}
	a.await("it to be shown", a.lease(), func() bool { flood(); return a.flagged(item, a.honest...) })
}

// Only the newcomers and one founder are left. That founder could keep the old committees' reports from them.
func TestANewcomerGivesNoTallyThroughTooFewOldMembers(t *testing.T) {
	w := newTown(t, 6, 20*time.Second)
	keys := []*sig.PrivateKey{sig.FromSeed([32]byte{1}), sig.FromSeed([32]byte{2}), sig.FromSeed([32]byte{3}), sig.FromSeed([32]byte{4})}
	leavers := w.Roster.IDs()[1:]
	next := w.Next(3, func(d *roster.Draft) {
		for i, key := range keys {
			d.Join(key.Public(), w.Version.Network.VoteKey(key), fmt.Sprintf("newcomer%d.invalid:7400", i))
		}
		for _, id := range leavers {
			rulestest.Must(0, d.Leave(id))
		}
	})
	w.change(next)
	var newcomer roster.ID
	for _, key := range keys {
		newcomer = w.add(key, w.Roster, next.Roster)
	}
	item := w.claimAt(0)
	w.run(w.Genesis.StartOf(4).Sub(w.wall()) + 5*time.Second)
	if _, err := w.peers[newcomer].AskTally(w.now(newcomer), item, 4); !errors.Is(err, peer.ErrEpochGone) {
		t.Errorf("it should refuse, and says %v", err)
	}
	w.run(w.Genesis.StartOf(10).Sub(w.wall()) + 5*time.Second)
	if w.save(item, 0); w.tally(newcomer, item, 10).Count != 1 {
		t.Error("it gives no count once the old version has closed")
	}
}

// Claims are drawn, so the next version's home saves them an epoch early. In that epoch it loses its disks, but for one member that stays down.
func TestANewHomeThatIsWipedBeforeItsFirstEpochSignsNoLowCount(t *testing.T) {
	w := newTown(t, 48, 20*time.Second, func(s *roster.Sizes) { s.Sample = 40 })
	next := w.Next(3, func(d *roster.Draft) { d.Sizes = w.Roster.Sizes })
	w.change(next)
	item := w.claimAt(0)
	home := next.Layout.Members(next.Assign(item).Home)
	outside := w.others(2, home)
	w.run(21*time.Second - w.elapsed)
	w.deliver(item, outside[0])
	w.await("the new home's receipt", 5*time.Second, func() bool {
		r, _ := w.peers[outside[0]].Report(item, 3)
		return r.State == peer.Saved && r.RosterVersion == 2
	})
	w.kill(outside[0], home[0])
	w.wipe(home[1:]...)
	w.run(48*time.Second - w.elapsed)
	w.ask(outside[1], item, 3)
	w.wantNoLowCount(outside[1], nil, home...)
	w.run(65*time.Second - w.elapsed)
	if got := w.tally(outside[1], item, 4); !got.Majority {
		t.Error("the new home gives no count of its second epoch")
	}
}
