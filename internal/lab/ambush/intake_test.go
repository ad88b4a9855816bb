package ambush

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Each tick a liar gives each honest editor one proof whose holders are not on the roster. It costs no signature check.
func TestJunkDoesNotKeepEditorsFromVoting(t *testing.T) {
	n := start(t)
	j := jury.Draw(n.view(0))
	desk := j.Layout.Members(j.Desk())
	var liars, honest []roster.ID
	for c := range 3 {
		m := j.Layout.Members(c)
		k := 4
		if c == j.Desk() {
			k = 3
		}
		liars, honest = append(liars, m[:k]...), append(honest, m[k:]...)
	}
	n.tap = func(from, _ roster.ID, k wire.Kind, _ int) bool { // Liars do not vote.
		p, ok := k.(*wire.Message_Parcel)
		if !ok || !slices.Contains(liars, roster.ID(p.Parcel.Origin)) {
			return true
		}
		m, _ := wire.Decode(p.Parcel.Message)
		_, vote := m.(*wire.Message_Vote)
		return !vote
	}
	p := proof.Proof{Item: n.item(evidence.Stamp, 0), CountedIn: epoch}
	r := n.report(p.Item, 0)
	for i := range roster.ID(1024) {
		r.Holder = 1000 + i
		p.Reports = append(p.Reports, r)
	}
	message := &wire.Message_Proofs{Proofs: &wire.Proofs{Epoch: epoch, Urgent: true, Proofs: p.Pack(nil)}}
	item, began := n.item(evidence.Stamp, 0), n.elapsed
	for _, h := range honest[:5] {
		n.deliver(item, h)
	}
	for i := 0; n.count(item) == 0 && i < 200; i++ {
		for _, e := range desk[3:] {
			n.view(e).Crowding = 20 * time.Millisecond
			if i < len(liars) {
				m := n.parcel(liars[i], n.view(e).Router.Home.Seat, e, message)
				n.say(liars[i], e, m)
			} else if i < len(liars)+3 {
				n.say(desk[i-len(liars)], e, message)
			}
		}
		n.tick()
	}
	if took := n.elapsed - began; took > 1200*time.Millisecond { // It takes 0.7 s with no junk, and took 1.6 s when junk spent the juror's share.
		t.Errorf("the item was listed after %v", took)
	}
}

func TestQueuedProofsDoNotPinTheirFrames(t *testing.T) {
	n := start(t)
	j := jury.Draw(n.view(0))
	editor := j.EditorOf(0)
	liar := n.mates(editor)[0]
	n.view(editor).Crowding = 20 * time.Millisecond
	p := proof.Proof{Item: n.item(evidence.Stamp, 0), CountedIn: epoch}
	r := n.report(p.Item, 0)
	for i := range roster.ID(1024) {
		r.Holder = 1000 + i
		p.Reports = append(p.Reports, r)
	}
	n.say(n.mates(editor)[1], editor, &wire.Message_Proofs{Proofs: &wire.Proofs{Epoch: epoch, Urgent: true, Proofs: p.Pack(nil)}})
	frame := wire.Append(nil, wire.Encode(&wire.Message_Proofs{Proofs: &wire.Proofs{Epoch: epoch, Urgent: true, Proofs: []byte{1}}}))
	frame = wire.Append(frame, wire.Encode(&wire.Message_Seal{Seal: &wire.Seal{Root: make([]byte, 1<<20)}}))
	kept := weak.Make(&frame[0])
	if err := n.nodes[editor].Receive(n.now(editor), liar, frame); err != nil {
		t.Fatal(err)
	}
	if runtime.GC(); kept.Value() != nil {
		t.Error("one byte of queued proofs holds a frame of a megabyte")
	}
	runtime.KeepAlive(n)
}
