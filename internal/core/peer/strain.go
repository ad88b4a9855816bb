package peer

// This file sets the tempo by how long work waits, and keeps peers from answering while counting is behind promise 1's deadline.

import (
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/plane/prover"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

type strain struct {
	// lines is the load of all links. Liars can be most of a peer's mates.
	lines route.Load
	// intake counts from setAt.
	intake flow.Intake
	setAt  time.Duration
}

// noteServed is told of each message that has its turn. Honest neighbours verify proofs, so liars cannot have them bring any number.
func (p *Peer) noteServed(in incoming) {
	if in.Kind.In(wire.Proof, wire.Recount) && !in.Loud {
		p.strain.intake.Served(in.from.Link, p.now.Mono-in.came)
	}
}

func (p *Peer) linesAreFull() bool { return p.strain.lines.Full }

// keepPace is called in each tick.
func (p *Peer) keepPace() {
	s := &p.strain
	if p.now.Mono < s.setAt+params.PaceEvery {
		return
	}
	s.lines = p.links.Load(p.now.Mono, p.neighbours())
	p.links.Tempo = p.metronome.Set(s.lines.Tempo, p.isStrained(), !p.now.Connected)
	s.setAt = p.now.Mono
	p.earn(0)
	clear(s.intake)
}

// isStrained says whether work waits for too long anywhere in the peer.
func (p *Peer) isStrained() bool {
	s := &p.strain
	for _, j := range p.ownTerm().jurors {
		if waited, listings := j.Backlog(p.now); listings > rules.MaxEntries && waited > params.LateListing { // Lying proposers can make a few late.
			return true
		}
	}
	queuesLag := s.intake.Wait(len(p.neighbours())+1) > params.LateMessage
	return s.lines.Strain > 1 || p.matesLag() || queuesLag || p.disk.Syncing(p.now.Mono) > params.LateSync || p.metronome.Late > params.LateTick
}

// matesLag says whether most links to mates are full. They carry most, and so are the first to fill.
// Liars can be most of a committee, so more links must lately have been full than a third could explain.
func (p *Peer) matesLag() bool {
	t, neighbours := p.ownTerm(), p.neighbours()
	if !t.seated() || !p.links.Load(p.now.Mono, t.seat.Router.Mates).Full {
		return false
	}
	return lo.CountBy(neighbours, p.links.LatelyFull) > rules.MayLie(len(neighbours)+1)
}

// Each juror goes only by what it sees itself, and then votes for no pulse. Liars are too few to stop pulses, whatever they claim.
type backlog struct {
	// behind has the peer's jurors vote for no pulse.
	behind bool
	// cutAt is when the peer was last cut off, and lastNews the time of the newest update that it had when that began.
	cutAt    time.Duration
	lastNews time.Time
	cutOff   bool
	// fromOutage says that it has had late mail ever since, and knows of no jury that worked without it. Liars can make any other mail late, by mailing it junk.
	fromOutage bool
}

// notePulse takes the time of one. If that was well into the peer's cut, the rest have been answering without its mail, and its return is no reason to stop.
func (p *Peer) notePulse(made time.Time) {
	if made.Sub(p.lastNews) > params.Fresh && made.Before(started(p.now.Time).Add(p.cutAt)) {
		p.fromOutage = false
	}
}

// weighBacklog works out whether mail waits so long at the peer, to be saved or to be listed, that it misses the deadline.
// A juror that sees an item miss it is stale at once, and does not wait for the last pulse to lapse.
func (p *Peer) weighBacklog() {
	t, epoch := p.counted, p.cfg.Genesis.Epoch
	if !p.now.Connected && !p.cutOff {
		p.lastNews, p.fromOutage = p.feed.Newest, true
	}
	if p.cutOff = !p.now.Connected; p.cutOff {
		p.cutAt = p.now.Mono
	}
	late, _ := p.plane.Late(params.Overdue(epoch))
	p.fromOutage = p.fromOutage && (p.now.Mono < p.cutAt+params.Fresh || late > 0)
	p.behind, p.feed.Standing.Behind = p.fromOutage && late > params.Overlap, false
	if j := t.juror(p.now.Epoch); j != nil && p.now.Connected {
		const nextLook = params.Heartbeat * 3 / 2 // on a full machine
		waited := p.unlisted().Longest
		p.behind = p.behind || waited >= params.Overdue(epoch)
		// The others may have listed it while the peer was cut off.
		p.feed.Standing.Behind = min(waited, p.now.Mono-p.cutAt) >= params.Deadline(epoch)-nextLook && !j.StandsBy()
	}
}

// unlisted returns what waits for the list, if the peer's machine is full. Liars can make their items look
// ordinary to members, and loud to the jury. So those must be ordinary to the peer's juror too, if it is one.
func (p *Peer) unlisted() prover.Backlog {
	t := p.counted
	if !t.seated() || !p.now.Pressed {
		return prover.Backlog{}
	}
	b := t.prover.Backlog(p.now)
	if j := t.juror(p.now.Epoch); j != nil && b.Items > 0 && !j.Ordinary(p.now, b.Payers) {
		return prover.Backlog{}
	}
	return b
}
