//go:build !streams

package peer

// This file works out what a member may have lost.

import (
	"cmp"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// caughtUp tells a disk that was lost from one that is new with its network. After a loss the
// member may have signed for anything, and so may mates that come back as empty as it does.
//
// Each roster version has other mates, so a member catches up under each. That is noted in the log in
// every epoch, since a peer that restarts while it is catching up has a log too.
type caughtUp struct {
	// noted has, by version, the epoch of the first note that the start found.
	noted map[uint64]uint64
	// since is the epoch of the first note, or 0. This disk has all that was signed under a version that began later.
	since   uint64
	founder role.Founding
	// settled says that it has caught up since the start.
	settled bool
	// apartAt is when it was last not connected.
	apartAt time.Time
}

func (m *caughtUp) takeNote(epoch uint64) { m.since = min(cmp.Or(m.since, epoch), epoch) }

func (m *caughtUp) replayNote(p wire.Period) {
	m.noted[p.Version] = min(cmp.Or(m.noted[p.Version], p.Epoch), p.Epoch)
	m.takeNote(p.Epoch)
}

// caughtUpNote is that record's kind.
const caughtUpNote = wire.Inventory

// memoryOf returns what a term's member may have lost.
func (p *Peer) memoryOf(t *term) member.Memory {
	m, first, early := &p.caughtUp, t.rules.Roster.FromEpoch, p.mayHaveSavedEarly(t)
	if early {
		first = rules.Before(first, rules.Hold-1)
	}
	kept := t.kept || m.noted[t.version()] != 0 || m.since != 0 && m.since < first
	late := p.memory.late || p.feed.Standing.Epoch == 0 // Until the peer has an epoch, such an update may yet come.
	forgetful := !kept && !p.cfg.FirstStart && started(p.now.Time).After(p.cfg.Genesis.Start) && late
	return member.Memory{
		Forgetful:      forgetful,
		ForgetfulEarly: forgetful && early,
		Restored:       p.restoredLately(),
		MayBeCopy:      !kept && !p.cfg.FirstStart && started(p.now.Time).After(p.cfg.Genesis.Start),
		KnownIn:        min(t.openedIn, cmp.Or(m.noted[t.version()], t.openedIn)),
	}
}

// mayHaveSavedEarly says whether, before this start, a term's member may have saved reports ahead of its version's first epoch: see refileAll.
func (p *Peer) mayHaveSavedEarly(t *term) bool {
	saves := t.version() > 1 && !t.rules.Continues(t.rules.Roster.FromEpoch-1)
	return saves && p.cfg.Genesis.EpochAt(started(p.now.Time).Add(2*clock.Skew))+rules.Hold > t.rules.Roster.FromEpoch
}

// noteCaughtUp makes no note while the member is unconfirmed, so that a restart does not end its doubt.
func (p *Peer) noteCaughtUp(t *term) {
	epoch := p.feed.Standing.Epoch
	p.noteFounding(p.rosters.At(p.now.Epoch))
	p.judgeFounder(t)
	if t.kept = t.kept || t.member.Batches.Complete; t.kept && epoch > t.notedIn && !t.member.Unconfirmed() {
		if _, ok := p.disk.Append(wire.Message{Kind: caughtUpNote, Period: t.rules.Period(epoch)}); ok {
			t.notedIn = epoch
			p.caughtUp.takeNote(epoch)
		}
	}
}

// judgeFounder notes how a founder has come to its network.
func (p *Peer) judgeFounder(t *term) {
	m := &p.caughtUp
	if !p.now.Connected || p.now.ClockIsWrong {
		m.apartAt = p.now.Wall
	}
	m.settled = m.settled || t.member.Batches.Complete && (t.keeper == nil || t.keeper.CaughtUp())
	switch m.founder = 0; {
	case m.settled || p.due().version() > 1:
	case p.cfg.FirstStart && p.current && !m.apartAt.After(p.memory.workedAt.Add(clock.Skew)):
		m.founder = role.InTime
	case p.cfg.FirstStart:
		m.founder = role.Late
	}
}

// noteFounding tells the window if it is empty because nothing came before this start. Newcomers that never meet the old members cannot know that.
func (p *Peer) noteFounding(r *roster.Roster) {
	p.memory.founding = p.memory.founding && !p.current
	switch {
	case !p.current || p.memory.late || p.cfg.Wiped || p.memory.restored.Epoch != 0 || p.window.FoundLoss:
	case p.cfg.FirstStart && r.Records == [32]byte{} && int(r.NextID) == r.Len(): // It has only been reseeded.
		p.window.MarkWhole()
	case r.Version == 1:
		p.window.MarkNew()
	}
}
