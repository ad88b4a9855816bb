package peer

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/edition"
	"tallyfold.org/tallyfold/internal/count/holder"
	"tallyfold.org/tallyfold/internal/count/inquiry"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/list"
	"tallyfold.org/tallyfold/internal/count/member"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/prover"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// term is all of a peer's roles in one epoch. Dropping it drops the epoch.
type term struct {
	*jury.Jury
	beacon   []byte // the encoded message
	editions *edition.Shelf
	latest   latest

	// These are nil if the peer is not on the epoch's roster.
	outbox    *holder.Outbox
	member    *member.Member
	inquiries *inquiry.Inquiries
	prover    *prover.Prover
	// jurors has the peer's work on the jury and on its panels, while they are sitting.
	jurors []*jury.Juror
}

// latest is when the newest of an epoch's editions was made, and when that or another recent one last came.
type latest struct {
	made time.Time
	came time.Duration
}

func (t *term) tick(p *Peer) {
	if t.Router != nil {
		t.outbox.Tick(p.current())
		t.member.Tick()
		t.inquiries.Tick(false, p.finish)
		if sitting := p.term(p.current()); sitting.seated() {
			t.prover.Tick(sitting.Jury)
		}
	}
	for _, j := range t.jurors {
		j.Tick()
	}
	if t.jurors != nil && t.Over() && t.Epoch < p.current() {
		t.jurors = nil
	}
	t.editions.Spread.Pull.Tick()
}

// greet tells a neighbour all that this peer has of the epoch.
func (t *term) greet(id roster.ID) {
	t.editions.Spread.Greet(id)
	if t.Router != nil {
		t.member.Greet(id)
	}
}

// juror returns nil unless there is a term, and this peer sits on the panel, or for 0 on the jury.
func (t *term) juror(panel int) *jury.Juror {
	if t != nil {
		for _, j := range t.jurors {
			if j.Panel == panel {
				return j
			}
		}
	}
	return nil
}

// editor is juror, for a peer that is on the desk.
func (t *term) editor(panel int) *jury.Editor {
	if j := t.juror(panel); j != nil {
		return j.Editor
	}
	return nil
}

// findings returns nil unless there is a term, and this peer is on a jury that has panels.
func (t *term) findings() *jury.Findings {
	if j := t.juror(0); j != nil {
		return j.Findings
	}
	return nil
}

// apply takes the entries of one of a term's editions.
func (p *Peer) apply(t *term, slot uint32, entries []proof.Entry) {
	if p.standing.recovery.Finished() { // Before that, old editions come too.
		age := p.kit.Now.Wall.Sub(t.SlotStart(slot))
		p.standing.lags.add(age)
		p.kit.Timed(age, len(entries))
	}
	// A liar can have a slot certified ahead of its time. The editions that then seem older still show the jury at work.
	made := t.SlotStart(slot)
	if made.After(t.latest.made) || t.Lately(slot) {
		t.latest.came = p.kit.Now.Mono
		p.kit.Edited()
	}
	if made.After(t.latest.made) {
		t.latest.made = made
	}
	if j := t.juror(0); j != nil {
		j.Certified(slot, len(entries))
	}
	listed := make([]list.Entry, len(entries))
	for i, e := range entries {
		listed[i] = list.Entry{Item: e.Item, Count: e.Count, CountedIn: e.CountedIn}
		if counted := p.term(e.CountedIn); counted != nil && counted.Call(e.Item, e.Count, e.Cutoff) && counted.seated() {
			counted.outbox.TakeCall(e.Item)
		}
	}
	p.unsynced.add(p.kit, listed)
}

func (p *Peer) term(epoch uint64) *term {
	for _, t := range p.terms {
		if t.Epoch == epoch {
			return t
		}
	}
	return nil
}

// newest returns the latest epoch that has a beacon, which may be about to begin.
func (p *Peer) newest() uint64 {
	if len(p.terms) == 0 {
		return 0
	}
	return p.terms[len(p.terms)-1].Epoch
}

// current returns the epoch that has begun. A wrong clock can put it out by one at most.
func (p *Peer) current() uint64 {
	newest := p.newest()
	if newest > 0 && p.kit.Genesis.EpochAt(p.kit.Now.Wall) < newest {
		return newest - 1
	}
	return newest
}

// retained returns the first epoch that can be asked about.
func (p *Peer) retained() uint64 {
	current := p.current()
	return current - min(current, uint64(p.kit.Genesis.Retain))
}

// oldest returns the first epoch that is kept: that one, or the one that it inherits from.
func (p *Peer) oldest() uint64 {
	first := p.retained()
	if p.kit.Inherits(first) {
		return first - 1
	}
	return first
}

// takeBeacon checks a beacon from a neighbour.
func (p *Peer) takeBeacon(from roster.ID, b *wire.Beacon) {
	if b.Epoch == 0 || b.Epoch < p.oldest() || p.kit.Disk.Dropped(b.Epoch) {
		return
	}
	r := p.kit.Rosters.At(b.Epoch)
	if b.RosterVersion != r.Version {
		p.noteDissent(from, b)
		return
	}
	if p.term(b.Epoch) != nil {
		return
	}
	if !p.chores.Allow(p.kit.Now.Mono, from, 1) {
		return
	}
	if p.keeper.Suite.Verify(r.Beacon, p.kit.Network.ID, b.Epoch, b.Value) {
		p.learn(b)
	} else {
		p.chores.Allow(p.kit.Now.Mono, from, choresPerSecond)
	}
}

