package ambush

import (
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

// With epochs of the default length, the list has up to 20 minutes of updates.
func TestAPeerFetchesALongListWithinTenSeconds(t *testing.T) {
	t.Parallel()
	fetchALongList(t, 5*time.Minute)
}

// Epochs of twice the length leave as many updates as a jury that is twice as busy.
func TestAPeerFetchesAVeryLongListWithinTenSeconds(t *testing.T) {
	t.Parallel()
	fetchALongList(t, 10*time.Minute)
}

func fetchALongList(t *testing.T, epoch time.Duration) {
	const victim = 0
	a := newArena(t, 7, epoch)
	a.kill(victim)
	for a.elapsed < 4*epoch-30*time.Second {
		a.deliver(a.item(evidence.Stamp), span(1, 7)...)
		a.run(step)
	}
	sent := map[string]bool{}
	a.Watch(scene.Updates, scene.To(victim)).Do(func(_, _ roster.ID, m wire.Message) { sent[string(m.Body)] = true })
	a.boot(victim)
	began := a.elapsed
	a.within(25*time.Second, func() bool { return a.countStale(victim) == 0 })
	took, updates, early := a.elapsed-began, len(sent), a.peers[victim].Status(a.now(victim)).Counters["updates"]
	if t.Logf("it took %d updates in %v, and checked %d of them first", updates, took, early); took > 10*time.Second || updates < 2500 {
		t.Error("it was stale for too long, or the list was short")
	}
}

// The liars serve true updates with false certificates, and offer one that no head names. The peer crashes as soon as it is current.
func TestAPeerThatCatchesUpByHashKeepsWhatItShowedAndServesNoFalseCertificate(t *testing.T) {
	t.Parallel()
	a := newArena(t, 7, 5*time.Minute)
	victim := a.honest[0]
	a.kill(victim)
	var items []evidence.Item
	for range 600 {
		items = append(items, a.item(evidence.Stamp))
		a.deliver(items[len(items)-1], a.honest[1:]...)
		a.run(step)
	}
	a.run(15 * time.Second)
	spoilt := func(u rules.Update) wire.Message {
		u.Signature = make([]byte, len(u.Signature))
		return u.Message()
	}
	framed := rules.Entry{Item: a.item(evidence.Stamp), Count: 4, CountedIn: 1}
	forged := a.Update(rules.Proposal{Period: a.Period(1), Time: a.wall().Add(-time.Minute), Entries: []rules.Entry{framed}}).Update()
	lies := 0
	a.Tap(func(from, to roster.ID, m wire.Message) bool {
		u, err := rules.ReadUpdate(m)
		if !scene.Updates.Has(m) || err != nil {
			return true
		}
		isFalse := slices.Equal(m.Body, spoilt(u).Body)
		if isFalse && !a.lies(from) {
			t.Fatalf("peer %d serves a false certificate", from)
		}
		if isFalse || !a.lies(from) || to != victim || len(u.Entries) == 0 {
			return true
		}
		lies++
		a.say(from, spoilt(u), to)
		return false
	})
	a.Watch(scene.Fetches, scene.From(victim), scene.To(a.liars[0])).Do(func(_, liar roster.ID, m wire.Message) {
		id := feed.NameOf(forged.Digest())
		if a.say(liar, gossip.Names(wire.Announce, gossip.Updates, forged.Period, []gossip.ID{id}), victim); slices.Contains(gossip.IDs(m), id) {
			a.say(liar, spoilt(forged), victim)
		}
	})
	a.boot(victim)
	a.await("the peer to be current", 10*time.Second, func() bool { return !a.stale(victim) })
	if checked := a.status(victim).Counters["updates"]; lies < 10 || checked > 100 {
		t.Fatalf("setting up: it was told %d lies, and has checked %d updates", lies, checked)
	}
	a.restart(victim)
	if kept := a.peers[victim].List().Entries(); kept != len(items) {
		t.Fatalf("after a crash it lists %d of %d items", kept, len(items))
	}
	a.wipe(a.honest[1])
	a.run(time.Minute)
	for _, item := range items {
		if c, found := a.peers[victim].Certificate(item); !found {
			t.Fatal("in the end it lacks a certificate")
		} else {
			rulestest.Must(a.VerifyUpdate(c.Jury, c.Update))
		}
	}
	if _, listed := a.peers[victim].List().Certified(framed.Item); listed {
		t.Error("it lists what no head names")
	}
	if shown := a.peers[victim].List().Len(); shown != len(items) {
		t.Errorf("in the end it shows %d of %d items", shown, len(items))
	}
}
