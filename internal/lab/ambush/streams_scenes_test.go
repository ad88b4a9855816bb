package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// These scenes attack mechanisms that only the counting plane of streams has.

// A relay has the planned mail, and no receipt ever comes.
func TestAHolderThatGetsNoReceiptSendsLittleMore(t *testing.T) {
	t.Parallel()
	const relay = 0
	sent := func(receipts bool) int {
		w := newArena(t, 64, 20*time.Second)
		if !receipts {
			w.Drop(scene.Receipts, scene.For(relay))
		}
		all := w.Watch(scene.From(relay))
		w.mailSteadily(relay, w.Roster.Sizes.PlannedMail)
		w.runEpochs(4)
		return all.Bytes
	}
	if calm, unanswered := sent(true), sent(false); unanswered > calm*3/2 {
		t.Errorf("it sends %d bytes in calm, and %d with no receipts", calm, unanswered)
	}
}

// countRows counts the rows of the messages that a rule takes: names, and whole reports.
func countRows(r *scene.Rule) (names, whole *int) {
	names, whole = new(int), new(int)
	r.Do(func(_, _ roster.ID, m wire.Message) {
		*names, *whole = *names+len(rowsIn(m))-len(reportsIn(m)), *whole+len(reportsIn(m))
	})
	return names, whole
}

// The liar has thousands of true reports that nobody else has, and serves them promptly.
func TestOneLiarsBacklogCannotKeepAMemberFromSigning(t *testing.T) {
	const victim, backlog = 0, 12_000
	n := start(t)
	liar := n.mates(victim)[0]
	n.boot(victim)
	n.offerBatches(liar, victim, lo.Times(backlog, func(int) evidence.Report { return n.report(n.item(evidence.Stamp, n.committee(victim)), liar) }))
	n.await("the member to catch up", rulestest.Epoch/2+time.Second, func() bool { return !n.status(victim).CatchingUp })
	if n.status(victim).TalliedReports == 0 {
		t.Error("the backlog never came")
	}
}

// The receipt names one report as often as a receipt can.
func TestALiarCannotHaveAHolderFloodItsCommittee(t *testing.T) {
	n, liar, holder := swallowed(t)
	r := n.deliverOne(n.item(evidence.Stamp, 0), holder)
	n.run(step)
	n.LiftAll()
	names, whole := countRows(n.Watch(scene.From(holder)))
	digests := slices.Repeat([][32]byte{r.Digest()}, rules.MaxBatchReports)
	n.say(liar, n.paddedReceipt(holder, digests, n.Layout.Members(0)[:n.Layout.Majority(0)]).Along(0, liar, holder), holder)
	n.run(26 * time.Second)
	if saved := n.status(holder).Counters["reports_saved"]; saved != 1 {
		t.Fatalf("the holder has saved %d reports", saved)
	}
	if n.wantHolder(n.mates(liar)[0], r.Item, epoch, holder); *names+*whole > 2*len(n.mates(liar)) {
		t.Errorf("one report was sent again %d times, and named %d times", *whole, *names)
	}
}

// A liar on a path can repeat an Ask, in its holder's name or in its own. That earns one receipt in each seal at most, and stores nothing.
func TestARepeatIsStoredOnce(t *testing.T) {
	const span = 20 * time.Second
	n := start(t)
	member, liar, holder := n.Layout.At(0, 0), n.Layout.At(1, 0), n.Layout.At(1, 1)
	report := n.report(n.item(evidence.Stamp, 0), holder)
	names, whole := countRows(n.Watch(scene.From(member), scene.To(n.Layout.At(0, 1))))
	receipts := n.Watch(scene.Receipts, scene.From(member))
	for origin, most := range []int{0, 1 + int(span/sealWait)} {
		receipts.Count = 0
		n.during(span, func() {
			n.say(liar, n.packed(scene.Retries, report).Along(0, []roster.ID{liar, holder}[origin], member), member)
		})
		if receipts.Count > most || *names > 1 || *whole > 1 || n.status(member).TalliedReports > 1 {
			t.Errorf("200 Asks made %d receipts, and a mate was sent %d names and %d reports", receipts.Count, *names, *whole)
		}
	}

	// The liar's repeats have used up neither the holder's own Ask, nor a later one on its link, which may be honest.
	for _, link := range []roster.ID{holder, liar} {
		n.run(5 * time.Second)
		receipts.Count = 0
		n.say(link, n.packed(scene.Retries, report).Along(0, holder, member), member)
		n.await("a receipt", 6*time.Second, func() bool { return receipts.Count == 1 })
	}
}

