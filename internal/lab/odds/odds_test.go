package odds

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// The brief's figures.
const (
	popularShare, rareShare = 0.005, 0.002 // of the honest peers
	countError              = 0.25
)

// The worst odds that docs/promises.md publishes, at any size.
const (
	missOdds              = 1e-5
	listRareOdds          = 1e-20
	listRareWithLiarsOdds = 1e-4
	miscountOdds          = 2e-4
)

// network has the default sizes for its number of peers, of whom a third lie.
type network struct {
	*rules.Version
	honest int
	random *rand.Rand
	trials int
}

func newNetwork(t *testing.T, peers int) *network {
	members := make([]roster.Member, peers)
	for i := range members {
		members[i] = roster.Member{ID: roster.ID(i), Address: "peer.invalid:7400"}
		binary.BigEndian.PutUint32(members[i].Key[:], uint32(i+1))
		binary.BigEndian.PutUint32(members[i].VoteKey[:], uint32(i+1))
	}
	r, err := roster.New(roster.Header{Version: 1, FromEpoch: 1, Sizes: roster.DefaultSizes(peers, popularShare, rareShare)}, members)
	if err != nil {
		t.Fatal(err)
	}
	n := &network{&rules.Version{Genesis: genesis.Defaults(), Roster: r}, peers - peers/3, rand.New(rand.NewPCG(1, uint64(peers))), 40_000}
	if testing.Short() {
		n.trials = 1000
	}
	return n
}

// count draws the tickets of an item's holders, lowest first, and returns its count. It is 0 if the item is not listed.
func (n *network) count(holders int) int {
	sizes, reports := n.Roster.Sizes, 0
	// The lowest of k uniform tickets leaves a share above it whose logarithm is exponential, with mean -1/k.
	logAbove, logUnsampled := 0.0, math.Log1p(-n.Rate())
	for ; reports < min(holders, sizes.Sample); reports++ {
		next := logAbove - n.random.ExpFloat64()/float64(holders-reports)
		if next < logUnsampled {
			break
		}
		logAbove = next
	}
	if reports < sizes.Need {
		return 0
	}
	count, _ := n.Count(reports, evidence.Ticket(-math.Expm1(logAbove)*math.MaxUint32))
	return count
}

// hold fails the test if something befalls items with so many holders more often than the odds allow, or less
// often if they are exact. The margin is four standard deviations and one case, or none if the odds are 0.
func (n *network) hold(t *testing.T, what string, holders int, odds float64, exact bool, befalls func(count int) bool) {
	cases := 0.0
	for range n.trials {
		if befalls(n.count(holders)) {
			cases++
		}
	}
	expected := odds * float64(n.trials)
	margin := 4*math.Sqrt(expected*(1-odds)) + math.Ceil(odds)
	t.Logf("%s with %d holders: %.0f of %d, at odds of %.2g", what, holders, cases, n.trials, odds)
	if cases > expected+margin || exact && cases < expected-margin {
		t.Errorf("%.1f were expected", expected)
	}
}

func TestThePublishedOddsKeepTheBrief(t *testing.T) {
	listed, missed := func(count int) bool { return count > 0 }, func(count int) bool { return count == 0 }
	for _, peers := range []int{1000, 10_000, 40_000, 100_000, 400_000} {
		t.Run(fmt.Sprint(peers), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, peers)
			sizes, odds := n.Roster.Sizes, n.Roster.Sizes.Odds(peers)
			if odds.MissPopular > missOdds || odds.ListRare > listRareOdds || odds.ListRareWithLiars > listRareWithLiarsOdds {
				t.Errorf("the roster publishes %+v", odds)
			}
			popular := int(math.Ceil(popularShare * float64(n.honest)))
			n.hold(t, "missed", popular, odds.MissPopular, true, missed)
			n.hold(t, "listed", int(math.Ceil(rareShare*float64(n.honest)))-1, odds.ListRare, true, listed)
			n.hold(t, "listed", int(rareShare*float64(peers)), odds.ListRareWithLiars, true, listed)

			// Those odds are too small to show. Near the threshold the same formula gives some that do.
			for _, holders := range []int{sizes.Threshold() * 9 / 10, sizes.Threshold() * 11 / 10} {
				n.hold(t, "listed", holders, sizes.ChanceListed(holders), true, listed)
			}
			for _, holders := range []int{popular, popular * 3 / 2, 10 * popular, n.honest} {
				n.hold(t, "miscounted", holders, miscountOdds, false, func(count int) bool {
					return math.Abs(float64(count-holders)) > countError*float64(holders)
				})
			}
		})
	}
}

// The brief allows luck only in what is not listed. A popular item's count is owed always.
func TestLuckGetsNoPopularItemWrong(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes long under the race detector")
	}
	if knownbug.Open(t, "N35", `holders has the count`) {
		return
	}
	n := newNetwork(t, 400_000)
	holders := int(math.Ceil(popularShare * float64(n.honest)))
	for range 1_000_000 {
		if count := n.count(holders); math.Abs(float64(count-holders)) > countError*float64(holders) {
			t.Fatalf("an item with %d holders has the count %d", holders, count)
		}
	}
}

func TestTheOddsHoldAtEverySize(t *testing.T) {
	for peers := 30_000; peers <= 1_000_000; peers += 1000 + peers/400_000*9000 {
		odds := roster.DefaultSizes(peers, 0, 0).Odds(peers)
		if odds.MissPopular > missOdds || odds.ListRare > listRareOdds || odds.ListRareWithLiars > listRareWithLiarsOdds {
			t.Fatalf("among %d peers the odds are %+v", peers, odds)
		}
	}
}
