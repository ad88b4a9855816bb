package ambush

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/feed"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// phantom names a thing that does not exist.
func (n *world) phantom() (id gossip.ID) {
	n.items++
	binary.BigEndian.PutUint64(id[:], uint64(n.items))
	return id
}

func updateName(m wire.Message) gossip.ID {
	return feed.NameOf(rulestest.Must(rules.ReadUpdate(m)).Digest())
}

// The liar passes each new update off as one that was missed, so that catching up seems to go on.
func TestOneLiarCannotKeepAPeerFromStarting(t *testing.T) {
	const victim, liar = 0, 1
	n := start(t)
	n.boot(victim)
	n.Tap(func(_, to roster.ID, m wire.Message) bool {
		if to == victim && scene.Updates.Has(m) {
			n.say(liar, n.announcement(gossip.Updates, updateName(m)), victim)
		}
		if to == victim {
			n.say(liar, n.announcement(gossip.Updates, n.phantom()), victim)
		}
		return true
	})
	n.await("the victim to be current", 10*time.Second, func() bool { return !n.stale(victim) })
}

// The liar always has a new batch, as if the member had missed it, and serves that.
func TestOneLiarCannotKeepAMemberFromSigning(t *testing.T) {
	for _, every := range []time.Duration{time.Second, step} {
		t.Run(every.String(), func(t *testing.T) {
			const victim = 0
			n := start(t)
			liar := n.mates(victim)[0]
			n.boot(victim)
			for range 10 * time.Second / every {
				reports := []evidence.Report{n.report(n.item(evidence.Stamp, n.committee(victim)), liar)}
				serve := n.offer(liar, victim, 1, reports...)
				n.run(every)
				serve()
			}
			if n.status(victim).CatchingUp {
				t.Error("the member is still catching up")
			}
		})
	}
}

// Liars announce an update before any honest neighbour does, and would not send it.
func TestLiarsThatAnnounceFirstAreNotAllAskedFirst(t *testing.T) {
	const victim, liars = 0, peers / 3
	n := start(t)
	id, found := n.phantom(), false
	for _, neighbour := range span(1, peers) {
		n.say(neighbour, n.announcement(gossip.Updates, id), victim)
	}
	n.Tap(func(_, to roster.ID, m wire.Message) bool {
		found = found || scene.Fetches.Has(m) && to > liars && bytes.Contains(m.Body, id[:])
		return true
	})
	n.await("an honest neighbour to be asked", 2*time.Second, func() bool { return found })
}

func TestAskingOverAndOverGetsLittle(t *testing.T) {
	const victim, liar = 0, 1
	n := start(t)
	var id gossip.ID
	served := 0
	n.Tap(func(from, to roster.ID, m wire.Message) bool {
		switch {
		case !scene.Updates.Has(m):
		case id == gossip.ID{}:
			id = updateName(m)
		case from == victim && to == liar && updateName(m) == id:
			served++
		}
		return true
	})
	n.run(3 * time.Second)
	n.during(3*time.Second, func() {
		n.say(liar, gossip.Names(wire.Fetch, gossip.Updates, n.Period(epoch), slices.Repeat([]gossip.ID{id}, 100)), victim)
	})
	if served == 0 || served > 200 {
		t.Errorf("one update was sent %d times in 3 s", served)
	}
}

// A member announces all of its batches to a mate that has lost its disk, which heeds only so much.
func TestTinyBatchesDoNotHideTrueOnes(t *testing.T) {
	n := start(t)
	liar, wiped, holder := n.Layout.At(0, 0), n.Layout.At(0, 2), n.Layout.At(1, 1)
	reports := make([]evidence.Report, 100)
	for i := range reports {
		reports[i] = n.report(n.item(evidence.Stamp, 0), liar)
	}
	for i := range len(reports) * len(reports) {
		n.say(liar, n.packed(scene.Batches, reports[i/len(reports)], reports[i%len(reports)]), n.mates(liar)...)
	}
	n.deliver(n.item(evidence.Stamp, 0), holder)
	n.run(8 * time.Second)
	had := n.status(wiped).TalliedReports
	n.boot(wiped)
	n.Drop(scene.From(liar, holder))
	n.awaitTallied(wiped, had, 20*time.Second)
}