// A lying mate floods the slow lane. It gives each member a quiet holder's report there too, before that can come by its own paths.
func TestAReportIsSavedThoughALiarGaveItToEachMemberAsSlow(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, holder, _ := w.ownPath()
	home := w.Layout.Members(0)
	liar := home[len(home)-1]
	w.Drop(scene.Receipts, scene.Not(scene.By(home[:len(home)-1]...))).MayBeIdle()
	junk := lo.Times(20_000, func(int) evidence.Report { return w.report(w.claimAt(0), liar) })
	w.say(liar, streaming(plane.SlowLane, plane.Shared, w.Period(epoch), append([]evidence.Report{w.report(item, holder)}, junk...)), w.mates(liar)...)
	w.deliver(item, holder)
	w.await("the receipt", 3*time.Second, func() bool { return w.saved(item, holder) })
	w.kill(holder)
	w.wipe(home[0])
	w.run(12 * time.Second)
	w.ask(w.others(1, home, []roster.ID{holder})[0], item, epoch)
	w.wantNoLowCount(w.others(1, home, []roster.ID{holder})[0], []roster.ID{liar}, home[:len(home)-1]...)
}

// A holder may die as soon as it says saved, and its home's disks with it. Here it is busy, so that its rows wait for their links' slots.
func TestAReportHasLeftForItsTwinBeforeItIsCalledSaved(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	outside := w.others(6, w.firstCommittees(item, 2))
	for _, holder := range outside[:5] {
		w.mailSteadily(holder, 100)
		w.run(2 * time.Second)
		w.deliver(item, holder)
		w.peers[holder].Hasten(item)
		w.await("the receipt", 20*time.Second, func() bool { return w.saved(item, holder) })
		w.acts = nil
		w.kill(holder)
	}
	w.kill(home...)
	w.run(2 * time.Second)
	for _, holder := range outside[:5] {
		w.wantHolder(outside[5], item, w.epoch(), holder)
	}
}

// A liar can give each member different junk. What passes a spot check is passed on, so the liar must soon be found out.
func TestFewForgeriesArePassedOnAmongMates(t *testing.T) {
	const each = 5000
	n := start(t)
	liar, item := n.Layout.At(0, 0), n.item(evidence.Stamp, 0)
	for _, member := range n.mates(liar) {
		junk := lo.Times(each, func(int) evidence.Report { return n.forgery(n.item(evidence.Stamp, 0), liar) })
		n.say(liar, n.packed(scene.Batches, append([]evidence.Report{n.forgery(item, member)}, junk...)...), member)
	}
	n.run(20 * time.Second)
	for _, member := range n.mates(liar) { // About 64 pass on each of the liar's links.
		if stored := n.status(member).TalliedReports; stored > 2*params.SpotOdds*len(n.mates(liar)) {
			t.Errorf("member %d has stored %d forgeries", member, stored)
		}
	}
	if got := n.tally(n.Layout.At(1, 0), item, epoch); !got.Majority || got.Count > 0 {
		t.Errorf("the holders of an item that nobody has are %v (by a majority: %v)", townHolders(got), got.Majority)
	}
}

