// Package jury checks proofs on behalf of every peer, and certifies editions.
//
// The beacon draws several committees as the epoch's jury, enough that liars are
// not a majority of it. The members of the first, the desk, are editors in turn,
// a slot each. An editor proposes proofs; a juror that finds them all true signs
// the edition that they make; a majority certifies it. Jurors need not agree on
// anything else, since the list is the union of editions: a lying editor can
// only waste its own slot.
//
// Where proofs are too long for one jury, items are shared among panels, which are
// drawn as it is and work as it does. A panel's edition, a finding, goes only to
// the jury, which checks that certificate in place of the proofs.
package jury

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/wire"
)

// The domains of signatures on a notice's digest.
const (
	ProposalDomain sig.Domain = "proposal"
	EditionDomain  sig.Domain = "edition"
)

// SlotLength is how long each editor's turn is.
const SlotLength = 250 * time.Millisecond

// Jury is one epoch's, or one of its panels.
type Jury struct {
	*role.View
	// Committees starts with the desk.
	Committees []int
	Size       int
	// Panel is a panel's number, from 1; 0 for the jury.
	Panel int
	// Panels are the jury's, if it has any.
	Panels []*Jury

	above *Jury // a panel's jury
}

// Draw returns the epoch's jury.
func Draw(v *role.View) *Jury {
	j := draw(v, 0)
	for i := range v.Genesis.Panels {
		panel := draw(v, i+1)
		panel.above, j.Panels = j, append(j.Panels, panel)
	}
	return j
}

// draw picks committees, each adjacent to one picked before, so that jurors can
// gossip among themselves. The desk's own neighbours come first.
func draw(v *role.View, panel int) *Jury {
	l, first := v.Layout, uint64(panel)<<32
	desk := int(v.Draw('j', first, "") % uint64(l.Committees()))
	j := &Jury{View: v, Committees: []int{desk}, Size: l.Size(desk), Panel: panel}
	for from := 0; j.Size < v.Genesis.JurySize && from < len(j.Committees); {
		next := slices.DeleteFunc(l.Adjacent(j.Committees[from]), func(c int) bool { return slices.Contains(j.Committees, c) })
		if len(next) == 0 {
			from++
			continue
		}
		c := next[v.Draw('j', first+uint64(len(j.Committees)), "")%uint64(len(next))]
		j.Committees, j.Size = append(j.Committees, c), j.Size+l.Size(c)
	}
	return j
}

// Desk returns the committee whose members are the editors.
func (j *Jury) Desk() int { return j.Committees[0] }

// Majority returns how many jurors certify an edition.
func (j *Jury) Majority() int { return j.Size/2 + 1 }

// Has says whether a peer is a juror.
func (j *Jury) Has(id roster.ID) bool {
	place, ok := j.Layout.Place(id)
	return ok && slices.Contains(j.Committees, place.Committee)
}

// Slot returns the slot that a time is in, which may be outside the epoch.
func (j *Jury) Slot(t time.Time) int {
	since := t.Sub(j.Start())
	if since < 0 {
		since -= SlotLength - 1
	}
	return int(since / SlotLength)
}

// Slots returns how many the epoch has.
func (j *Jury) Slots() int { return j.Slot(j.Start().Add(j.Genesis.Epoch-1)) + 1 }

// SlotStart returns when a slot begins.
func (j *Jury) SlotStart(slot uint32) time.Time {
	return j.Start().Add(time.Duration(slot) * SlotLength)
}

// Leads is true of every other slot, and of each editor's in every other round. Growth is sent for
// these, so that an editor that has some need not let its slot go by; and a slow jury uses no others.
func (j *Jury) Leads(slot int) bool {
	editors := j.Layout.Size(j.Desk())
	return (slot%editors+slot/editors)%2 == 0
}

// Lately says whether a slot is so recent that its ballot could still be open.
func (j *Jury) Lately(slot uint32) bool { return j.Now.Wall.Sub(j.SlotStart(slot)) < ballotTimeout }

// EditorOf returns whose slot it is.
func (j *Jury) EditorOf(slot uint32) roster.ID {
	return j.Layout.At(j.Desk(), int(slot)%j.Layout.Size(j.Desk()))
}

// inTurn says whether a notice is from the editor of a slot of this epoch.
func (j *Jury) inTurn(n *wire.Notice) bool {
	return n.Epoch == j.Epoch && int64(n.Slot) < int64(j.Slots()) && roster.ID(n.Author) == j.EditorOf(n.Slot)
}

// Certifies says whether a majority of the jury has signed an edition.
func (j *Jury) Certifies(edition *wire.Notice) bool {
	signatures, err := role.UnpackSignatures(edition.Signatures)
	if err != nil || len(signatures) < j.Majority() || edition.Topic != j.EditionTopic() || !j.inTurn(edition) {
		return false
	}
	if slices.ContainsFunc(signatures, func(s role.Signature) bool { return !j.Has(s.Signer) }) {
		return false
	}
	digest := gossip.Digest(edition)
	return j.Network.VerifyAll(j.Claims(EditionDomain, digest[:], signatures))
}

// Hears says whether this jury takes proofs counted in an epoch.
func (j *Jury) Hears(countedIn uint64) bool {
	return countedIn <= j.Epoch && j.Epoch <= countedIn+uint64(j.Genesis.Hold)
}

// Submit sends packed proofs to the desk, on some lanes.
func (j *Jury) Submit(proofs []byte, urgent bool, lanes ...int) {
	if len(proofs) > 0 {
		j.Router.SendDirect(post.ToLane(j.Desk()), j.message(proofs, urgent), post.Now, lanes...)
	}
}

func (j *Jury) message(proofs []byte, urgent bool) wire.Kind {
	return &wire.Message_Proofs{Proofs: &wire.Proofs{Epoch: j.Epoch, Panel: uint32(j.Panel), Urgent: urgent, Proofs: proofs}}
}
