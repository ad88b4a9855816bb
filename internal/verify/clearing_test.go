package verify_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/verify"
)

// Two of five clear a key. From epoch 10 there are six, and it takes three.
func TestClearings(t *testing.T) {
	w, joiner, key := rulestest.NewWith(sig.NewEd25519(), 5), sig.FromSeed([32]byte{1}), make([]byte, 20)
	grown := w.Next(10, func(d *roster.Draft) { d.Join(joiner.Public(), w.Network.VoteKey(joiner), "joiner.invalid:7400") })
	chain := rulestest.Must(roster.NewChain(w.Genesis, w.Network, w.Roster, grown.Roster))
	type file = client.ClearingCertificate
	for name, tc := range map[string]struct {
		asked, checked uint64
		tamper         func(*file)
		want           string
	}{
		"untouched":              {5, 6, func(*file) {}, "valid: 0000"},
		"expired":                {5, 100_000, func(*file) {}, "That has expired"},
		"another asker":          {5, 6, func(c *file) { c.Askers[0].Member = new(uint32(4)) }, "not those of its pleas"},
		"an asker's reason":      {5, 6, func(c *file) { c.Askers[1].Reason = "paid" }, "not those of its pleas"},
		"the reason":             {5, 6, func(c *file) { c.Reason = "paid" }, "not those of its askers"},
		"the number":             {5, 6, func(c *file) { c.Authorities++ }, "not those of its askers"},
		"an asker with no plea":  {5, 6, func(c *file) { c.Askers, c.Members = append(c.Askers, c.Askers[0]), 3 }, "NOT checked"},
		"asked after the growth": {12, 100_000, func(*file) {}, "after roster 1 had ended"},
		"ended by the growth":    {5, 12, func(*file) {}, "too few under roster 2"},
	} {
		now := w.Genesis.StartOf(tc.asked)
		book := clearing.NewBook(clearing.NewVoices(w.Genesis, chain, w.Roster), now)
		for id := range roster.ID(2) {
			author := clearing.Author{Network: w.Network, Signer: clearing.Signer{Member: id}, Key: w.Key(id), Roster: 1}
			change := rulestest.Must(clearing.NewChange([][]byte{key}, "wanted", now, time.Duration(1+id)*24*time.Hour, false))
			rulestest.Must(0, book.Put(rulestest.Must(author.Revise(nil, now, change))))
		}
		c := answer.ClearingCertificate(client.Standing{}, w.Network.ID, book.Account(string(key)))
		tc.tamper(&c)
		got, err := verify.New(w.Genesis, chain, w.Genesis.StartOf(tc.checked)).File(rulestest.Must(json.Marshal(c)))
		if got = "valid: " + got; err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, tc.want) {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}
