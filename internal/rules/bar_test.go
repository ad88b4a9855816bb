package rules_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

var distrustful = &genesis.Genesis{Policy: genesis.Policy{Distrusts: genesis.Anyone}}

// unsigned returns a first version of so many peers, with the default sizes.
func unsigned(peers int) *rules.Version {
	members := make([]roster.Member, peers)
	for i := range members {
		members[i] = roster.Member{ID: roster.ID(i), Key: sig.PublicKey{1, byte(i), byte(i >> 8), byte(i >> 16)}}
	}
	h := roster.Header{Version: 1, FromEpoch: 1, Sizes: roster.DefaultSizes(peers, 0, 0)}
	return &rules.Version{Genesis: distrustful, Roster: rulestest.Must(roster.New(h, members))}
}

func TestTheBarIsAboveTheLiarsAndTheHoldersOfARareItem(t *testing.T) {
	for peers, want := range map[int]int{3: 2, 5: 3, 7: 4, 8: 4, 9: 5, 12: 6, 36: 14, 100: 35, 1000: 335} {
		r := unsigned(peers).Roster
		if got := rules.Bar(distrustful, r, r); got != want {
			t.Errorf("among %d the bar is %d, want %d", peers, got, want)
		}
		if got := rules.Bar(genesis.Defaults(), r, r); got != 0 {
			t.Errorf("among %d who trust any claims the bar is %d", peers, got)
		}
	}
}

func TestRoundingNeverTakesACountAcrossTheBar(t *testing.T) {
	for peers := 9; peers <= 1024; peers += 7 {
		v := unsigned(peers)
		bar := rules.Bar(distrustful, v.Roster, v.Roster)
		for holders := v.Roster.Sizes.Need; holders <= peers; holders++ {
			count, enough := v.Count(holders, math.MaxUint32)
			again, _ := v.Count(enough, math.MaxUint32)
			if (count >= bar) != (holders >= bar) || again != count {
				t.Fatalf("%d of %d prove %d, and %d of them %d; the bar is %d", holders, peers, count, enough, again, bar)
			}
		}
	}
}

func TestLuckyTicketsDoNotTakeLiarsOverTheBar(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, peers := range []int{1200, 10_000, 100_000} {
		v := unsigned(peers)
		bar, sample := rules.Bar(distrustful, v.Roster, v.Roster), v.Roster.Sizes.Sample
		countOf := func(holders int) int {
			var depth float64 // -log(1-ticket), which climbs by exponential steps
			for i := range sample {
				depth += random.ExpFloat64() / float64(holders-i)
			}
			count, _ := v.Count(sample, evidence.Ticket(-math.Expm1(-depth)*math.MaxUint32))
			return count
		}
		for range 20_000 {
			if lying, honest := countOf(peers/3), countOf(peers-peers/3); lying >= bar || honest < bar {
				t.Fatalf("among %d the liars prove %d, the others %d, and the bar is %d", peers, lying, honest, bar)
			}
		}
	}
}

func TestTheBarFollowsTheRosters(t *testing.T) {
	replace := func(leave, join int) func(*roster.Draft) {
		return func(d *roster.Draft) {
			for id := range leave {
				_ = d.Leave(roster.ID(id))
			}
			for i := range join {
				d.Join(sig.PublicKey{2, byte(i)}, sig.VoteKey{}, "new.invalid:7400")
			}
		}
	}
	for _, tc := range []struct {
		name        string
		leave, join int
		want        [3]int // in the epoch before the change, its first thirteen, and the next
	}{
		{"the same members", 0, 0, [3]int{6, 6, 6}},
		{"more", 0, 6, [3]int{6, 8, 8}},
		{"fewer", 3, 0, [3]int{6, 6, 5}},
		{"all the liars are replaced", 4, 4, [3]int{6, 9, 6}},
	} {
		first := rulestest.NewDistrustful(sigtest.Backend{}, 12)
		second := first.Next(10, replace(tc.leave, tc.join))
		first.Later = []*roster.Roster{second.Roster}
		bars := rules.BarsOf(first.Genesis, []*roster.Roster{first.Roster, second.Roster})
		for epoch, bar := range map[uint64]int{9: tc.want[0], 10: tc.want[1], 22: tc.want[1], 23: tc.want[2]} {
			for count, want := range map[int]bool{bar - 1: true, bar: false} {
				e := rules.Entry{Item: rulestest.ItemOf(evidence.Claim, 1), Count: count, CountedIn: epoch}
				if bars.Reported(e) != want || second.Reported(e) != want {
					t.Errorf("%s: %d claims in epoch %d: want reported = %v, at a bar of %d", tc.name, count, e.CountedIn, want, bars.At(e.CountedIn))
				}
				e.Version = 1
				if old := count < tc.want[0]; bars.Reported(e) != old || first.Reported(e) != old {
					t.Errorf("%s: the first version lists %d claims in epoch %d: want reported = %v", tc.name, count, e.CountedIn, old)
				}
				if e.Item = rulestest.Item(1); bars.Reported(e) {
					t.Errorf("%s: a listing by stamps is only reported", tc.name)
				}
			}
		}
	}
}

// Its bar does not allow for them.
func TestAVersionCountsNoClaimByALaterOnesNewcomer(t *testing.T) {
	v := rulestest.NewDistrustful(sigtest.Backend{}, 12)
	if v.JoinedAfter(evidence.Claim, 11, 5) || !v.JoinedAfter(evidence.Claim, 12, 5) {
		t.Error("it does not count just its own members")
	}
}
