package peer_test

import (
	"testing"

	"tallyfold.org/tallyfold/internal/core/params"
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
		return effects.Doze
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
	n, syncs := c.nodes[0], 0
	n.crowded = true
	const ticks = int(2 * params.SyncGap / params.Tick)
	for item := range ticks {
		c.wall = c.wall.Add(params.Tick)
		check(t, c.observe(n, rulestest.Item(item)))
		effects := n.Tick(c.now(n))
		if c.perform(n, effects); !effects.Doze {
			t.Fatal("it does not doze")
		}
		if effects.Sync {
			syncs++
		}
	}
	if syncs < 2 || syncs > 3 {
		t.Errorf("it synced %d times in two gaps", syncs)
	}
}
