package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/juror"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// stallBelowTheBar has half of the members lie or be down. A campaign is reported, and the liars vote for no more of it.
func stallBelowTheBar(t *testing.T, peers roster.ID, strike func(*world)) {
	w := distrustful(t, peers)
	item, up := w.item(evidence.Claim), w.honest[:peers/2]
	w.kill(w.honest[len(up):]...)
	w.deliver(item, up[:4]...)
	w.await("the listing", 20*time.Second, func() bool { return w.verdicts(item, up...)["reported"] == len(up) })
	w.Tap(w.voteForAllBut(item))
	w.deliver(item, up...)
	w.run(3 * params.Fresh)
	w.during(6*w.Genesis.Epoch, func() {
		if strike(w); w.verdicts(item, up...)["stale"] < len(up) {
			t.Fatalf("%v after the start the peers say %v", w.elapsed, w.verdicts(item, up...))
		}
	})
	w.LiftAll()
	w.await("it to be popular", w.Genesis.Epoch, func() bool { return w.flagged(item, up...) })
}

func TestAJuryThatStallsBelowTheBarKeepsNoPeerCurrent(t *testing.T) {
	for _, peers := range []roster.ID{12, 48} {
		t.Run(fmt.Sprint(peers), func(t *testing.T) { stallBelowTheBar(t, peers, func(*world) {}) })
	}
}

func TestAJuryThatStallsBelowTheBarCannotHideBehindJunk(t *testing.T) {
	stallBelowTheBar(t, 12, proposeJunk)
}

func proposeJunk(w *world) {
	junk := w.Proposal(w.wall(), w.EntryOf(w.proof(w.item(evidence.Claim), w.liars)))
	w.say(w.liars[0], wire.Message{Kind: wire.Proposal, Period: junk.Period, Body: junk.Pack(), Loud: true}, w.Roster.IDs()...)
}

// Liars and a few relays that they have mailed hold items that are reported. They show the proofs that cross the bar only to jurors who do not propose.
func TestLiarsCannotMakePeersStaleWithRecountsThatCrossTheBar(t *testing.T) {
	for _, every := range []time.Duration{step, 2 * time.Second} {
		t.Run(fmt.Sprint(every), func(t *testing.T) {
			w := distrustful(t, 48)
			w.mute(w.liars...)
			w.run(10 * time.Second)
			var items []evidence.Item
			w.during(2*w.Genesis.Epoch, func() {
				if w.elapsed%every < step {
					items = append(items, w.item(evidence.Claim))
					w.say(w.liars[0], w.Message(w.proof(items[len(items)-1], w.liars[:4]), w.epoch()), w.honest...)
					earlier, voters := items[max(0, len(items)-int(4*time.Second/every))], w.Juries(w.epoch())[0].Jurors[params.Proposers:]
					w.say(w.liars[1], w.Message(w.proof(earlier, slices.Concat(w.honest[:3], w.liars)), w.epoch()), voters...)
				}
				if stale := w.countStale(w.honest...); stale > 0 {
					t.Fatalf("%v after the start %d peers are stale", w.elapsed, stale)
				}
			})
			if item := items[len(items)/4]; every > step && !w.allSay("popular", item) {
				t.Errorf("setting up: of one such item the peers say %v", w.verdicts(item, w.honest...))
			}
		})
	}
}

// Liars keep their own names loud, and those of three relays that they mail. They show the voters a proof with quiet
// holders that crosses the bar, and outbid that at the first ranks, where it waits with the junk.
func TestARecountThatIsOutbidAtTheFirstRanksIsListedAndMakesNobodyStale(t *testing.T) {
	w := distrustful(t, 48, func(s *roster.Sizes) { s.PlannedListings = 2 })
	w.mute(w.liars...)
	loud, quiet := slices.Concat(w.honest[:3], w.liars), slices.Concat(w.honest[3:7], w.liars[:14])
	jurors, item, began := w.Juries(epoch)[0].Jurors, w.item(evidence.Claim), w.elapsed
	w.show(item, quiet[:4], w.honest...)
	w.during(40*time.Second, func() {
		for range 3 {
			w.show(w.item(evidence.Claim), loud[min(w.items%4*5, 14):][:5], w.honest...)
		}
		if w.elapsed-began >= 15*time.Second && w.elapsed%time.Second == 0 {
			w.say(w.liars[0], w.Message(w.proof(item, loud), epoch), jurors[:params.Proposers]...)
			w.say(w.liars[1], w.Message(w.proof(item, quiet), epoch), jurors[params.Proposers:]...)
		}
		if stale := w.countStale(w.honest...); stale > 0 {
			t.Fatalf("%v after the start %d peers are stale", w.elapsed, stale)
		}
	})
	if !w.allSay("popular", item) {
		t.Errorf("the peers say %v", w.verdicts(item, w.honest...))
	}
}

// Liars propose junk, and also mail their own items to a few relays, so that those look like campaigns. They vote for each just when the jurors have appealed for it.
func TestAJuryThatStallsBelowTheBarCannotHideBehindDecoys(t *testing.T) {
	if knownbug.Open(t, "Q4", `the peers say map\[reported`) {
		return
	}
	w := distrustful(t, 12)
	up := w.honest[:6]
	w.kill(w.honest[len(up):]...)
	var items []evidence.Item
	for range 50 {
		items = append(items, w.item(evidence.Claim))
		w.deliver(items[len(items)-1], up[:4]...)
	}
	w.run(3 * time.Second)
	campaign, appealed := items[len(items)-1], map[gossip.ID]bool{}
	w.await("the first listings", 10*time.Second, func() bool {
		return !slices.ContainsFunc(items, func(item evidence.Item) bool { return w.count(item) == 0 })
	})
	w.Tap(func(_, _ roster.ID, m wire.Message) bool {
		if m.Kind == wire.Request && !m.Routed {
			appealed[gossip.ID(m.Body)] = true
		}
		return true
	})
	w.Tap(w.voteUnless(func(e rules.Entry) bool { return e.Item == campaign || !appealed[juror.NameOf(w.epoch(), e)] }))
	for _, item := range items {
		w.deliver(item, up...)
		w.during(step, func() { proposeJunk(w) })
	}
	w.during(3*params.Fresh, func() { proposeJunk(w) })
	w.during(2*w.Genesis.Epoch, func() {
		if proposeJunk(w); w.verdicts(campaign, up...)["stale"] < len(up) {
			t.Fatalf("%v after the start the peers say %v", w.elapsed, w.verdicts(campaign, up...))
		}
	})
}

func TestARecountThatWaitsStopsNoJurorOfASmallJury(t *testing.T) {
	w := distrustful(t, 7, func(s *roster.Sizes) { s.Need = 3 })
	item := w.item(evidence.Claim)
	w.deliver(item, w.honest[:3]...)
	w.await("the listing", 20*time.Second, func() bool { return w.allSay("reported", item) })
	stall := w.Drop(scene.Votes)
	w.deliver(item, w.Roster.IDs()...)
	w.run(params.Fresh)
	stall.Lift()
	w.await("it to be popular", 20*time.Second, func() bool { return w.allSay("popular", item) })
}
