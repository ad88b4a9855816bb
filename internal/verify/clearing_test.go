package verify_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/verify"
)

type clearingFile = client.ClearingCertificate

func untouched(*clearingFile) {}

// Two of five ask to clear a key for a day or more. From some epoch there are six, and it takes three.
func verifyClearing(asked, growth, checked uint64, tamper func(*clearingFile)) string {
	w, joiner, key := rulestest.NewWith(sig.NewEd25519(), 5), sig.FromSeed([32]byte{1}), make([]byte, 20)
	grown := w.Next(growth, func(d *roster.Draft) { d.Join(joiner.Public(), w.Network.VoteKey(joiner), "joiner.invalid:7400") })
	chain := rulestest.Must(roster.NewChain(w.Genesis, w.Network, w.Roster, grown.Roster))
	now := w.Genesis.StartOf(asked)
	book := clearing.NewBook(clearing.NewVoices(w.Genesis, chain, w.Roster), now)
	for id := range roster.ID(2) {
		ask(w, book, id, key, now, time.Duration(1+id)*24*time.Hour)
	}
	c := answer.ClearingCertificate(client.Standing{}, w.Network.ID, book.Account(string(key)))
	tamper(&c)
	got, err := verify.New(w.Genesis, chain, w.Genesis.StartOf(checked)).File(rulestest.Must(json.Marshal(c)))
	if err != nil {
		return err.Error()
	}
	return "valid: " + got
}

func TestClearings(t *testing.T) {
	type file = clearingFile
	for name, tc := range map[string]struct {
		asked, checked uint64
		tamper         func(*file)
		want           string
	}{
		"untouched":                                {5, 6, untouched, "valid: 0000"},
		"dated before the growth, and expired":     {5, 100_000, untouched, "too few under roster 2"},
		"another asker":                            {5, 6, func(c *file) { c.Askers[0].Member = new(uint32(4)) }, "not those of its pleas"},
		"an asker's reason":                        {5, 6, func(c *file) { c.Askers[1].Reason = "paid" }, "not those of its pleas"},
		"the reason":                               {5, 6, func(c *file) { c.Reason = "paid" }, "not those of its askers"},
		"the number":                               {5, 6, func(c *file) { c.Authorities++ }, "not those of its askers"},
		"an asker with no plea":                    {5, 6, func(c *file) { c.Askers, c.Members = append(c.Askers, c.Askers[0]), 3 }, "NOT checked"},
		"asked after the growth":                   {12, 100_000, untouched, "after roster 1 had ended"},
		"stored with too few pleas for the growth": {5, 12, func(c *file) { c.Askers, c.Members = append(c.Askers, c.Askers[0]), 3 }, "was cleared under roster 1"},
		"ended by the growth":                      {5, 12, untouched, "too few under roster 2"},
	} {
		if got := verifyClearing(tc.asked, 10, tc.checked, tc.tamper); !strings.Contains(got, tc.want) {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}

func TestAClearingThatRanItsTimeStaysValid(t *testing.T) {
	if got := verifyClearing(5, 50_000, 100_000, untouched); !strings.Contains(got, "That has expired") {
		t.Error(got)
	}
}

// Once they are only a third, the two sign the very file of the test above.
func TestAThirdCannotMakeUpAClearingFromWhenTheyWereMore(t *testing.T) {
	if knownbug.Open(t, "F3", `valid: `) {
		return
	}
	if got := verifyClearing(5, 50_000, 100_000, untouched); strings.HasPrefix(got, "valid") {
		t.Error(got)
	}
}

// Version 2, which has the same five members, has yet to reach the two who ask.
func TestALateVersionVoidsNoClearing(t *testing.T) {
	w, key := rulestest.NewWith(sig.NewEd25519(), 5), make([]byte, 20)
	chain, now := rulestest.Must(roster.NewChain(w.Genesis, w.Network, w.Roster, w.Next(10).Roster)), w.Genesis.StartOf(30)
	book := clearing.NewBook(clearing.NewVoices(w.Genesis, chain, w.Roster), now)
	for id := range roster.ID(2) {
		ask(w, book, id, key, now, time.Hour)
	}
	file := answer.ClearingCertificate(client.Standing{}, w.Network.ID, book.Account(string(key)))
	if _, err := verify.New(w.Genesis, chain, now).File(rulestest.Must(json.Marshal(file))); err != nil {
		t.Error(err)
	}
}

// One request is made after the other has expired. Anybody can put their pleas in one file.
func TestRequestsThatNeverMetClearNothing(t *testing.T) {
	w, key := rulestest.NewWith(sig.NewEd25519(), 5), make([]byte, 20)
	chain := rulestest.Must(roster.NewChain(w.Genesis, w.Network, w.Roster))
	book := clearing.NewBook(clearing.NewVoices(w.Genesis, chain, w.Roster), w.Genesis.Start)
	for id := range roster.ID(2) {
		ask(w, book, id, key, w.Genesis.Start.Add(time.Duration(id)*time.Hour), time.Hour)
	}
	file := answer.ClearingCertificate(client.Standing{}, w.Network.ID, book.Account(string(key)))
	if shown, err := verify.New(w.Genesis, chain, w.Genesis.StartOf(1000)).File(rulestest.Must(json.Marshal(file))); err == nil {
		t.Error(shown)
	}
}

func ask(w *rulestest.Network, book *clearing.Book, id roster.ID, key []byte, now time.Time, life time.Duration) {
	author := clearing.Author{Network: w.Network, Signer: clearing.Signer{Member: id}, Key: w.Key(id), Roster: 1}
	change := rulestest.Must(clearing.NewChange([][]byte{key}, "wanted", now, life, false))
	rulestest.Must(0, book.Put(rulestest.Must(author.Revise(nil, now, change))))
}

// Two of six ask, and it takes three. One leaves after their requests have expired.
func TestALaterAndSmallerRosterClearsNothingThatHadExpired(t *testing.T) {
	w, key := rulestest.NewWith(sig.NewEd25519(), 6), make([]byte, 20)
	shrunk := w.Next(500, func(d *roster.Draft) { _ = d.Leave(5) })
	chain := rulestest.Must(roster.NewChain(w.Genesis, w.Network, w.Roster, shrunk.Roster))
	book := clearing.NewBook(clearing.NewVoices(w.Genesis, chain, shrunk.Roster), w.Genesis.Start)
	for id := range roster.ID(2) {
		ask(w, book, id, key, w.Genesis.Start, time.Hour)
	}
	file := answer.ClearingCertificate(client.Standing{}, w.Network.ID, book.Account(string(key)))
	if shown, err := verify.New(w.Genesis, chain, w.Genesis.StartOf(1000)).File(rulestest.Must(json.Marshal(file))); err == nil {
		t.Error(shown)
	}
}
