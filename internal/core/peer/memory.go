package peer

import (
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/wire"
)

// memory tells a disk that was lost from one that is new with its network. After a loss the
// member may have signed for anything, and so may mates that come back as empty as it does.
type memory struct {
	// kept says that the member has caught up on this disk. That is noted in the log in
	// every epoch, since a peer that restarts while it is catching up has a log too.
	kept    bool
	notedIn uint64
	// late says that the peer has had an update from before its start.
	late bool
}

// caughtUpNote is that record's kind.
const caughtUpNote = wire.Inventory

// started dates the start by the clock as it is now.
func started(now clock.Time) time.Time { return now.Wall.Add(-now.Mono) }

// forgetful is Moment.Forgetful. Until the peer has an epoch, such an update may yet come.
func (p *Peer) forgetful(now clock.Time) bool {
	return !p.memory.kept && !p.cfg.FirstStart && started(now).After(p.cfg.Genesis.Start) && (p.memory.late || p.feed.Standing.Epoch == 0)
}

func (p *Peer) noteUpdate(made time.Time) {
	p.memory.late = p.memory.late || made.Add(clock.Skew).Before(started(p.now.Time))
}

func (p *Peer) noteCaughtUp(t *term) {
	m, epoch := &p.memory, p.feed.Standing.Epoch
	if m.kept = m.kept || t.member.Batches.Complete; m.kept && epoch > m.notedIn && !p.unconfirmed() {
		if _, ok := p.disk.Append(wire.Message{Kind: caughtUpNote, Period: t.rules.Period(epoch)}); ok {
			m.notedIn = epoch
		}
	}
}

// unconfirmed keeps the note out of the log, so that a restart does not end a member's doubt.
func (p *Peer) unconfirmed() bool {
	for t := range p.seatedTerms {
		if t.member.Unconfirmed() {
			return true
		}
	}
	return false
}