// learn opens the term of a true beacon. The beacon goes down each link before anything that needs it.
func (p *Peer) learn(b *wire.Beacon) {
	p.kit.Disk.Append(b.Epoch, &wire.Record_Beacon{Beacon: b})
	t := p.open(b)
	if p.standing.Stale(p.kit.Now) != "" {
		p.standing.recovery = pull.Begin(p.kit.Now.Mono) // The epoch may have editions already.
	}
	for _, id := range p.kit.Office.Up() {
		p.kit.Office.Send(id, t.beacon, post.Soon)
		t.greet(id)
		if p.links.missed[id] {
			p.kit.Office.Send(id, wire.Encode(&wire.Message_Ask{Ask: &wire.Offer{Epoch: b.Epoch, All: true}}), post.Now)
		}
	}
}

func (p *Peer) open(b *wire.Beacon) *term {
	s := p.seatAt(b.Epoch)
	v := role.NewView(p.kit, b.Epoch, slices.Clone(b.Value), s.layout, s.router)
	t := &term{Jury: jury.Draw(v), beacon: wire.Encode(&wire.Message_Beacon{Beacon: b})}
	t.editions = edition.NewShelf(t.Jury, func(slot uint32, entries []proof.Entry) { p.apply(t, slot, entries) })
	t.editions.Spread.Recovered = func() { p.standing.recovery.Progress(p.kit.Now.Mono) }
	if v.Router != nil {
		wasThere := p.standing.Epoch != 0 && p.kit.InTouch && b.Epoch == p.standing.Epoch+1
		t.outbox, t.member = p.holder.Open(v), member.New(v, wasThere)
		t.inquiries, t.prover = inquiry.New(t.member), prover.New(t.member, p.View)
	}
	if t.Has(p.kit.Self) {
		t.jurors = append(t.jurors, jury.NewJuror(t.Jury, p.View, func(n *wire.Notice) { t.editions.Spread.Take(p.kit.Self, n) }))
	}
	for _, panel := range t.Panels {
		if panel.Has(p.kit.Self) {
			t.jurors = append(t.jurors, jury.NewJuror(panel, p.View, func(n *wire.Notice) { t.editor(panel.Panel).Refer(n) }))
		}
	}
	p.terms = append(p.terms, t)
	slices.SortFunc(p.terms, func(a, b *term) int { return cmp.Compare(a.Epoch, b.Epoch) })
	p.keeper.Learn(b.Epoch)
	p.bequeath(p.term(b.Epoch-1), t)
	p.bequeath(t, p.term(b.Epoch+1))
	return t
}

// bequeath joins two epochs' tallies, whichever beacon came first.
func (p *Peer) bequeath(from, to *term) {
	if from.seated() && to.seated() && p.kit.Inherits(to.Epoch) {
		to.member.Inherit(from.member)
	}
}

// close drops the terms that `gone` picks.
func (p *Peer) close(gone func(*term) bool) {
	p.terms = slices.DeleteFunc(p.terms, func(t *term) bool {
		if !gone(t) {
			return false
		}
		if t.Router != nil {
			t.inquiries.Tick(true, p.finish)
			p.holder.Close(t.Epoch)
			t.member.Close()
		}
		return true
	})
}

// expire drops old epochs from memory and disk.
func (p *Peer) expire() {
	oldest := p.oldest()
	p.close(func(t *term) bool { return t.Epoch < oldest })
	// The record of the last epoch answered with must outlast a gap of any length.
	if err := p.kit.Disk.Drop(min(p.holder.Expire(p.retained()), p.standing.logged)); err != nil {
		p.kit.Counters["drops_failed"]++
	}
}

// replay takes one record of the log. An epoch whose beacon is lost is fetched again whole.
func (p *Peer) replay(epoch uint64, offset int64, record []byte) {
	k, _ := wire.DecodeRecord(record)
	t, at := p.term(epoch), role.NewExtent(offset, len(record))
	switch r := k.(type) {
	case *wire.Record_AnsweredEpoch:
		p.standing.replay(r.AnsweredEpoch)
		p.kit.LoggedSince = cmp.Or(p.kit.LoggedSince, r.AnsweredEpoch+1)
	case *wire.Record_Sighting:
		p.holder.Replay(epoch, r.Sighting)
	case *wire.Record_Beacon:
		if p.assign(epoch, r.Beacon.RosterVersion) && p.term(epoch) == nil {
			p.open(r.Beacon)
		}
	case *wire.Record_Edition:
		if t != nil {
			t.editions.Replay(r.Edition, at)
		}
	case *wire.Record_Bundle:
		if t != nil && t.Router != nil {
			t.member.Replay(r.Bundle, at)
		}
	case *wire.Record_Receipts:
		if t != nil && t.Router != nil {
			t.outbox.ReplayReceipts(r.Receipts, at)
		}
	}
}
