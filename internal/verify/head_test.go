package verify_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/verify"
)

// head is a firm one, of 40 witnesses whose quorum is 23.
func head(w *rulestest.Network, epoch uint64, sound, unsound int) client.HeadCertificate {
	p, ids := w.Head(rules.FirmHead, w.Genesis.StartOf(epoch)), w.Roster.IDs()
	return answer.HeadCertificate(client.Standing{}, w.Network.ID, p.With(w.HeadVotes(p, ids[:sound], ids[sound:][:unsound])))
}

func TestHeads(t *testing.T) {
	w, second := versions()
	type file = client.HeadCertificate
	for _, tc := range []struct {
		name   string
		tamper func(*file)
		want   string
	}{
		{"untouched", func(*file) {}, "a firm head of 2027-01-01T00:04:00Z, in epoch 5; 23 of the 40 witnesses, 20 of them sound, signed that"},
		{"all sound", func(c *file) { *c = head(second, secondFrom, 23, 0) }, "23 of them sound, signed that"},
		{"a vote short", func(c *file) { *c = head(w, epoch, 22, 0) }, "too few for a firm head"},
		{"a sound vote short", func(c *file) { *c = head(w, epoch, 19, 20) }, "too few for a firm head"},
		{"future", func(c *file) { *c = head(second, 1001, 23, 0) }, "has not begun"},
		{"sorts", func(c *file) { c.Sound.Signature, c.Unsound.Signature = c.Unsound.Signature, c.Sound.Signature }, "signature is false"},
		{"no votes", func(c *file) { c.Sound, c.Unsound = client.Votes{}, client.Votes{} }, "not those of its witnesses"},
		{"digest", func(c *file) { c.Head.Digest[0]++ }, "not the one that was signed"},
		{"time", func(c *file) { c.Head.TimeMS++ }, "not the one that was signed"},
		{"votes", func(c *file) { c.Head.Votes++ }, "not the one that was signed"},
		{"kind", func(c *file) { c.Proposal[0] = rules.BareHead }, "signature is false"},
		{"a pulse", func(c *file) { c.Proposal = w.Proposal(rulestest.Start).Pack() }, "not that of a head"},
		{"network", func(c *file) { c.Network = nil }, "it is from network"},
	} {
		c := head(w, epoch, 20, 3)
		tc.tamper(&c)
		expect(t, tc.name, c, tc.want)
	}
}

// Version 2 has yet to reach the members, so 23 of the 40 sign as witnesses of version 1.
func TestALateVersionVoidsNoHead(t *testing.T) {
	w, _ := versions()
	expect(t, "a true head", head(w, secondFrom+3, 23, 0), "signed that")
	expect(t, "a much later one", head(w, secondFrom+20, 20, 3), "signed that")
}

// Only 10 of the 23 signers stay, among 30 members. So many may all lie.
func TestWitnessesThatWereReplacedSignNoHead(t *testing.T) {
	w, _ := versions()
	next := w.Next(secondFrom, func(d *roster.Draft) {
		for id := range roster.ID(13) {
			rulestest.Must(0, d.Leave(id))
		}
		for i := range byte(3) {
			joiner := sig.FromSeed([32]byte{1, i})
			d.Join(joiner.Public(), w.Network.VoteKey(joiner), fmt.Sprintf("joiner%d.invalid:7400", i))
		}
	})
	v := verify.New(w.Genesis, rulestest.Must(roster.NewChain(w.Genesis, w.Network, w.Roster, next.Roster)), w.Genesis.StartOf(1000))
	for epoch, want := range map[uint64]string{secondFrom: "roster 2 had replaced", secondFrom + 20: "cannot sign for epoch"} {
		if got, err := v.File(rulestest.Must(json.Marshal(head(w, epoch, 23, 0)))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("in epoch %d: got %q and %v, want %q", epoch, got, err, want)
		}
	}
}
