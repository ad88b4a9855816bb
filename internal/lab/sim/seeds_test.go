package sim

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// needSeedsToPass replays seeds of the soak.
func needSeedsToPass(t *testing.T, seeds ...uint64) {
	if testing.Short() {
		t.Skip("the seeds take about a minute")
	}
	t.Parallel()
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h, err := RunSeed(t.Context(), seed)
			if err != nil {
				t.Fatal(err)
			}
			if violations := check.Run(h).Violations; len(violations) > 0 {
				t.Errorf("%d violations, of which the last is: %v", len(violations), violations[len(violations)-1])
			}
		})
	}
}

// In each of these, liars `hurry`, and ask for up to 30 updates a second that list nothing new.
func TestSeedsWithHurryingLiars(t *testing.T) {
	needSeedsToPass(t, 102165, 102905, 103773, 104409, 104473, 105781, 107981)
}

// Every peer has a whole core at full speed, epochs have their default length, and there is hardly any mail.
// One peer is cut off while liars hurry. It must have the full list within 10 s of the heal.
func TestHurryingLiarsKeepNoHealedPeerStale(t *testing.T) {
	t.Parallel()
	hs := newHardship(t, "steady", workload.Options{Nodes: 12, Epoch: 5 * time.Minute, Epochs: 1, Rate: 0.05, Liars: new(1.0 / 3)})
	hs.header.Limits = trace.Limits{Cores: 1, Speed: 1}
	var victim, rest []int
	for peer := range hs.header.Nodes {
		if victim == nil && !hs.lies(peer) {
			victim = []int{peer}
		} else {
			rest = append(rest, peer)
		}
	}
	hs.add(
		trace.Line{Attack: trace.Hurry, By: hs.header.Liars},
		trace.Line{Attack: trace.Replay, By: hs.header.Liars},
		trace.Line{T: 10, Fault: trace.Partition, Sides: [][]int{victim, rest}},
		trace.Line{T: 290, Fault: trace.Heal},
	)
	_, summary := hs.run(t)
	needCases(t, "heals", summary.Heals, 1)
}

// Every liar floods with true claims, on thin lines. A peer was stale for too long.
func TestTheSeedWithAFloodOnThinLines(t *testing.T) { needSeedsToPass(t, 200269) }

// Every member of an item's home lies.
func TestTheSeedWithAHomeOfLiars(t *testing.T) { needSeedsToPass(t, 6360) }

// In each of these a peer with a slow core is wiped, and must fetch the whole list while its other work goes on.
func TestSeedsWithASlowPeerCatchingUp(t *testing.T) {
	needSeedsToPass(t, 102397, 104161, 108753, 108757)
}

// Liars who echo late are the median mate in half of a jury, whose other half cannot certify a count alone.
func TestTheSeedWithLateLiarsInHalfOfAJury(t *testing.T) { needSeedsToPass(t, 8100191) }

// All nine members of one committee lie, and bury its items.
func TestASeedWithAWholeCommitteeOfLiars(t *testing.T) { needSeedsToPass(t, 6360) }

// Liars flood, and some peers have a thirtieth of a core. They must not go stale while they work on the flood.
func TestSeedsWithSlowPeersInAFlood(t *testing.T) { needSeedsToPass(t, 510101) }

// A proposer that has a thirtieth of a core is sent false votes. Finding them must not make its ticks so long that it says stale.
func TestSeedsWithFalseVotesForASlowProposer(t *testing.T) { needSeedsToPass(t, 520037) }

// A peer whose disk writes 0.3 MiB a second is wiped during a flood, and fetches its committee's batches.
func TestTheSeedWithAWipedSlowDiskInAFlood(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	h, err := RunSeed(t.Context(), 730281)
	needNoViolation(t, h, err)
}

// Liars are late, clocks are wrong and some hardware is slow. A listing must last an epoch all the same.
func TestTheSeedWithThreeRosterChangesInARow(t *testing.T) {
	if testing.Short() {
		t.Skip("the seed takes half a minute")
	}
	t.Parallel()
	h, err := RunSeed(t.Context(), 8120105)
	needNoViolation(t, h, err)
}

// A fifth of the peers restart or are wiped, and liars give no votes.
func TestTheSeedWithOneSoundWitnessTooFew(t *testing.T) {
	if testing.Short() {
		t.Skip("the seed takes up to half a minute")
	}
	t.Parallel()
	h, err := RunSeed(t.Context(), 8300796)
	needNoViolation(t, h, err)
}

// A cut heals after claims that their holders' clocks put in the epoch before the checker's.
func TestTheSeedWhoseClaimsTheCheckerDatesTooLate(t *testing.T) {
	if testing.Short() {
		t.Skip("the seed takes up to half a minute")
	}
	t.Parallel()
	h, err := RunSeed(t.Context(), 8301444)
	needNoViolation(t, h, err)
}

// Nine of 47 are wiped, and the 15 liars vote too late.
func TestTheSeedWithLateLiarsAndOneSoundWitnessTooFew(t *testing.T) {
	if testing.Short() {
		t.Skip("the seed takes up to half a minute")
	}
	t.Parallel()
	if knownbug.Open(t, "U19", onlyLate+`.*stale or silent`) {
		return
	}
	h, err := RunSeed(t.Context(), 88)
	needNoViolation(t, h, err)
}

// With the settings of init, after three roster changes. In the first two a wiped peer catches up while a recount is held,
// and no trusted head leads to the entry before that. In the last a larger roster allows a higher estimate of old reports.
func TestSeedsWithAWindowAndRosterChanges(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes some seconds")
	}
	t.Parallel()
	for _, seed := range []uint64{9200112, 9200118, 9200051} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h, err := RunInitRosterSeed(t.Context(), seed)
			needNoViolation(t, h, err)
		})
	}
}
