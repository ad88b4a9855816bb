package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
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
			n.Drop(scene.Reports|scene.Checks, scene.While(&outage))
			n.Drop(scene.Updates, scene.To(holder), scene.While(&outage))
			n.Drop(scene.Reports, scene.To(append(slices.Clone(liars), liar)...))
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
			n.Drop(scene.Reports|scene.Checks, scene.While(&outage))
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
	n.Drop(scene.Reports|scene.Checks, scene.While(&outage))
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

// A reply is as long as its probe. Those to liars must not crowd out the one to an honest holder, who shares their carrier.
func TestLiarsProbesKeepNoHonestProbeFromItsAnswer(t *testing.T) {
	n := start(t)
	carrier, member, holder := n.Layout.At(1, 1), n.Layout.At(0, 1), n.Layout.At(1, 3)
	probe := func(origin roster.ID, names int) {
		n.say(origin, n.check(names).Along(1, origin, member), carrier)
	}
	for range 24 * 4096 / rules.MaxBatchReports {
		probe(n.Layout.At(1, 0), rules.MaxBatchReports)
		probe(n.Layout.At(1, 2), rules.MaxBatchReports)
	}
	probe(holder, 1)
	answers := n.Watch(scene.Gaps, scene.By(member), scene.To(holder))
	n.await("the honest probe's answer", 5*time.Second, func() bool { return answers.Count > 0 })
}

// Liars on the paths answer every probe in the members' names, ahead of them, and drop what is sent in reply.
// Only what a member's own answer brings is let through, so that no retry hides its loss.
func TestAForgedMissingDoesNotUseUpADirectProbe(t *testing.T) {
	for name, firstLost := range map[string]bool{"the first probes": false, "a round": true} {
		t.Run(name, func(t *testing.T) {
			n, liar, holder := swallowed(t)
			r := n.deliverOne(n.item(evidence.Stamp, 0), holder)
			// The liars are the holder's mates, and carry all but its own path, which ends at the one that swallows.
			asked, began := map[roster.ID]bool{}, n.elapsed
			n.Tap(func(from, to roster.ID, m wire.Message) bool {
				switch {
				case from == holder && scene.Checks.Has(m) && n.committee(m.To) == 0:
					n.say(n.Layout.At(1, m.Path), falseGaps(m), holder)
					return !firstLost || n.elapsed > began+5*time.Second
				case scene.Gaps.Has(m) && from == m.Origin && namesOneGap(m):
					asked[from] = true
				case scene.Reports.Has(m):
					return asked[to]
				}
				return true
			})
			n.run(step)
			n.receipt(liar, n.Layout.Majority(0), r)
			n.awaitTallied(n.mates(liar)[0], 1, 26*time.Second)
		})
	}
}