// The members have a forgery in the holder's name first. Then the holder's own report is lost for a while.
func TestASmuggledForgeryDoesNotPassForItsVictimsReport(t *testing.T) {
	w := newTown(t, 130, 20*time.Second)
	item, home := w.item(evidence.Stamp, 0), w.Layout.Members(0)
	liars, honest := home[:w.Layout.Majority(0)], home[w.Layout.Majority(0):]
	outside := w.others(2, w.firstCommittees(item, 2))
	w.smuggle(liars[0], item, outside[0])
	w.bury(item, liars)
	w.kill(w.Layout.Members(w.Assign(item).Committee(1))...)
	cut := w.keepFrom(item, honest...)
	w.deliver(item, outside[0])
	w.run(w.Genesis.Epoch / 2)
	cut.Lift()
	w.run(w.Genesis.Epoch / 2)
	got := w.tally(outside[1], item, epoch)
	if counts := townCounts(got, liars); len(counts) != len(honest) || slices.Contains(counts, 0) {
		t.Errorf("the honest members of the home sign %v", counts)
	}
}

// A member comes back with an empty disk. Each mate has all that it lacks, and so has its path.
func TestAWipedMemberIsSentEachReportAboutOnce(t *testing.T) {
	const each = 20
	w := newTown(t, 64, 20*time.Second)
	member, holders := w.Layout.At(0, 0), w.others(8, w.Layout.Members(0))
	for _, holder := range holders {
		w.saveNew(holder, 0, each, 20*time.Second)
	}
	w.run(6 * time.Second)
	_, whole := countRows(w.Watch(scene.To(member)))
	w.wipe(member)
	if w.awaitTallied(member, each*len(holders), 10*time.Second); *whole > each*len(holders)*3/2 {
		t.Errorf("it was sent %d reports, for %d", *whole, each*len(holders))
	}
}

// With two committees every peer has every report already, so a version need only name them.
func TestAVersionSendsNoReportToAPeerThatHasIt(t *testing.T) {
	w := newFilersTown(t)
	_, whole := countRows(w.Watch(scene.Under(2)))
	if w.run(80*time.Second - w.elapsed); *whole > 0 {
		t.Errorf("%d reports were handed over", *whole)
	}
}

// A third of the peers ask a busy relay to serve them everything again, as often as it will listen. A home and its twin lose their disks meanwhile.
func TestLiarsWhoSayThatTheyLackEverythingCostLittleAndHideNothing(t *testing.T) {
	const perSecond = 100
	w := newTown(t, 64, 20*time.Second)
	item := w.claimAt(0)
	keepers := w.firstCommittees(item, 2)
	holders := w.others(5, keepers)
	relay, liars := holders[0], []roster.ID{}
	for committee := range w.Layout.Committees() {
		liars = append(liars, lo.Without(w.Layout.Members(committee), holders...)[:5]...)
	}
	w.wantAThirdAtMost(liars)
	w.Drop(scene.Cursors, scene.From(liars...), scene.To(relay))
	served := w.Watch(scene.From(relay), scene.To(liars...))
	w.mailSteadily(relay, perSecond)
	mail, began := w.acts, w.elapsed
	w.acts = func() {
		if mail(); w.elapsed%(500*time.Millisecond) != 0 {
			return
		}
		ack := plane.AckBody{Nonce: uint64(w.elapsed), Credit: [plane.Lanes]uint64{1 << 30, 1 << 30, 1 << 30}}
		for _, liar := range liars {
			w.say(liar, w.message(wire.Hello, plane.HelloBody{Nonce: ack.Nonce}.Pack()), relay)
			w.say(liar, w.message(wire.Ack, ack.Pack()), relay)
		}
	}
	w.run(30 * time.Second)
	w.save(item, relay)
	w.run(6 * time.Second)
	w.wipe(keepers...)
	w.run(3 * time.Second)
	w.save(item, holders[1:4]...)
	w.wantListed(item, holders[4], 4)
	// That is 1,600 bytes for repairs, beside 2,400 for a report's own tries.
	if each := float64(served.Bytes) / perSecond / (w.elapsed - began).Seconds(); each > 1600+2400/3 {
		t.Errorf("the liars were sent %.0f bytes for each report", each)
	}
}

