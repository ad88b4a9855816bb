package peer

import (
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/witness"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// This file joins a term's witness to the rest of the peer.

func (p *Peer) takeHeadBallot(t *term, in incoming) (work params.Work, honest bool) {
	switch {
	case t.witness == nil || len(in.Body) > witness.MaxBytes: // Paths between witnesses pass no other peer.
		return 0, false
	case in.Routed && in.To != p.self:
		return p.send(t, in.Message), true
	case in.Kind == wire.Head:
		return t.witness.TakeHead(p.now, in.from.Link, in.Message)
	}
	return 0, t.witness.TakeVotes(in.from.Link, in.Message)
}

// announceClosing tells the next version's neighbours of a closing head at once. They can make no firm head without it.
func (p *Peer) announceClosing(verified rules.VerifiedUpdate) {
	u := verified.Update()
	if next := p.term(u.Version + 1); u.Jury == rules.ClosingHead && next != nil && next.seated() {
		p.send(next, announcementOf(verified).ForEach(next.seat.Router.Neighbours)...)
	}
}

// soundNote is the kind of the record by which Config.TrustDisk knows whether the last run was sound. If so it has a body.
const soundNote = wire.HeadVotes

// soundness is the last soundNote.
type soundness struct {
	epoch uint64
	sound bool
}

// resumesSound is for a start. After a version's notice, the peer may have been dropped.
func (p *Peer) resumesSound() bool {
	last := p.memory.soundness
	recent := last.epoch <= p.now.Epoch && p.now.Epoch < last.epoch+roster.Notice
	return p.cfg.TrustDisk && p.cfg.Intact && !p.disk.Damaged && last.sound && recent
}

func (p *Peer) noteSoundness() {
	is := soundness{p.now.Epoch, p.feed.Verdict.Sound}
	// A peer that has had no update in this epoch does not renew its note, so that its notice runs out.
	if !p.cfg.TrustDisk || is == p.memory.soundness || is.sound && p.feed.Standing.Epoch < is.epoch {
		return
	}
	note := wire.Message{Kind: soundNote, Period: p.due().rules.Period(is.epoch)}
	if is.sound {
		note.Body = []byte{1}
	}
	if _, ok := p.disk.Append(note); ok {
		p.memory.soundness = is
	}
}
