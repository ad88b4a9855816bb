package verify_test

import (
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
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
		{"replaced", func(c *file) { *c = head(w, secondFrom, 23, 0) }, "roster 2 had replaced"},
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
	if knownbug.Open(t, "J63", `roster 2 had replaced`) {
		return
	}
	w, _ := versions()
	expect(t, "a true head", head(w, secondFrom+3, 23, 0), "signed that")
}
