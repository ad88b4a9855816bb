package peer

import (
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/core/verdict"
	"tallyfold.org/tallyfold/internal/wire"
)

// memory is what a peer knows of its earlier runs.
type memory struct {
	// late says that the peer has had an update from before its start.
	late bool
	// founding says that the peer takes this for a founder's first start, and has yet to be current.
	founding bool
	// workedAt is the time of the earliest update that it has had.
	workedAt time.Time
	// restored has the epoch of the last start whose log may have been old, whichever versions that knew of.
	restored wire.Period
	// soundIn is the epoch of the last soundNote, or 0 if that had no body.
	soundIn uint64
}

// restoredNote is the kind of the record that keeps memory.restored, so that another start does not end the doubt. It has a body if the log was truncated.
const restoredNote = wire.Summary

func (p *Peer) noteRestored() {
	p.memory.founding = p.cfg.FirstStart && p.rosters.Latest().Version == 1
	p.feed.Truncated = p.cfg.Truncated || p.feed.Truncated && p.restoredLately()
	if p.cfg.Restored || p.cfg.Rebooted || p.disk.Damaged {
		p.memory.restored = wire.Period{Version: p.rosters.Latest().Version, Epoch: p.now.Epoch}
		p.disk.Append(wire.Message{Kind: restoredNote, Period: p.memory.restored, Body: lo.Ternary(p.feed.Truncated, []byte{1}, nil)})
	}
}

func (p *Peer) restoredLately() bool {
	return p.memory.restored.Epoch != 0 && p.now.Epoch <= p.memory.restored.Epoch+keptEpochs+1
}

// started dates the start by the clock as it is now.
func started(now clock.Time) time.Time { return now.Wall.Add(-now.Mono) }

func (p *Peer) noteUpdate(made time.Time) {
	p.memory.late = p.memory.late || made.Add(clock.Skew).Before(started(p.now.Time))
	if p.memory.workedAt.IsZero() || made.Before(p.memory.workedAt) {
		p.memory.workedAt = made
	}
	if p.memory.late && p.memory.founding {
		p.doubtFirstStart()
	}
}

// doubtFirstStart is for a founder that finds its network at work before it. It may have had a part in that, and be a snapshot from before its first run.
func (p *Peer) doubtFirstStart() {
	p.memory.founding = false
	p.feed.StartsSound, p.feed.Verdict = false, verdict.Verdict{}
	p.feed.Weigh(p.now.Time, route.NewSurvey(), p.due().rules.Roster)
}
