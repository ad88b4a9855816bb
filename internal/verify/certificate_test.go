package verify_test

import (
	"encoding/json"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/peer"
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
