package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Every machine ticks only twice a second, so a ballot takes longer than the time between heads.
func TestHeadsComeAsOftenAsEverWhileBallotsAreSlow(t *testing.T) {
	const lasting = time.Minute
	w := newTown(t, 130, 20*time.Second)
	for _, p := range w.peers {
		p.tickEvery = 450 * time.Millisecond
	}
	w.run(25 * time.Second)
	proposals := map[string]bool{}
	w.Watch(scene.Heads).Do(func(_, _ roster.ID, m wire.Message) { proposals[string(m.Body)] = true })
	w.during(lasting, func() {
		for _, p := range w.peers {
			if age := w.wall().Sub(p.Standing().Head.Update().Time); age > 7*time.Second {
				t.Fatalf("at %v, the head of peer %d is %v old", w.elapsed, p.id, age)
			}
		}
	})
	if calm := int(lasting / params.Idle); len(proposals) > calm*6/5 {
		t.Errorf("%d heads were proposed, where %d would do", len(proposals), calm)
	}
}

// Every machine is slow, and no proposer gets its votes, for three epochs. Each proposal costs every witness a vote, and many a check.
func TestHeadsThatAreLateAreNotProposedEverOftener(t *testing.T) {
	const outage = time.Minute
	w := newTown(t, 130, 20*time.Second)
	for _, p := range w.peers {
		p.tickEvery = 200 * time.Millisecond
	}
	w.run(10 * time.Second)
	proposals := map[string]bool{}
	heads := w.Watch(scene.Heads).Do(func(_, _ roster.ID, m wire.Message) { proposals[string(m.Body)] = true })
	w.Drop(scene.HeadVotes, scene.Arriving)
	w.run(outage)
	if t.Logf("%d proposals, in %d messages", len(proposals), heads.Count); float64(len(proposals)) > outage.Seconds() {
		t.Error("that is over twice as many as when all is well")
	}
	w.LiftAll()
	began := w.elapsed
	w.await("a head, on machines that are still slow", 10*time.Second, func() bool { return w.countStale(w.Roster.IDs()...) == 0 })
	t.Logf("all are current after %v", w.elapsed-began)
}
