package peer

// A handover vote is a promise that never expires, and only the next roster's file records it. A disk that may be old may lack that file.
//
// Invariant: such a witness signs no bare or firm head until half of the members, besides itself, have no later version either.
// Those meet every majority that could have handed over with it. Where not all are its neighbours, the neighbours stand for them.
// The authorities' word that there is no later version will do too.

import (
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// forgottenNote is the kind of the record that keeps the doubt, so that another start does not end it. One with no body ends it.
const forgottenNote = wire.Roster

// forgotten is what a peer has of that doubt.
type forgotten struct {
	// noLater has the peers that have named no later version since the start.
	noLater map[roster.ID]bool
	// confirmed says that the authorities have named none either.
	confirmed bool
	// notedIn is the epoch of this run's last note, or 0.
	notedIn uint64
}

// doubtHandover is for a start. Of three members the third may be a silent liar, so with nobody else to ask, two must go on after a reboot.
func (p *Peer) doubtHandover() {
	if p.cfg.Restored || p.cfg.Rebuilt || p.cfg.Rebooted && (p.cfg.Attended || p.rosters.Latest().Len() > 3) {
		p.feed.MayHaveHandedOver = true
	}
	p.forgotten.noLater = map[roster.ID]bool{}
	p.weighHandover()
}

// hearVersion takes the latest version that a heartbeat names.
func (p *Peer) hearVersion(from roster.ID, latest uint64) {
	if p.feed.MayHaveHandedOver && latest <= p.rosters.Latest().Version {
		p.forgotten.noLater[from] = true
	}
}

// ConfirmRoster ends the doubts that rest on a version which the peer may lack.
func (p *Peer) ConfirmRoster(asked time.Time) {
	p.forgotten.confirmed = true
	p.feed.Verdict = p.feed.Verdict.Confirmed(p.cfg.Genesis.EpochAt(asked))
}

// weighHandover ends the doubt, or notes it again in each epoch, since the log's files expire.
func (p *Peer) weighHandover() {
	if !p.feed.MayHaveHandedOver {
		return
	}
	f, neighbours := &p.forgotten, p.neighbours()
	note := wire.Message{Kind: forgottenNote, Period: wire.Period{Epoch: max(f.notedIn, p.now.Epoch)}}
	switch {
	case f.confirmed, 2*lo.CountBy(neighbours, func(id roster.ID) bool { return f.noLater[id] }) > len(neighbours):
		p.feed.MayHaveHandedOver = false
		p.disk.Jot(note)
	case f.notedIn < note.Epoch:
		f.notedIn, note.Body = note.Epoch, []byte{1}
		p.disk.Append(note)
	}
}
