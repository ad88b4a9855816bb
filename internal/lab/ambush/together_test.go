package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// busyLeaf has a liar give a new listing to an honest peer that neither proposes nor pushes its recount, and returns that recount.
func busyLeaf(a *world) (victim, liar roster.ID, recount rules.Update) {
	e := rules.Entry{Item: a.item(evidence.Stamp), Count: 9, CountedIn: a.epoch()}
	u := a.Update(a.Proposal(a.wall(), e))
	e.Count = 4
	for _, victim := range u.Signers().Jurors[params.Proposers:] {
		liars, _ := a.split(a.committee(victim))
		if !a.lies(victim) && len(liars) > 1 && a.committee(victim) != a.Root(u.Signers(), u.Update().Proposal) {
			a.say(liars[0], a.Update(a.Proposal(a.wall(), e)).Update().Message(), victim)
			a.await("the listing", 2*step, func() bool { return a.peers[victim].List().Has(e) })
			return victim, liars[0], u.Update()
		}
	}
	a.Fatal("setting up: no peer is a leaf with two lying mates")
	return
}

func TestARecountWaitsForTheNextListingButNotLong(t *testing.T) {
	a := inCommittees(t)
	a.run(5 * time.Second)
	victim, liar, recount := busyLeaf(a)
	a.say(liar, recount.Message(), victim)
	counted := func() bool { return a.peers[victim].List().Has(recount.Entries[0]) }
	if a.within(params.Company-step, counted) {
		t.Error("the recount had a check of its own at once")
	}
	a.await("the recount", 3*step, counted)
}

// One liar's false certificate waits, and spoils the check of what another sends truly.
func TestAFalseCertificateThatWaitsHoldsBackNoTrueOne(t *testing.T) {
	a := inCommittees(t)
	a.run(5 * time.Second)
	victim, forger, recount := busyLeaf(a)
	liars, _ := a.split(a.committee(victim))
	higher, fresh := recount.Entries[0], rules.Entry{Item: a.item(evidence.Stamp), Count: 4, CountedIn: a.epoch()}
	listing, spoilt := a.Update(a.Proposal(a.wall(), fresh)).Update(), recount
	spoilt.Signature = listing.Signature
	a.say(forger, spoilt.Message(), victim)
	if a.run(step); a.peers[victim].signatures.failed > 0 {
		t.Fatal("setting up: the false certificate did not wait")
	}
	list := a.peers[victim].List()
	a.say(liars[1], listing.Message(), victim)
	if a.await("the listing", 2*step, func() bool { return list.Has(fresh) }); list.Has(higher) {
		t.Error("a false certificate passed beside a true one")
	}
	a.say(liars[1], recount.Message(), victim)
	a.await("the true recount", params.Company+2*step, func() bool { return list.Has(higher) })
	if bans := a.status(victim).Counters["bans"]; bans != 1 {
		t.Errorf("one neighbour lied, and %d are ignored", bans)
	}
}

// A peer ticks twice a second, so it checks certificates together. A liar sends it a forgery, and a true update with a false
// certificate. Right behind those come the true copy and two more, which nobody will send again.
func TestAFalseCertificateAmongTrueOnesListsNothingAndHidesNothing(t *testing.T) {
	a := newArena(t, 34, time.Minute)
	slow := a.honest[0]
	crawl := func(ticks int) {
		for range ticks {
			a.tick()
			a.peers[slow].paused = true
			a.run(450 * time.Millisecond)
			a.peers[slow].paused = false
		}
	}
	crawl(8)
	a.mute(slow)
	var updates []rules.Update
	for range 4 {
		updates = append(updates, a.Update(a.Proposal(a.wall(), rules.Entry{Item: a.item(evidence.Stamp), CountedIn: 1, Count: 4})).Update())
	}
	for _, u := range updates[:2] {
		u.Signature = updates[3].Signature
		a.say(a.liars[0], u.Message(), slow)
	}
	for _, u := range updates[1:] {
		a.say(a.honest[1], u.Message(), slow)
	}
	crawl(4)
	for i, u := range updates {
		if _, listed := a.peers[slow].List().Certified(u.Entries[0].Item); listed != (i > 0) {
			t.Errorf("update %d is listed: %v", i, listed)
		}
	}
}
