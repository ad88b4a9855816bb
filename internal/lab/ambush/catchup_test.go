package ambush

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// offer says that the ids are all that a liar has of a topic.
func offer(topic wire.Topic, ids []byte) wire.Kind {
	return &wire.Message_Offer{Offer: &wire.Offer{Epoch: epoch, Topic: topic, Ids: ids, All: true}}
}

// fakeIDs names things that do not exist.
func (n *network) fakeIDs(count int) (ids []byte) {
	for range count {
		n.items++
		ids = binary.BigEndian.AppendUint64(append(ids, "no such "...), n.items)
	}
	return ids
}

func editionID(k wire.Kind) []byte {
	if m, ok := k.(*wire.Message_Notice); ok && m.Notice.Topic == wire.Topic_TOPIC_EDITIONS {
		digest := gossip.Digest(m.Notice)
		return digest[:len(pull.ID{})]
	}
	return nil
}

// The liar passes each new edition off as one that was missed, so that catching up seems to go on.
func TestOneLiarCannotKeepAPeerFromStarting(t *testing.T) {
	const victim, liar = 0, 1
	n := start(t)
	n.boot(victim)
	n.tap = func(_, to roster.ID, k wire.Kind, _ int) bool {
		if to == victim && n.view(victim) != nil {
			n.say(liar, victim, offer(wire.Topic_TOPIC_EDITIONS, append(editionID(k), n.fakeIDs(1)...)))
		}
		return true
	}
	n.await("the victim to be current", 10*time.Second, func() bool { return !n.stale(victim) })
}

// The liar has a new bundle each second, as if the member had missed it.
func TestOneLiarCannotKeepAMemberFromSigning(t *testing.T) {
	const victim = 0
	n := start(t)
	liar, committee := n.mates(victim)[0], n.view(victim).Router.Home.Committee
	n.boot(victim)
	n.tick()
	for range 10 {
		b, err := bundle.Parse(n.report(n.item(evidence.Stamp, committee), liar).Pack(nil))
		if err != nil {
			t.Fatal(err)
		}
		n.say(liar, victim, offer(wire.Topic_TOPIC_BUNDLES, append(n.fakeIDs(1), b.Root[:len(pull.ID{})]...)))
		n.run(time.Second)
		n.say(liar, victim, &wire.Message_Bundle{Bundle: &wire.Bundle{Epoch: epoch, Asked: true, Reports: b.Packed}})
	}
	if n.nodes[victim].Status(n.now(victim)).CatchingUp {
		t.Error("the member is still catching up")
	}
}

// Liars offer an edition before any honest neighbour does, and would not send it.
func TestLiarsThatOfferFirstAreNotAllAskedFirst(t *testing.T) {
	const victim, liars = 0, peers / 3
	n := start(t)
	id, found := n.fakeIDs(1), false
	for neighbour := roster.ID(1); neighbour < peers; neighbour++ {
		n.say(neighbour, victim, offer(wire.Topic_TOPIC_EDITIONS, id))
	}
	n.tap = func(_, to roster.ID, k wire.Kind, _ int) bool {
		ask, ok := k.(*wire.Message_Ask)
		found = found || ok && to > liars && bytes.Contains(ask.Ask.Ids, id)
		return true
	}
	n.await("an honest neighbour to be asked", 2*time.Second, func() bool { return found })
}

func TestAskingOverAndOverGetsLittle(t *testing.T) {
	const victim, liar = 0, 1
	n := start(t)
	var id []byte
	served := 0
	n.tap = func(from, to roster.ID, k wire.Kind, _ int) bool {
		if id == nil {
			id = editionID(k)
		} else if from == victim && to == liar && bytes.Equal(editionID(k), id) {
			served++
		}
		return true
	}
	n.run(3 * time.Second)
	for range 30 {
		n.say(liar, victim, &wire.Message_Ask{Ask: &wire.Offer{Epoch: epoch, Topic: wire.Topic_TOPIC_EDITIONS, Ids: bytes.Repeat(id, 100)}})
		n.tick()
	}
	if served == 0 || served > 200 {
		t.Errorf("one edition was sent %d times in 3 s", served)
	}
}

// A member offers a mate all of its bundles in one message, of which the mate heeds only so much.
func TestTinyBundlesDoNotHideTrueOnes(t *testing.T) {
	n := start(t)
	layout := n.view(0).Layout
	liar, wiped, holder := layout.At(0, 0), layout.At(0, 2), layout.At(1, 1)
	reports := make([]evidence.Report, 100)
	for i := range reports {
		reports[i] = n.report(n.item(evidence.Stamp, 0), liar)
	}
	for i := range len(reports) * len(reports) {
		pair := evidence.PackAll([]evidence.Report{reports[i/len(reports)], reports[i%len(reports)]})
		for _, mate := range n.mates(liar) {
			n.say(liar, mate, &wire.Message_Bundle{Bundle: &wire.Bundle{Epoch: epoch, Reports: pair}})
		}
	}
	n.deliver(n.item(evidence.Stamp, 0), holder)
	n.run(8 * time.Second)
	had := n.nodes[wiped].Status(n.now(wiped)).TalliedReports
	n.boot(wiped)
	n.tap = func(from, _ roster.ID, _ wire.Kind, _ int) bool { return from != liar && from != holder }
	n.awaitTallied(wiped, had, 20*time.Second)
}
