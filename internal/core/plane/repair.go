package plane

// This file is what damage leads to. A repair always ends, unless the disk fails or hangs, and then no mail is confirmed.

import "tallyfold.org/tallyfold/internal/core/shelf"

// checkDisk takes damage that has just been found for a loss.
func (p *Plane) checkDisk() {
	if p.repairing || !p.Shelves.Damaged() || p.damaged && len(p.Shelves.Spoilt()) == 0 {
		return
	}
	p.damaged = true
	p.lose()
}

// lose has a running peer begin again, as one whose disk is an old copy.
func (p *Plane) lose() {
	p.repairing, p.caughtUp = true, false
	p.statement, p.copied = Statement{Lost: Never, Rebooted: Never}, false
	p.ending = ending{}
	p.beginEra()
	p.abandonRelease()
}

// repair rewrites the damaged shelves, or each start would find another loss. It says whether that is over. Until then the peer has no streams.
func (p *Plane) repair() (done bool) {
	for _, l := range p.active {
		l.server, l.follower, l.seals = nil, nil, nil
	}
	left := p.Shelves.Spoilt()
	spoilt := len(left)
	for len(left) > 0 && p.rewrite(left[0], func(shelf.Record) bool { return true }) {
		left = left[1:]
	}
	if done = len(left) == 0; done || len(left) < spoilt { // Clients go on reading meanwhile, and an old offset would look like damage.
		p.forgetTables()
	}
	if done {
		p.repairing, p.lostAt = false, p.now.Mono
		clear(p.levels)
		p.handOver = newHandOver(p.now.Mono)
	}
	return done
}

// rewrite is the only way in which a shelf loses rows. It waits for the statement that owns up to that, or a crash could keep one without the other.
func (p *Plane) rewrite(epoch uint64, keep func(shelf.Record) bool) (done bool) {
	return !p.statementOwed && p.Shelves.Rewrite(epoch, keep)
}