// cutOff cuts one peer off for a time. Patient links deliver all at the heal; others go down after 4 s and come up again.
func (n *world) cutOff(victim roster.ID, d time.Duration, patient bool) {
	held := n.Hold(scene.Across(victim))
	if n.run(4 * time.Second); !patient {
		n.link(victim, false)
	}
	n.run(d - 4*time.Second)
	if held.Lift(); !patient {
		n.link(victim, true)
		return
	}
	held.Release()
}

func TestAMemberCutOffWhileCatchingUpGetsEverything(t *testing.T) {
	for _, patient := range []bool{false, true} {
		for _, d := range []time.Duration{8 * time.Second, 12 * time.Second, 18 * time.Second} {
			t.Run(fmt.Sprint("patient=", patient, d), func(t *testing.T) {
				n := start(t)
				wiped, mate, holder := n.Layout.At(0, 2), n.Layout.At(0, 3), n.Layout.At(1, 1)
				for range 20 {
					n.deliver(n.item(evidence.Stamp, 0), holder)
				}
				n.run(8 * time.Second)
				n.boot(wiped)
				vouchers := n.Watch(matesVouch, scene.To(wiped))
				n.Drop(scene.From(holder)) // It has gone, and cannot send its reports again.
				n.await("inventories", time.Second, func() bool { return vouchers.Count >= len(n.mates(mate)) })
				n.cutOff(wiped, d, patient)
				n.during(time.Minute, func() {
					if s := n.status(wiped); !s.CatchingUp && s.TalliedReports < 20 {
						t.Fatalf("at %v: caught up, with %d reports of 20", n.elapsed, s.TalliedReports)
					}
				})
				n.awaitTallied(wiped, 20, 0)
			})
		}
	}
}

// No update comes for a while. A member that has lost its disk must still get what was saved.
func TestStaleMatesServeAMemberThatCatchesUp(t *testing.T) {
	n := start(t)
	victim, holder := n.Layout.At(0, 1), n.Layout.At(1, 0)
	n.saveNew(holder, 0, 1, 10*time.Second)
	n.Drop(scene.From(holder))
	outage := n.Drop(scene.Updates | scene.Votes)
	n.run(7 * time.Second)
	n.boot(victim)
	n.run(15 * time.Second)
	outage.Lift()
	n.awaitTallied(victim, 1, 10*time.Second)
}

func TestATrueBatchGivenToOneMemberIsPassedOn(t *testing.T) {
	n := start(t)
	liar := n.Layout.At(0, 0)
	n.slip(liar, n.Layout.At(0, 1), n.report(n.item(evidence.Stamp, 0), liar))
	n.awaitTallied(n.Layout.At(0, 2), 1, 10*time.Second)
}

// Three liars give each honest mate its own true batches, of old reports dealt out anew.
// Passed on, those could use up what honest mates will store on each other's word.
func TestRegroupedReportsCannotKeepAMemberFromCatchingUp(t *testing.T) {
	n := start(t, func(s *roster.Sizes) { s.PlannedMail = 1 })
	liars, honest := n.Layout.Members(0)[:3], n.Layout.Members(0)[3:]
	wiped, holder := honest[0], n.Layout.At(1, 1)
	pool := make([]evidence.Report, 2100)
	for i := range pool {
		pool[i] = n.report(n.item(evidence.Stamp, 0), liars[0])
	}
	received := n.Watch(scene.Batches, scene.To(wiped))
	n.mute(liars...)
	n.Drop(scene.Not(scene.Heartbeats), scene.To(liars...))
	n.during(7*time.Second, func() {
		for _, liar := range liars {
			for _, mate := range honest {
				pool = pool[1:]
				n.say(liar, n.packed(scene.Batches, pool[:rules.MaxBatchReports]...), mate)
			}
		}
	})
	n.run(10 * time.Second)
	for range 5 {
		n.saveNew(holder, 0, 1, 20*time.Second)
	}
	received.Bytes = 0
	if n.run(5 * time.Second); received.Bytes > 0 {
		t.Errorf("a member is still sent %d bytes of batches in 5 s, long after the liars stopped", received.Bytes)
	}
	had := n.status(wiped).TalliedReports
	n.boot(wiped)
	n.await("the member to catch up", 30*time.Second, func() bool { return !n.status(wiped).CatchingUp })
	n.awaitTallied(wiped, had, 0)
}