// Three honest relays hold an item. Liars send members and jurors an old report as its fourth.
func TestOnlyATrueOldReportCompletesACount(t *testing.T) {
	const window, now = 6, 9
	changed := func(at int, to byte) func(*world, evidence.Report) evidence.Report {
		return func(_ *world, r evidence.Report) evidence.Report {
			r.Evidence[at] = to
			return r
		}
	}
	for name, forge := range map[string]func(a *world, own evidence.Report) evidence.Report{
		"true":                        func(_ *world, r evidence.Report) evidence.Report { return r },
		"of an unknown source":        changed(0, 254),
		"of a far future":             changed(1, 255),
		"of an expired report":        func(a *world, r evidence.Report) evidence.Report { return a.Report(r.Item, r.Holder, now-window-1) },
		"of a holder that is counted": func(a *world, r evidence.Report) evidence.Report { return a.Report(r.Item, a.honest[0], now-3) },
		"of another's evidence": func(a *world, r evidence.Report) evidence.Report {
			r.Evidence = a.Report(r.Item, a.honest[0], now-3).Evidence
			return r
		},
		"of another item": func(a *world, r evidence.Report) evidence.Report {
			r.Evidence = a.Report(a.item(r.Item.Scheme()), r.Holder, now-3).Evidence
			return r
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newArena(t, 9, 10*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 10 * window })
			a.runInto(now, 0)
			for i, scheme := range []evidence.Scheme{evidence.Stamp, evidence.Claim} {
				item, liar, want := a.item(scheme), a.liars[i], lo.Ternary(name == "true", 4, 3)
				fourth := forge(a, a.Report(item, liar, now-3))
				proof := rules.Proof{Item: item, CountedIn: now, Reports: []evidence.Report{fourth}}
				for _, id := range a.honest[:3] {
					proof.Reports = append(proof.Reports, a.deliverOne(item, id))
				}
				slices.SortFunc(proof.Reports, func(x, y evidence.Report) int { return int(x.Holder) - int(y.Holder) })
				a.say(liar, a.Message(proof, now), a.honest...)
				a.say(liar, carrying(scene.Shares, a.Period(min(now, a.EpochOf(fourth))), fourth), a.honest...)
				a.run(3 * time.Second)
				holders := townHolders(a.tally(a.honest[4], item, now))
				if len(holders) != want || a.certified(item, a.honest[4]) != (want == 4) {
					t.Errorf("under %v the holders are %v, and peers say %v", scheme, holders, a.verdicts(item, a.honest...))
				}
			}
		})
	}
}

// One liar has given each honest member 100,000 backdated claims.
func TestARestartCostsSecondsThoughLiarsHaveStuffedTheWindow(t *testing.T) {
	t.Parallel()
	const claims = 400 * 256
	a := newArena(t, 7, time.Minute, func(s *roster.Sizes) { s.Window.Seconds = 86400 })
	a.kill(a.liars[1])
	a.run(3 * time.Minute)
	junk := lo.Times(claims, func(i int) evidence.Report { return a.Report(rulestest.ItemOf(evidence.Claim, i), a.liars[0], 1) })
	a.say(a.liars[0], carrying(scene.Shares, a.Period(1), junk...), a.honest...)
	member := a.honest[0]
	a.awaitTallied(member, claims, time.Hour)
	a.run(time.Minute)
	began, sent := a.elapsed, a.Watch(scene.To(member))
	a.restart(member)
	a.await("the member to catch up", time.Hour, func() bool { return !a.status(member).CatchingUp })
	if took := a.elapsed - began; took > 10*time.Second {
		t.Errorf("it kept its disk, yet signed no tally and was not ready for %v, and was sent %d MB", took, sent.Bytes/1e6)
	}
}

