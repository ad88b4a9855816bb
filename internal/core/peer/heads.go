package peer

import (
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/verdict"
	"tallyfold.org/tallyfold/internal/core/witness"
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

// soundNote is the kind of the record by which a start knows the last epoch in which the peer was sound and current.
// One with no body says that it may since have lost something.
const soundNote = wire.HeadVotes

// resumeSoundness is for a start.
func (p *Peer) resumeSoundness() {
	if in := p.memory.soundIn; p.cfg.TrustDisk && p.cfg.Intact && !p.disk.Damaged && in != 0 && in <= p.now.Epoch {
		p.feed.Verdict = verdict.Resumed(in)
	}
	p.noteSoundness() // From its first sync on, any log is intact.
}

func (p *Peer) noteSoundness() {
	noted, epoch := p.memory.soundIn, p.feed.Standing.Epoch
	switch {
	case noted != 0 && p.feed.Verdict.Lost():
		if _, ok := p.disk.Append(wire.Message{Kind: soundNote, Period: wire.Period{Epoch: max(noted, p.now.Epoch)}}); ok {
			p.memory.soundIn = 0
		}
	case noted < epoch && epoch == p.now.Epoch && p.feed.Verdict.Sound:
		p.disk.Jot(wire.Message{Kind: soundNote, Period: wire.Period{Epoch: epoch}, Body: []byte{1}})
		p.memory.soundIn = epoch
	}
}
