package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Nothing answers a probe that is lost. The holder stays in touch, and knows of the outage only because updates stop.
func TestProbesAreMadeAgainAfterAnOutage(t *testing.T) {
	for name, tc := range map[string]struct {
		renews bool
		limit  time.Duration
	}{
		"as it was":                       {false, 14 * time.Second},
		"the liars sign again when asked": {true, 3 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			n, liar, holder := swallowed(t)
			liars := slices.Sorted(slices.Values(n.Layout.Members(0)))[:n.Layout.Majority(0)]
			honest := slices.DeleteFunc(n.mates(liar), func(id roster.ID) bool { return slices.Contains(liars, id) })
			r := n.deliverOne(n.item(evidence.Stamp, 0), holder)
			n.LiftAll()
			asked := n.Watch(scene.Retries, scene.To(liar)).MayBeIdle()
			outage := true
			n.Drop(scene.Reports, scene.While(&outage))
			n.Drop(scene.Updates, scene.To(holder), scene.While(&outage))
			n.Drop(scene.Reports, scene.To(append(slices.Clone(liars), liar)...)).MayBeIdle()
			n.run(step)
			n.receipt(liar, len(liars), r)
			n.run(18 * time.Second)
			if n.status(holder).Counters["reports_saved"] != 1 || !n.stale(holder) {
				t.Fatal("the holder should have a receipt, and know of the outage")
			}
			outage = false
			n.await("the saved report to reach an honest member", tc.limit, func() bool {
				if tc.renews && asked.Count > 0 {
					asked.Count = 0
					n.receipt(liar, len(liars), r)
				}
				return slices.ContainsFunc(honest, func(id roster.ID) bool { return n.status(id).TalliedReports > 0 })
			})
		})
	}
}

// Only the probes and what follows them are lost. The holder knows of no outage, or of one that began after they were sent.
func TestProbesThatWereLostUnnoticedAreMadeAgain(t *testing.T) {
	for name, stall := range map[string]time.Duration{"no stall": 0, "before a stall": 12 * time.Second} {
		t.Run(name, func(t *testing.T) {
			n, liar, holder := swallowed(t)
			r := n.deliverOne(n.item(evidence.Stamp, 0), holder)
			outage, stalled := true, false
			n.Drop(scene.Reports, scene.While(&outage))
			n.Drop(scene.Updates, scene.To(holder), scene.While(&outage), scene.While(&stalled)).MayBeIdle()
			n.run(step)
			n.receipt(liar, n.Layout.Majority(0), r)
			n.run(18 * time.Second)
			stalled = true
			n.run(stall)
			outage = false
			n.awaitTallied(n.mates(liar)[0], 1, 14*time.Second)
		})
	}
}

func TestACrowdedHolderProbesAgainAfterALongOutage(t *testing.T) { loseACrowdedHoldersProbes(t, 0) }

// The stall is long enough for the holder to say stale, and too short for its list to be old.
func TestACrowdedHolderMakesAgainTheProbesFromBeforeAStall(t *testing.T) {
	loseACrowdedHoldersProbes(t, 7*time.Second)
}

// loseACrowdedHoldersProbes stops the holder's updates with its probes; or, if given a stall, for that long after them.
// Its ticks are late and full of a liar's claims, so it holds its own work back as far as it ever does.
func loseACrowdedHoldersProbes(t *testing.T, stall time.Duration) {
	n, liar, holder := swallowed(t)
	r, flooder := n.deliverOne(n.item(evidence.Stamp, 0), holder), n.mates(holder)[0]
	outage, stalled := true, stall == 0
	n.Drop(scene.Reports, scene.While(&outage))
	n.Drop(scene.Updates, scene.To(holder), scene.While(&outage), scene.While(&stalled))
	crowd := func() {
		for range 2 {
			junk := make([]evidence.Report, 100)
			for i := range junk {
				junk[i] = n.report(n.item(evidence.Claim, n.committee(holder)), flooder)
			}
			n.say(flooder, n.packed(scene.Shares, junk...), holder)
		}
	}
	n.run(step)
	n.receipt(liar, n.Layout.Majority(0), r)
	n.peers[holder].tickEvery = 150 * time.Millisecond
	n.during(18*time.Second, crowd)
	stalled = true
	n.during(stall, crowd)
	if n.status(holder).Counters["reports_saved"] != 1 || !n.stale(holder) {
		t.Fatal("the holder should have a receipt, and know of the outage")
	}
	outage = false
	n.await("the saved report to reach an honest member", 14*time.Second, func() bool {
		if n.elapsed%step == 0 {
			crowd()
		}
		return n.status(n.mates(liar)[0]).TalliedReports > 0
	})
}
