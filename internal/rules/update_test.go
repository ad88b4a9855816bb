package rules_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

func proposal(n *rulestest.Network) rules.Proposal {
	return n.Proposal(n.Genesis.StartOf(5), rules.Entry{Item: item, Count: 40, CountedIn: 4})
}

func TestAnUpdateTakesAMajority(t *testing.T) {
	for _, n := range []*rulestest.Network{rulestest.NewWith(sig.NewEd25519(), 6), rulestest.New(7), sampled} {
		jury := n.Juries(5)[0]
		half := len(jury.Jurors) / 2
		for voters, want := range map[int]bool{0: false, half: false, half + 1: true, len(jury.Jurors): true} {
			if _, err := n.VerifyUpdate(jury, n.UpdateBy(proposal(n), voters)); (err == nil) != want {
				t.Errorf("%d votes of %d: %v", voters, len(jury.Jurors), err)
			}
		}
	}
}

func TestFalseUpdates(t *testing.T) {
	n, jury := sampled, sampled.Juries(5)[0]
	for name, spoil := range map[string]func(*rules.Update){
		"another version":   func(u *rules.Update) { u.Version++ },
		"another epoch":     func(u *rules.Update) { u.Epoch++ },
		"another jury":      func(u *rules.Update) { u.Jury++ },
		"another time":      func(u *rules.Update) { u.Time = u.Time.Add(time.Millisecond) },
		"a pulse added":     func(u *rules.Update) { u.Pulse = true },
		"another item":      func(u *rules.Update) { u.Entries[0].Item = rulestest.Item(2) },
		"another count":     func(u *rules.Update) { u.Entries[0].Count++ },
		"a later count":     func(u *rules.Update) { u.Entries[0].CountedIn++ },
		"an entry left out": func(u *rules.Update) { u.Entries = nil },
		"a false signature": func(u *rules.Update) { u.Signature[0] ^= 1 },
		"too many signers":  func(u *rules.Update) { u.Signers = append(u.Signers, 0) },
		"a signer that did not vote": func(u *rules.Update) {
			u.Signature = n.UpdateBy(u.Proposal, jury.Majority()-1).Signature
		},
		"the votes of another jury": func(u *rules.Update) {
			votes := map[int][]byte{}
			for rank, id := range n.Juries(5)[1].Jurors[:jury.Majority()] {
				votes[rank] = n.Vote(id, u.Proposal)
			}
			u.Certificate, _ = n.Certify(jury, votes)
		},
	} {
		u := n.UpdateBy(proposal(n), jury.Majority())
		spoil(&u)
		if _, err := n.VerifyUpdate(jury, u); err == nil {
			t.Errorf("an update with %s is taken", name)
		}
	}
}

func TestSpareBitsAreNoVotes(t *testing.T) {
	n := rulestest.New(7)
	jury := n.Juries(5)[0]
	u := n.UpdateBy(proposal(n), jury.Majority()-1)
	u.Signers[0] |= 1 << 7
	if _, err := n.VerifyUpdate(jury, u); err == nil {
		t.Error("an eighth juror of seven made a majority")
	}
}

func TestTheFormOfAProposal(t *testing.T) {
	one := rules.Entry{Item: item, Count: 4, CountedIn: 5}
	late := func(by uint64) []rules.Entry {
		return []rules.Entry{{Item: item, Count: 4, CountedIn: 5 + by, LateBy: by}}
	}
	for _, tc := range []struct {
		epoch   uint64
		entries []rules.Entry
		valid   bool
	}{
		{5, nil, true},
		{5, slices.Repeat([]rules.Entry{one}, rules.MaxEntries), true},
		{5, slices.Repeat([]rules.Entry{one}, rules.MaxEntries+1), false},
		{4, []rules.Entry{one}, false},
		{5 + rules.Window, []rules.Entry{one}, true},
		{6 + rules.Window, late(1 + rules.Window), true},
		{5 + rules.MaxLate, late(rules.MaxLate), true},
		{6 + rules.MaxLate, []rules.Entry{one}, false},
		{5, []rules.Entry{{Item: item, Count: 0, CountedIn: 5}}, false},
		{1, []rules.Entry{{Item: item, Count: 4, CountedIn: 0}}, false},
	} {
		p := small.Proposal(small.Genesis.StartOf(tc.epoch), tc.entries...)
		if got, err := rules.ReadProposal(p.Period, p.Pack()); (err == nil) != tc.valid || tc.valid && !reflect.DeepEqual(got, p) {
			t.Errorf("in epoch %d, %d entries: %v", tc.epoch, len(tc.entries), err)
		}
	}
}

// Versions 2 and 3 are due in epochs 5 and 9.
func TestJuriesSitUntilTheyHaveFinishedTheirVersionsWork(t *testing.T) {
	second := small.Next(5)
	chain := rulestest.Must(roster.NewChain(small.Genesis, small.Network, small.Roster, second.Roster, second.Next(9).Roster))
	for _, tc := range []struct {
		version, epoch, lastHeadIn uint64
		want                       bool
	}{{2, 4, 8, false}, {2, 5, 0, true}, {2, 11, 8, true}, {2, 12, 8, false}, {2, 42, 40, true}, {2, 43, 40, false}, {3, 99, 0, true}, {4, 99, 99, false}} {
		if rules.MayCertify(chain, wire.Period{Version: tc.version, Epoch: tc.epoch}, tc.lastHeadIn) != tc.want {
			t.Errorf("the wrong answer for %+v", tc)
		}
	}
}

// FuzzReadUpdate reads proposals too, as an update ends with one.
func FuzzReadUpdate(f *testing.F) {
	jury := small.Juries(5)[0]
	f.Add(uint64(5), small.Update(proposal(small)).Update().Message().Body)
	head := small.Head(rules.FirmHead, small.Genesis.StartOf(5), rules.Name{Period: small.Period(4), Digest: [32]byte{1}})
	ids, witnesses := small.Roster.IDs(), small.Witnesses(5)
	f.Add(uint64(5), head.With(small.HeadVotes(head, ids[1:], ids[:1])).Message().Body)
	f.Add(uint64(0), []byte{0})
	f.Fuzz(func(t *testing.T, epoch uint64, body []byte) {
		u, err := rules.ReadUpdate(wire.Message{Kind: wire.Update, Period: small.Period(epoch), Body: body})
		if err != nil {
			return
		}
		if !bytes.Equal(u.Message().Body, body) {
			t.Errorf("%x is written again as %x", body, u.Message().Body)
		}
		_, _ = small.VerifyUpdate(jury, u)
		_, _ = small.VerifyUpdate(witnesses, u)
	})
}
