package pull_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// play runs a script on a queue that wants one thing, and returns who was asked for it, in order.
// A digit is that neighbour's offer, and "a" is 1's offer of all that it has; "." is a tick,
// and "t" one after the timeout; "g" is the thing's coming; "d" takes 1's link down.
func play(t *testing.T, script string) (asked string, q *pull.Queue) {
	v, id, has := counttest.New(t, 10).View(0), pull.ID{1}, false
	q = pull.New(v, pull.Config{Timeout: time.Second, MaxOffers: 99, Has: func(pull.ID) bool { return has }})
	for _, step := range script {
		switch step {
		case 't':
			counttest.Pass(v.Kit, time.Second)
			q.Tick()
		case '.':
			q.Tick()
		case 'g':
			has = true
			q.Got(id, 1)
		case 'd':
			v.Office.LinkDown(1)
		case 'a':
			q.Offered(1, &wire.Offer{Ids: id[:], All: true})
		default:
			q.Offered(roster.ID(step-'0'), &wire.Offer{Ids: id[:]})
		}
		for _, s := range counttest.Flush(v.Office) {
			asked += fmt.Sprint(s.To)
		}
	}
	return asked, q
}

func TestWhoIsAsked(t *testing.T) {
	for _, tc := range []struct {
		name, script, asked string
		backlog, lacks      bool
	}{
		{name: "one at a time", script: "1.23..", asked: "1"},
		{name: "the next after a timeout", script: "1.2t", asked: "12"},
		{name: "most have it, and it has not come", script: "1.2t3t", asked: "123", lacks: true},
		{name: "each once", script: "1.2t1ttt", asked: "12"},
		{name: "nobody once it has come", script: "1.2g3tt", asked: "1"},
		{name: "not one that has gone", script: "12d.t", asked: "2"},
		{name: "again if it offers all", script: "1.at", asked: "11", backlog: true},
		{name: "one neighbour is never many", script: "a.atatat", asked: "1111", backlog: true},
	} {
		asked, q := play(t, tc.script)
		if lacks := q.Lacks(2, time.Second/2); asked != tc.asked || q.Backlog() != tc.backlog || lacks != tc.lacks {
			t.Errorf("%s: asked %q, backlog %v, lacks %v", tc.name, asked, q.Backlog(), lacks)
		}
	}
}

func TestASilentSourceIsGivenOneRoundTrip(t *testing.T) {
	const tick = 100 * time.Millisecond
	for _, tc := range []struct {
		name           string
		trip, crowding time.Duration // the trip is that of the first source; the others' is a tick
		backlog        bool
		ticks          int
	}{
		{name: "as quick as the rest", trip: tick, ticks: 1},
		{name: "it makes itself seem slow", trip: 9 * tick, ticks: 2},
		{name: "a backlog takes time to serve", trip: tick, backlog: true, ticks: 5},
		{name: "a crowded peer allows for the queues", trip: tick, crowding: 16 * time.Millisecond, ticks: 4},
	} {
		v, id := counttest.New(t, 10).View(0), pull.ID{1}
		counttest.Pass(v.Kit, time.Second)
		for _, from := range v.Office.Up() {
			trip := tick
			if from == 1 {
				trip = tc.trip
			}
			for range 2 {
				v.Office.Hear(from, &wire.Pulse{EchoMs: uint64((v.Now.Mono - trip).Milliseconds()) + 1})
			}
		}
		v.MeasureStrain(tick, len(v.Office.Up()))
		q := pull.New(v, pull.Config{Timeout: 5 * tick, Brisk: true, MaxOffers: 9, Has: func(pull.ID) bool { return false }})
		q.Offered(1, &wire.Offer{Ids: id[:], All: tc.backlog})
		q.Tick()
		q.Offered(2, &wire.Offer{Ids: id[:]})
		ticks := 0
		for v.Crowding = tc.crowding; !q.Asked(id, 2) && ticks < 20; ticks++ {
			counttest.Pass(v.Kit, tick)
			q.Tick()
		}
		if ticks != tc.ticks {
			t.Errorf("%s: the next was asked after %d ticks, want %d", tc.name, ticks, tc.ticks)
		}
	}
}

func TestAFloodOfOffersDelaysNobodyElse(t *testing.T) {
	v, real := counttest.New(t, 10).View(0), pull.ID{1}
	q := pull.New(v, pull.Config{Timeout: time.Second, MaxOffers: 99, Has: func(pull.ID) bool { return false }})
	fakes := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(fakes)
	q.Offered(1, &wire.Offer{Ids: fakes})
	q.Offered(2, &wire.Offer{Ids: real[:]})
	if q.Tick(); !q.Asked(real, 2) || q.Sources(pull.ID(fakes[len(fakes)-len(real):])) != nil {
		t.Error("the true offer should be taken up, and the end of the flood ignored")
	}
}

func TestAsksAreServedAtAPace(t *testing.T) {
	v, large := counttest.New(t, 10).View(0), wire.Encode(&wire.Message_Tips{Tips: make([]byte, 200<<10)})
	q := pull.New(v, pull.Config{Load: func(pull.ID) []byte { return large }})
	q.Owe(1, &wire.Offer{Ids: make([]byte, 2*len(pull.ID{}))})
	for tick, want := range []int{1, 1, 0} {
		if q.Tick(); len(counttest.Flush(v.Office)) != want {
			t.Errorf("tick %d did not send %d", tick, want)
		}
	}
}

// Slow liars that are all that a partition leaves can strain a peer. After the heal it must not go on waiting for one.
func TestATimeoutFollowsTheStrainAsItFalls(t *testing.T) {
	v, id := counttest.New(t, 10).View(0), pull.ID{1}
	q := pull.New(v, pull.Config{Timeout: time.Second, MaxOffers: 9, Has: func(pull.ID) bool { return false }})
	v.Strain = 2 * time.Second
	q.Offered(1, &wire.Offer{Ids: id[:]})
	q.Tick()
	q.Offered(2, &wire.Offer{Ids: id[:]})
	counttest.Pass(v.Kit, time.Second)
	if q.Tick(); !q.Asked(id, 1) || q.Asked(id, 2) {
		t.Fatal("a strained peer should still be waiting for its first source")
	}
	v.Strain = 0
	if q.Tick(); !q.Asked(id, 2) {
		t.Error("it still waits by the strain that has passed")
	}
}