// A member has 600 shelves. One frame from a lying mate begins session after session, and wants a report of every shelf.
func TestRequestsForOldShelvesFreezeNoMember(t *testing.T) {
	const shelves, each = 600, 50
	a := newArena(t, 7, 2*time.Second, withAnHour)
	liar, victim := a.liars[0], a.honest[0]
	for range shelves {
		for _, item := range a.newClaims(each) {
			a.deliver(item, victim)
		}
		a.runEpochs(1)
	}
	var frame []byte
	for i := range uint64(4000) {
		frame = a.message(wire.Hello, plane.HelloBody{Nonce: i}.Pack()).AppendTo(frame)
		frame = a.message(wire.Ack, plane.AckBody{Nonce: i, Credit: [plane.Lanes]uint64{1 << 30, 1 << 30, 1 << 30}}.Pack()).AppendTo(frame)
		frame = wire.Message{Kind: wire.Want, Period: a.Period(1 + i%shelves), Body: plane.Names{Names: []plane.Name{{1}}}.Pack()}.AppendTo(frame)
	}
	a.peers[victim].timer = processorTime
	served := a.Watch(scene.Copies|scene.Batches, scene.From(victim), scene.To(liar))
	a.frame(liar, victim, frame)
	for range 20 {
		if a.tick(); a.peers[victim].tickTook > time.Second {
			t.Fatalf("one frame of %d kB made a tick take %v of processor time", len(frame)/1000, a.peers[victim].tickTook)
		}
	}
	t.Logf("the liar was sent %d kB", served.Bytes/1000)
}

// Only the newcomers and one founder are left. That founder keeps from them a report that the leavers saved.
func TestANewcomerGivesNoTallyThroughTooFewOldMembers(t *testing.T) {
	const founder, holder = 0, 1
	w := newTown(t, 6, 20*time.Second)
	keys := lo.Times(4, func(i int) *sig.PrivateKey { return sig.FromSeed([32]byte{byte(1 + i)}) })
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
	newcomers := lo.Map(keys, func(key *sig.PrivateKey, _ int) roster.ID { return w.add(key, w.Roster, next.Roster) })
	item := w.claimAt(0)
	w.keepFrom(item, append(slices.Clone(newcomers), founder)...)
	w.runInto(2, 10*time.Second)
	w.save(item, holder)
	w.runInto(3, 5*time.Second)
	w.kill(leavers...)
	w.LiftAll()
	for w.epoch() < 6 {
		w.run(5 * time.Second)
		asker := w.peers[newcomers[0]]
		asker.tallies = nil
		if _, err := asker.AskTally(w.now(asker.id), item, 3); err == nil && w.answer(asker.id).Majority && w.answer(asker.id).Count == 0 {
			t.Fatalf("at %v one report is saved, and a tally of 0 is not stale", w.elapsed)
		}
	}
	w.runInto(10, 5*time.Second)
	w.save(item, founder)
	w.needTally(newcomers[0], item, 1)
}

// A report is saved in the last epoch of a version. Then the next version's home loses its disks, but for one member that stays down.
func TestANewHomeThatIsWipedBeforeItsFirstEpochSignsNoLowCount(t *testing.T) {
	w := newTown(t, 48, 20*time.Second, func(s *roster.Sizes) { s.Sample = 40 })
	next := w.Next(3, func(d *roster.Draft) { d.Sizes = w.Roster.Sizes })
	w.change(next)
	item := w.claimAt(0)
	home := next.Layout.Members(next.Assign(item).Home)
	outside := w.others(2, home)
	w.run(21*time.Second - w.elapsed)
	w.save(item, outside[0])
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

// A third of the twin is down, and the home lists the item. The next choice must not become a third keeper of everything.
func TestReportsThatTakeADetourForNothingAreNotShared(t *testing.T) {
	w := newTown(t, 130, 20*time.Second)
	item := w.claimAt(0)
	twin, next := w.Layout.Members(w.Assign(item).Committee(1)), w.Layout.Members(w.Assign(item).Committee(2))
	holders := w.others(8, twin, next)
	w.kill(twin[:len(twin)/3]...)
	shares := w.Watch(scene.Shares|scene.Batches, scene.From(next...), scene.To(next...)).MayBeIdle()
	w.save(item, holders...)
	w.runEpochs(2)
	if shares.Count > 0 {
		t.Errorf("the next choice keeps %d reports, and sent %d shares", lo.SumBy(next, func(id roster.ID) int { return w.status(id).TalliedReports }), shares.Count)
	}
}
