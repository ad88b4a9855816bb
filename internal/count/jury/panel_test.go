package jury_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

func TestAJurorSignsOnlyWhatPanelsHaveCertified(t *testing.T) {
	w := counttest.New(t, 80, func(g *genesis.Genesis) { g.Panels = 2 })
	j := jury.Draw(w.View(0))
	panel, item := j.Panels[0], counttest.Item(1)
	majority := w.Members(panel.Committees...)[:panel.Majority()]
	finding := func(topic wire.Topic, signers []roster.ID) *wire.Notice {
		entry := proof.Entry{Item: item, CountedIn: epoch, Count: j.Threshold}
		n := &wire.Notice{Epoch: epoch, Topic: topic, Author: uint32(panel.EditorOf(0)), Body: entry.Pack(nil)}
		digest := gossip.Digest(n)
		n.Signatures = role.PackSignatures(w.Signatures(jury.EditionDomain, digest[:], signers...))
		return n
	}
	name := func(n *wire.Notice) []byte {
		digest := gossip.Digest(n)
		return digest[:16]
	}
	sound := finding(panel.EditionTopic(), majority)
	if j.Certifies(sound) {
		t.Error("a finding passes for an edition")
	}
	for _, tc := range []struct {
		name    string
		finding *wire.Notice
		body    []byte // nil for the finding's name
		late    time.Duration
		votes   uint64
	}{
		{name: "true", finding: sound, votes: 1},
		{name: "after the proposal", finding: sound, late: time.Second, votes: 1},
		{name: "long after it", finding: sound, late: 6 * time.Second},
		{name: "one vote short", finding: finding(panel.EditionTopic(), majority[1:])},
		{name: "the jury's votes", finding: finding(panel.EditionTopic(), w.Members(j.Committees...))},
		{name: "another panel's topic", finding: finding(j.Panels[1].EditionTopic(), majority)},
		{name: "no such panel", finding: finding(j.Panels[1].EditionTopic()+2, majority)},
		{name: "a proposal's topic", finding: finding(panel.ProposalTopic(), majority)},
		{name: "named twice", finding: sound, body: slices.Repeat(name(sound), 2)},
		{name: "beside one that nobody has", finding: sound, body: append(name(sound), make([]byte, 16)...)},
		{name: "a proof in its place", finding: sound, body: proof.Proof{Item: item, CountedIn: epoch, Reports: w.Reports(item, epoch, 1, 2, 3, 4)}.Pack(nil)},
	} {
		juror, editor := seat(w, w.Members(j.Committees[1])[0], nil), j.EditorOf(0)
		n := &wire.Notice{Epoch: epoch, Topic: j.ProposalTopic(), Author: uint32(editor), Body: tc.body}
		if tc.body == nil {
			n.Body = name(tc.finding)
		}
		digest := gossip.Digest(n)
		n.Signatures = w.Net.Sign(w.Keys[editor], jury.ProposalDomain, digest[:])
		juror.Proposals.Take(editor, n)
		counttest.Pass(juror.Kit, tc.late)
		juror.Tick()
		juror.Findings.Spread.Take(editor, tc.finding)
		if juror.Tick(); juror.Counters["proposals_signed"] != tc.votes {
			t.Errorf("%s: %v, want %d signed", tc.name, juror.Counters, tc.votes)
		}
	}
}
