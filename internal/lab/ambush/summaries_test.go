//go:build !streams

package ambush

import (
	"bytes"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// One lying mate sends batches of reports that the member already has. The member keeps their names, and offers them to nobody.
// Each Summary then makes it look at all those names, and must be charged for that, though its answer has few bytes.
func TestSummariesFreezeNoMember(t *testing.T) {
	a := newArena(t, 7, 5*time.Minute)
	liar := a.liars[0]
	home, _ := a.place(liar)
	_, honest := a.split(home)
	victim := honest[0]

	// The liar needs no mail of its own: these are an honest holder's reports, which every member has seen.
	pool := make([]evidence.Report, 100)
	for i := range pool {
		item := a.item(evidence.Stamp, home)
		a.deliver(item, a.honest[0])
		pool[i] = a.ReportAt(item, a.honest[0], a.wall())
	}
	a.run(10 * time.Second)
	for i := range 8 * len(pool) / 10 {
		for _, second := range pool {
			a.say(liar, a.packed(scene.Batches, pool[i], second), victim)
		}
		a.tick()
	}
	a.run(3 * time.Second)

	// Each is 64 bytes, so that none counts as short. The frame is within what a tick reads from one link.
	summary := wire.Message{Kind: wire.Summary, Period: wire.Period{Version: 1}, Body: append([]byte{byte(gossip.Batches)}, make([]byte, 60)...)}
	a.peers[victim].timer = processorTime
	a.frame(liar, victim, bytes.Repeat(summary.AppendTo(nil), 4000))
	a.tick()
	if took := a.peers[victim].tickTook; took > time.Second {
		t.Errorf("one frame of 260 kB made a tick take %v of processor time; its budget is 25 ms, and a node answers nobody meanwhile", took.Round(time.Millisecond))
	}
}
