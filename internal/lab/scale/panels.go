package scale

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// echoSpread is within how long of the played panel's finding each other panel makes one.
const echoSpread = 4 * time.Second

// panel returns who checks the slice's proofs: the first panel, or the jury if there are none.
func (w *world) panel(epoch uint64) *jury.Jury {
	if j := w.juries[epoch]; len(j.Panels) > 0 {
		return j.Panels[0]
	}
	return w.juries[epoch]
}

// echo has every panel that is not played make a finding as long as this one, so that the jury has its whole load.
func (w *world) echo(finding *wire.Notice) {
	entries, _ := proof.UnpackEntries(finding.Body) // A node has made them.
	for panel := 1; panel < w.genesis.Panels; panel++ {
		w.cue(w.clock.Now()+upTo(w.random, echoSpread), func() { w.refer(w.juries[w.epochAt(w.clock.Now())], panel, entries) })
	}
}

// refer sends the jury calls for items that nobody holds. They cost it what listings would.
func (w *world) refer(j *jury.Jury, index int, like []proof.Entry) {
	panel := j.Panels[index]
	slot := uint32(min(panel.Slot(dawn.Add(w.clock.Now())), panel.Slots()-1))
	for slot > 0 && !w.serves(panel.EditorOf(slot)) {
		slot--
	}
	editor := panel.EditorOf(slot)
	n := &wire.Notice{Epoch: j.Epoch, Topic: panel.EditionTopic(), Slot: slot, Author: uint32(editor)}
	for _, e := range like {
		n.Body = proof.Entry{Item: makeUp(w.random), CountedIn: j.Epoch, Cutoff: e.Cutoff}.Pack(n.Body)
	}
	n.Signatures = w.certify(panel, n)
	for seat, id := range w.layout.Members(panel.Desk()) {
		if w.serves(id) {
			r := w.shards[shardOf(id)].reporter(id)
			r.advance()
			r.router.Send(post.ToLane(j.Desk()), &wire.Message_Notice{Notice: n}, post.Now, seat)
		}
	}
}

func (w *world) certify(panel *jury.Jury, n *wire.Notice) []byte {
	var jurors []roster.ID
	for _, c := range panel.Committees {
		jurors = slices.Concat(jurors, w.layout.Members(c))
	}
	digest, signatures := gossip.Digest(n), make([]role.Signature, panel.Majority())
	for i := range signatures {
		signatures[i] = role.Signature{Signer: jurors[i], Bytes: w.network.Sign(w.founded.Keys[jurors[i]], jury.EditionDomain, digest[:])}
	}
	return role.PackSignatures(signatures)
}
