package peer_test

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestAClientThatRepeatsItsMailIsSyncedAtOnce(t *testing.T) {
	c := newCluster(seven)
	if err := c.until(c.nodes, c.fresh); err != nil {
		t.Fatal(err)
	}
	waited := 0
	for item := range 100 {
		if err := c.observe(c.nodes[0], rulestest.Item(item)); err != nil {
			t.Fatal(err)
		}
		if err := c.tick(); err != nil {
			t.Fatal(err)
		}
		for _, n := range c.nodes {
			if durable, _ := n.Durable(); durable < n.Appended() {
				if waited++; !n.StartSync(c.now(n)) {
					t.Fatalf("peer %d would keep a client waiting for its next sync", n.id)
				}
				n.log.Sync()
				n.Synced(nil)
			}
		}
	}
	if waited == 0 {
		t.Error("setting up: nothing was left unsynced")
	}
}

func TestOnlyAPeerWithoutMailOrDoubtDozes(t *testing.T) {
	c := newCluster(seven)
	n := c.nodes[0]
	dozes := func() bool {
		effects := n.Tick(c.now(n))
		c.perform(n, effects)
		return effects.Rest >= params.Tick
	}
	for _, stir := range []struct {
		name string
		do   func() error
	}{
		{"its start", c.tick},
		{"its mail", func() error { return c.observe(n, rulestest.Item(1)) }},
		{"a pause", func() error { c.wall = c.wall.Add(params.Silence); return nil }},
	} {
		if err := stir.do(); err != nil || dozes() {
			t.Fatalf("after %s it dozes, or: %v", stir.name, err)
		}
		if err := c.until(c.nodes[:1], func(*node) bool { return dozes() }); err != nil {
			t.Fatalf("after %s it never dozes again: %v", stir.name, err)
		}
	}
}

func TestACrowdedPeerDozesAndSyncsItsMailWithinTheGap(t *testing.T) {
	c := newCluster(seven)
	check(t, c.until(c.nodes, c.fresh))
	n, rest, syncs := c.nodes[0], time.Duration(0), 0
	tickLate := func() peer.Effects {
		c.wall = c.wall.Add(params.Tick + rest + 3*params.LateStep)
		effects := n.Tick(c.now(n))
		c.perform(n, effects)
		rest = effects.Rest
		return effects
	}
	for range 30 {
		tickLate()
	}
	for item, end := 0, c.wall.Add(2*params.SyncGap); c.wall.Before(end); item++ {
		check(t, c.observe(n, rulestest.Item(item)))
		if tickLate().Sync {
			syncs++
		}
		if rest < params.Tick {
			t.Fatal("it does not doze")
		}
	}
	if syncs < 2 || syncs > 3 {
		t.Errorf("it synced %d times in two gaps", syncs)
	}
}
