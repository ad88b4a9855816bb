package rules_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func sixtyEpochs(s *roster.Sizes) { s.Window.Seconds = 3600 }

func newcomersKey(id roster.ID) *sig.PrivateKey { return sig.FromSeed([32]byte{9, byte(id)}) }

// swap has some peers leave, and so many join.
func swap(join int, leave ...roster.ID) func(*roster.Draft) {
	return func(d *roster.Draft) {
		for _, id := range leave {
			_ = d.Leave(id)
		}
		for range join {
			d.Join(newcomersKey(d.NextID).Public(), sig.VoteKey{}, "new.invalid:7400")
		}
	}
}

func claimed(count int, epoch uint64) rules.Entry {
	return rules.Entry{Item: rulestest.ItemOf(evidence.Claim, 1), Count: count, CountedIn: epoch}
}

func TestLiarsWhoChangeSeatsTwiceStayBelowTheBar(t *testing.T) {
	first := rulestest.NewDistrustful(sigtest.Backend{}, 7, sixtyEpochs)
	second := first.Next(10, swap(2, 5, 6))
	third := second.Next(14, swap(2, 7, 8))
	bars := rules.BarsOf(first.Genesis, []*roster.Roster{first.Roster, second.Roster, third.Roster})
	for epoch, bar := range map[uint64]int{14: 7, 22: 7, 23: 5, 26: 5, 27: 4} {
		if below := claimed(bar-1, epoch); bars.At(epoch) != bar || !third.Reported(below) || third.Reported(claimed(bar, epoch)) {
			t.Errorf("in epoch %d the list's bar is %d, and that or the prover's is not %d", epoch, bars.At(epoch), bar)
		}
	}
}

// The swap raises the bar from 35 to 55, which the ladder skips.
func TestABarThatLingersOverTwoVersionsIsARung(t *testing.T) {
	var leavers []roster.ID
	for id := range roster.ID(20) {
		leavers = append(leavers, id)
	}
	first := rulestest.NewDistrustful(sigtest.Backend{}, 100)
	v := first.Next(10, swap(21, append(leavers, 20)...)).Next(11)
	if count, _ := v.Count(55, math.MaxUint32); count != 55 || v.Reported(claimed(55, 12)) || !v.Reported(claimed(54, 12)) {
		t.Errorf("55 holders prove %d, or the prover's bar is another", count)
	}
}

func TestABarIsUnknownWithoutTheVersionsThatLinger(t *testing.T) {
	first := rulestest.NewDistrustful(sigtest.Backend{}, 12)
	second := first.Next(10, swap(3, 9, 10, 11))
	bars := rules.BarsOf(first.Genesis, []*roster.Roster{second.Roster})
	for epoch, known := range map[uint64]bool{9: false, 10: false, 22: false, 23: true} {
		if e := claimed(6, epoch); bars.Known(e) != known || bars.Reported(e) == known {
			t.Errorf("six claims of epoch %d: known %v, reported %v", epoch, bars.Known(e), bars.Reported(e))
		}
	}
}

func TestLiarsCannotReachTheBarWithASmallSample(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for peers, sample := range map[int]int{12: 4, 24: 6, 100: 20} {
		v := rulestest.NewDistrustful(sigtest.Backend{}, peers, func(s *roster.Sizes) { s.Sample = sample })
		for range 2000 {
			if count, _ := v.Count(sample, evidence.Ticket(random.Uint32())); !v.Reported(claimed(count, 1)) {
				t.Fatalf("among %d, %d lucky claims prove %d, which is popular", peers, sample, count)
			}
		}
	}
}

// Seven members become twelve, of whom four may lie. The bar rises from 4 to 6.
func TestNewcomersCannotBackdateClaimsToALowerBar(t *testing.T) {
	v := rulestest.NewDistrustful(sigtest.Backend{}, 7, sixtyEpochs).Next(10, swap(5))
	item := rulestest.ItemOf(evidence.Claim, 1)
	proof := rules.Proof{Item: item, Reports: []evidence.Report{v.Report(item, 5, 9), v.Report(item, 6, 9)}}
	for _, id := range []roster.ID{7, 8} {
		claim := v.NewClaim(newcomersKey(id), item, id, v.Genesis.StartOf(9))
		proof.Reports = append(proof.Reports, evidence.Report{Item: item, Holder: id, Evidence: claim})
	}
	for epoch, valid := range map[uint64]bool{9: false, 10: true} {
		if proof.CountedIn = epoch; (v.CheckProof(proof) == nil) != valid {
			t.Errorf("counted in epoch %d, the proof gives %v", epoch, v.CheckProof(proof))
		}
	}
}

func TestAProofNamesNoRelayTwice(t *testing.T) {
	first := rulestest.New(7, sixtyEpochs)
	was, _ := first.Roster.Member(6)
	back := func(d *roster.Draft) { d.Join(was.Key, was.VoteKey, was.Address) }
	v, item := first.Next(5, swap(0, 6)).Next(10, back).Next(15, swap(0, 7)).Next(20, back), rulestest.Item(1)
	for holders, valid := range map[[2]roster.ID]bool{{5, 6}: true, {5, 8}: true, {6, 7}: false, {6, 8}: false, {7, 8}: false} {
		reports := []evidence.Report{v.Report(item, 0, 20), v.Report(item, 1, 20), v.Report(item, holders[0], 4), v.Report(item, holders[1], 4)}
		if err := v.CheckProof(rules.Proof{Item: item, CountedIn: 20, Reports: reports}); (err == nil) != valid {
			t.Errorf("with the holders %v: %v", holders, err)
		}
	}
}

func TestACountHasRoomForThoseWhoHaveLeft(t *testing.T) {
	first := rulestest.New(12, sixtyEpochs)
	v, item := first.Next(5, swap(0, 8, 9, 10, 11)), rulestest.Item(1)
	proof := rules.Proof{Item: item, CountedIn: 5, Reports: first.Reports(item, 12, 4)}
	if count := v.VerifyProofs(proof)[0].Entry().Count; count != 12 {
		t.Errorf("twelve holders prove %d", count)
	}
}

// Peer 1 claims in epoch 10, leaves in epoch 20, and is back from epoch 40.
func TestTheOldClaimsOfAKeyThatIsBackListAgain(t *testing.T) {
	first := rulestest.NewDistrustful(sigtest.Backend{}, 9, sixtyEpochs)
	away, item := first.Next(20, swap(0, 1)), rulestest.ItemOf(evidence.Claim, 1)
	back := away.Next(40, func(d *roster.Draft) { d.Join(first.Key(1).Public(), sig.VoteKey{}, "back.invalid:7400") })
	for _, tc := range []struct {
		v      *rulestest.Network
		epoch  uint64
		proves bool
	}{{back, 40, true}, {back, 39, false}, {away.Next(40, swap(1)), 40, false}, {back.Next(45, swap(0, 9)), 45, false}} {
		reports := []evidence.Report{first.Report(item, 1, 10), tc.v.Report(item, 3, tc.epoch), tc.v.Report(item, 4, tc.epoch), tc.v.Report(item, 5, tc.epoch)}
		if err := tc.v.CheckProof(rules.Proof{Item: item, CountedIn: tc.epoch, Reports: reports}); (err == nil) != tc.proves {
			t.Errorf("under version %d, in epoch %d: %v", tc.v.Roster.Version, tc.epoch, err)
		}
	}
}
