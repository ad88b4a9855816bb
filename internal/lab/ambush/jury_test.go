package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// A false proposal costs its editor one signature, and every juror up to 14,000 checks.
func TestAnEditorGetsOneFalseProposalChecked(t *testing.T) {
	n := start(t)
	j := jury.Draw(n.view(0))
	liar := j.EditorOf(0)
	juror := n.mates(liar)[0]
	forged := proof.Proof{Item: n.item(evidence.Stamp, 0), CountedIn: epoch}
	for holder := range roster.ID(j.Threshold) {
		forged.Reports = append(forged.Reports, n.forgery(forged.Item, holder))
	}
	for end := n.elapsed + 10*time.Second; n.elapsed < end; n.tick() {
		if slot := uint32(j.Slot(n.wall()) + 2); j.EditorOf(slot) == liar {
			p := &wire.Notice{Epoch: epoch, Topic: wire.Topic_TOPIC_PROPOSALS, Slot: slot, Author: uint32(liar), Body: forged.Pack(nil)}
			digest := gossip.Digest(p)
			p.Signatures = n.view(liar).Sign(jury.ProposalDomain, digest[:])
			n.say(liar, juror, &wire.Message_Notice{Notice: p})
		}
	}
	if refused := n.view(juror).Counters["proposals_refused"]; refused != 1 {
		t.Errorf("the juror checked %d false proposals", refused)
	}
}
