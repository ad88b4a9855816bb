package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// spreading keeps listings coming, and returns how many copies of each update some peers are sent, and how often they ask for it.
func (w *world) spreading(sent *scene.Rule, to ...roster.ID) (copies, asks float64) {
	taken := func() (updates float64) {
		for _, id := range to {
			updates += float64(w.status(id).Counters["updates"])
		}
		return updates
	}
	before := taken()
	sent.Count = 0
	w.Watch(scene.Fetches, scene.OfTheList, scene.From(to...)).Do(func(_, _ roster.ID, m wire.Message) { asks += float64(len(gossip.IDs(m))) })
	w.during(20*time.Second, func() { w.deliver(w.item(evidence.Stamp), w.honest[:8]...) })
	return float64(sent.Count) / (taken() - before), asks / (taken() - before)
}

// The liars announce every update, and neither push nor serve any.
func TestPeersBehindLiarsSoonNeedNotFetch(t *testing.T) {
	a := newArena(t, 120, time.Minute)
	a.Drop(scene.Updates|scene.Proposals|scene.Heads, scene.From(a.liars...))
	a.run(5 * time.Second)
	copies, asks := a.spreading(a.Watch(scene.Updates, scene.To(a.honest...)), a.honest...)
	if !(copies < 1.3 && asks < 0.15) {
		t.Errorf("a peer asks %.2f times for each update, and gets %.2f copies", asks, copies)
	}
}

// Each time, it fetches from another mate.
func TestAPeerWhosePushesAreLateIsNotPushedEverMore(t *testing.T) {
	a := newArena(t, 120, time.Minute)
	late := a.jury.Jurors[len(a.jury.Jurors)-1]
	held := a.Hold(scene.Updates, scene.To(late))
	a.acts = func() {
		if a.elapsed%(1500*time.Millisecond) == 0 {
			held.Release()
		}
	}
	a.run(5 * time.Second)
	if copies, asks := a.spreading(held, late); !(copies-asks <= 2) {
		t.Errorf("it is pushed %.1f copies of each update", copies-asks)
	}
}
