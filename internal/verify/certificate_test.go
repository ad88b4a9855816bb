package verify_test

import (
	"encoding/json"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/verify"
)

// Somewhere in the future is a jury that liars hold. Peers 333 to 665 of 1,000 lie, with real signatures, and try each epoch in turn.
// Their search takes longer as juries grow, so these are small.
func TestAThirdCannotForgeACertificateWithAJuryOfTheFuture(t *testing.T) {
	w := rulestest.NewWith(sig.NewEd25519(), 1000, func(s *roster.Sizes) { s.JurySize = 80 })
	const now = 10
	lies := func(id roster.ID) bool { return id/333 == 1 }
	jury := w.Juries(now + 1)[0]
	for len(slices.DeleteFunc(slices.Clone(jury.Jurors), lies)) > len(jury.Jurors)-jury.Majority() {
		if jury = w.Juries(jury.Epoch + 1)[0]; jury.Epoch > 1e7 {
			t.Fatal("setting up: the liars hold no jury")
		}
	}
	entry := rules.Entry{Item: rulestest.Item(1), CountedIn: jury.Epoch, Count: 900}
	p, votes := w.Proposal(w.Genesis.StartOf(jury.Epoch), entry), map[int][]byte{}
	for rank, id := range jury.Jurors {
		if lies(id) {
			votes[rank] = w.Vote(id, p)
		}
	}
	signed, _ := w.Certify(jury, votes)
	file := answer.Certificate(client.Standing{}, w.Network.ID, rules.Bars{}, peer.Certificate{Entry: entry, Update: rules.Update{Proposal: p, Certificate: signed}, Jury: jury})

	verifyIn := func(epoch uint64) (string, error) {
		chain := rulestest.Must(roster.NewChain(w.Genesis, w.Network, w.Roster))
		return verify.New(w.Genesis, chain, w.Genesis.StartOf(epoch)).File(rulestest.Must(json.Marshal(file)))
	}
	if shown, err := verifyIn(now); err == nil {
		t.Errorf("nobody was delivered the item, and the verifier says: Valid: %s", shown)
	}
	if _, err := verifyIn(jury.Epoch); err != nil {
		t.Errorf("nothing but its date should be wrong with the certificate: %v", err)
	}
}

// Version 2 drops one juror, or gives it a new key. From then on its old key may be anyone's, and makes no majority.
func TestAVoteCountsOnlyWhileItsKeyIsOnTheRoster(t *testing.T) {
	first, _ := versions()
	juror, stranger := first.Juries(secondFrom)[0].Jurors[0], sig.FromSeed([32]byte{1})
	for name, change := range map[string]func(*roster.Draft) error{
		"it left":          func(d *roster.Draft) error { return d.Leave(juror) },
		"it has a new key": func(d *roster.Draft) error { return d.Rekey(juror, stranger.Public(), sig.VoteKey{1}) },
	} {
		second := first.Next(secondFrom, func(d *roster.Draft) { rulestest.Must(0, change(d)) })
		v := verify.New(first.Genesis, rulestest.Must(roster.NewChain(first.Genesis, first.Network, first.Roster, second.Roster)), first.Genesis.StartOf(secondFrom))
		for votes, valid := range map[int]bool{8: false, 9: true} {
			if _, err := v.File(rulestest.Must(json.Marshal(certificate(first, secondFrom, votes)))); (err == nil) != valid {
				t.Errorf("%s, and is one of %d voters of 15: %v", name, votes, err)
			}
		}
	}
}

// Version 2 drops one of the eight voters, and reaches the members late. Only a head of the certificate's own time shows that.
func TestALateVersionThatDropsAVoterVoidsNoCertificate(t *testing.T) {
	const signedIn = secondFrom + 1
	first, _ := versions()
	second := first.Next(secondFrom, beginByHandover(first), func(d *roster.Draft) { rulestest.Must(0, d.Leave(first.Juries(signedIn)[0].Jurors[0])) })
	for name, tc := range map[string]struct {
		head  *client.HeadCertificate
		valid bool
	}{
		"a head of its epoch":    {new(head(first, signedIn, 23, 0)), true},
		"a later one":            {new(head(first, signedIn+2, 23, 0)), true},
		"one of the last epoch":  {new(head(first, signedIn-1, 23, 0)), false},
		"one with too few votes": {new(head(first, signedIn, 19, 0)), false},
		"none":                   {nil, false},
	} {
		file := certificate(first, signedIn, 8)
		file.InForce = tc.head
		if _, err := verifyUnder(file, first, second); (err == nil) != tc.valid {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

// verifyAfterLateRekeys has three of five sign a certificate, with no head, while a version that gives the first few voters new keys is overdue.
func verifyAfterLateRekeys(rekeyed int) error {
	w := rulestest.NewWith(sig.NewEd25519(), 5)
	file := certificate(w, secondFrom, 3)
	second := w.Next(secondFrom, beginByHandover(w), func(d *roster.Draft) {
		for i, id := range file.Voters[:rekeyed] {
			key := sig.FromSeed([32]byte{1, byte(i)})
			rulestest.Must(0, d.Rekey(roster.ID(id), key.Public(), w.Network.VoteKey(key)))
		}
	})
	_, err := verifyUnder(file, w, second)
	return err
}

func TestTwoVotersOfFiveMembersWhoKeepTheirKeysIncludeAnHonestOne(t *testing.T) {
	if err := verifyAfterLateRekeys(1); err != nil {
		t.Error(err)
	}
	if verifyAfterLateRekeys(2) == nil {
		t.Error("one liar and two keys that have left the roster make a certificate")
	}
}

// One liar with the three old keys could have signed the very same.
func TestALateVersionThatReplacesMostKeysVoidsNoHead(t *testing.T) {
	if knownbug.Open(t, "O405", `had replaced its witnesses`) {
		return
	}
	w := rulestest.NewWith(sig.NewEd25519(), 5)
	second := w.Next(secondFrom, func(d *roster.Draft) {
		for id := range roster.ID(3) {
			key := sig.FromSeed([32]byte{1, byte(id)})
			rulestest.Must(0, d.Rekey(id, key.Public(), w.Network.VoteKey(key)))
		}
	})
	v := verify.New(w.Genesis, rulestest.Must(roster.NewChain(w.Genesis, w.Network, w.Roster, second.Roster)), w.Genesis.StartOf(1000))
	if _, err := v.File(rulestest.Must(json.Marshal(head(w, secondFrom, 4, 0)))); err != nil {
		t.Error(err)
	}
}
