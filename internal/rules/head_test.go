package rules_test

import (
	"math"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func verifies(n *rulestest.Network, u rules.Update) bool {
	read, err := rules.ReadUpdate(u.Message())
	if err != nil {
		return false
	}
	_, err = n.VerifyUpdate(n.Witnesses(u.Epoch), read)
	together := n.VerifyUpdates([]*rules.Jury{n.Witnesses(u.Epoch)}, []rules.Update{read})
	if (err == nil) != (together != nil) {
		panic("VerifyUpdate and VerifyUpdates disagree")
	}
	return err == nil
}

// Of 21, a majority is 11, the quorum 12, and half 10.5.
func TestWhatEachKindOfHeadTakes(t *testing.T) {
	n := rulestest.New(21)
	ids := n.Roster.IDs()
	for _, tc := range []struct {
		kind, sound, unsound int
		valid                bool
	}{
		{rules.BareHead, 0, 11, true},
		{rules.BareHead, 10, 0, false},
		{rules.BareHead, 0, 0, false},
		{rules.FirmHead, 12, 0, true},
		{rules.FirmHead, 11, 0, false},
		{rules.FirmHead, 11, 1, true},
		{rules.FirmHead, 10, 10, false},
		{rules.FirmHead, 0, 21, true},
		{rules.ClosingHead, 11, 1, true},
		{rules.ClosingHead, 11, 0, false},
		{rules.HandoverHead, 0, 11, true},
		{rules.HandoverHead, 10, 0, false},
		{rules.HandoverHead + 1, 21, 0, false},
	} {
		head := n.Head(tc.kind, rulestest.Start)
		if got := verifies(n, head.With(n.HeadVotes(head, ids[:tc.sound], ids[tc.sound:][:tc.unsound]))); got != tc.valid {
			t.Errorf("%+v: valid is %v", tc, got)
		}
	}
}

// An absent member that is no witness may have what all the witnesses have lost.
func TestTheUnsoundVotesOfAllWitnessesAreNotThoseOfAllMembers(t *testing.T) {
	n := rulestest.New(1500)
	head, witnesses := n.Head(rules.FirmHead, rulestest.Start), n.Witnesses(1)
	if n.Suffice(witnesses, rules.FirmHead, n.HeadVotes(head, nil, witnesses.Jurors)) {
		t.Error("they make a firm head")
	}
}

func TestACertificateSignsWhoIsSound(t *testing.T) {
	n := rulestest.NewWith(sig.NewEd25519(), 7)
	ids, head := n.Roster.IDs(), n.Head(rules.FirmHead, rulestest.Start)
	if !verifies(n, head.With(n.HeadVotes(head, ids[:4], ids[4:5]))) {
		t.Fatal("true votes are refused")
	}
	bare := head
	bare.Jury = rules.BareHead
	beyond := n.HeadVotes(head, ids[:3], nil)
	beyond.Sound.Signers[0] |= 0x80
	for name, u := range map[string]rules.Update{
		"unsound votes as sound ones":      head.With(rules.Votes{Sound: n.HeadVotes(head, nil, ids[:4]).Unsound}),
		"a bare head's votes":              head.With(n.HeadVotes(bare, ids[:4], nil)),
		"both sorts from the same witness": bare.With(n.HeadVotes(bare, ids[:2], ids[:2])),
		"a bit for no witness":             head.With(beyond),
	} {
		if verifies(n, u) {
			t.Errorf("a head with %s is valid", name)
		}
	}
}

// Two of eight leave in epoch 4.
func TestOnlyAHandoverHeadDoesWithHalfAfterAWriteOff(t *testing.T) {
	n := rulestest.New(8)
	ids := n.Roster.IDs()
	for _, tc := range []struct {
		writesOff bool
		kind      int
		epoch     uint64
		signers   []roster.ID
		valid     bool
	}{
		{true, rules.HandoverHead, 4, ids[:4], true},
		{true, rules.HandoverHead, 4, ids[:3], false},
		{true, rules.HandoverHead, 4, ids[5:], false},
		{true, rules.HandoverHead, 3, ids[:4], true},
		{true, rules.HandoverHead, 2, ids[:4], false},
		{false, rules.HandoverHead, 40, ids[:4], false},
		{true, rules.BareHead, 40, ids[:4], false},
		{true, rules.FirmHead, 40, ids[:4], false},
		{true, rules.ClosingHead, 40, ids[:4], false},
	} {
		n.Later = []*roster.Roster{n.Next(4, func(d *roster.Draft) {
			d.WritesOff = tc.writesOff
			for _, id := range ids[6:] {
				rulestest.Must(0, d.Leave(id))
			}
		}).Roster}
		head := n.Head(tc.kind, n.Genesis.StartOf(tc.epoch))
		if got := verifies(n, head.With(n.HeadVotes(head, tc.signers, nil))); got != tc.valid {
			t.Errorf("%+v: valid is %v", tc, got)
		}
	}
}

func TestTheQuorumIsWithinReachWheneverPromiseOneIsOwed(t *testing.T) {
	for members, want := range map[int]int{3: 2, 5: 3, 7: 4, 34: 19, 1000: 572, 400_000: 528} {
		if got := rules.Quorum(min(members, rules.MaxWitnesses), members); got != want {
			t.Errorf("among %d it is %d, and docs/heads.md says %d", members, got, want)
		}
	}
	choose := func(n, k int) float64 {
		a, _ := math.Lgamma(float64(n + 1))
		b, _ := math.Lgamma(float64(k + 1))
		c, _ := math.Lgamma(float64(n - k + 1))
		return a - b - c
	}
	const w = rules.MaxWitnesses
	for _, members := range []int{1050, 1100, 2000, 10_000, 400_000} {
		able, short := members*7/12, 0.0 // less a third, a twentieth, and a twentieth of the honest
		for k := max(0, w-members+able); k < rules.Quorum(w, members); k++ {
			short += math.Exp(choose(able, k) + choose(members-able, w-k) - choose(members, w))
		}
		if short > 1e-5 {
			t.Errorf("among %d, a version's witnesses fall short with odds of %.2g", members, short)
		}
	}
}

func TestWitnessesAreTheSameThroughoutAVersion(t *testing.T) {
	n := rulestest.New(1500)
	first, later := n.Witnesses(1).Jurors, n.Witnesses(9).Jurors
	if len(first) < rules.MaxWitnesses || len(first) >= rules.MaxWitnesses+n.Layout.Paths() {
		t.Errorf("there are %d", len(first))
	}
	if slices.Equal(first, later) || !slices.Equal(slices.Sorted(slices.Values(first)), slices.Sorted(slices.Values(later))) {
		t.Error("two epochs should have the same witnesses, in another order")
	}
}
