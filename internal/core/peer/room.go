package peer

// This file decides when a peer refuses mail. It confirms none that it could not send in time, or could not keep.

import (
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// refusals is what a peer knows of the mail that it has left with its relay.
//
// An item counts only if several holders take it at about one time. So while more comes than the pace allows, mail is
// taken in the order of its first offer, which is the same at all. Once less comes, new mail goes first, or
// else a burst would make all mail late for as long as it takes to work that off.
type refusals struct {
	items map[uint64]struct{} // by store.Key
	// until is a little after the last refusal, and lineUntil after the last of mail that had been refused before.
	until, lineUntil time.Duration
	// newMail is overdrawn while that comes about as fast as the pace, or faster.
	newMail flow.Bucket
	// rereads is overdrawn while more is refused a second time than the peer could send.
	rereads flow.Bucket
}

// Screen refuses a batch for which the peer has no room.
func (p *Peer) Screen(now clock.Time, batch []evidence.Item, waiting int) error {
	p.advance(now)
	r, t, keys, again := &p.refusals, p.inForce(), make([]uint64, 0, len(batch)), 0
	for _, item := range batch {
		if item != "" && !(t.seated() && t.reporter.Has(item, p.now.Epoch)) { // A repeat takes no room.
			keys = append(keys, store.Key(item))
			if _, refused := r.items[keys[len(keys)-1]]; refused {
				again++
			}
		}
	}
	isNew, rate := 2*again < len(keys), params.LightShare*p.capacity()
	if r.newMail.Resize(now.Mono, rate, rate*params.RelayTurn.Seconds()); isNew {
		r.newMail.Spend(now.Mono, float64(len(keys)))
	}
	if len(keys) == 0 || p.hasRoomFor(len(keys), waiting, isNew) {
		for _, key := range keys {
			delete(r.items, key)
		}
		return nil
	}
	p.counts.refusedMail++
	if r.note(now.Mono, keys, isNew); !isNew {
		r.rereads.Resize(now.Mono, p.capacity(), params.Rereads)
		r.rereads.Spend(now.Mono, float64(len(keys)))
	}
	return ErrFull
}

// ScreenUnread refuses a large batch that is probably sent again in vain. To read those could take all of a
// slow peer's CPU, and it would then never have room again.
func (p *Peer) ScreenUnread(now clock.Time, waiting int) error {
	p.advance(now)
	r := &p.refusals
	if now.Mono >= r.until || r.rereads.Tokens(now.Mono) >= 0 || p.hasRoomFor(0, waiting, false) {
		return nil
	}
	p.counts.refusedMail++
	r.note(now.Mono, nil, false)
	r.rereads.Spend(now.Mono, LargeBatch)
	return ErrFull
}

// hasRoomFor says whether so many reports would be sent in time, behind those that the peer has, and some that it has let in.
func (p *Peer) hasRoomFor(reports, waiting int, isNew bool) bool {
	r, now, ahead := &p.refusals, p.now.Mono, waiting
	for reporter := range p.reporters {
		ahead += reporter.Unsent()
	}
	short := float64(ahead) <= p.now.Pace.PerSecond()*params.ShortWait.Seconds()
	room := int(p.capacity()*params.LongestWait(p.cfg.Genesis.Epoch).Seconds()) - ahead
	switch {
	case p.stuffed():
		return false
	case !p.now.Connected: // It owes no deadline, and takes all that it can keep.
		return true
	case p.holdsUp(isNew && r.newMail.Tokens(now) >= 0):
		return false
	case now >= r.until, isNew && r.newMail.Tokens(now) >= 0:
		return short || reports <= room
	case reports+len(r.items) <= room: // All that the relay keeps can be in time after all.
		return true
	case isNew && now < r.lineUntil:
		return false
	}
	return short && !p.now.Tight // What its relay keeps must not keep the network at the edge of being late.
}

// capacity returns how many reports a second the peer can expect to send. The pace often dips far below that for a few seconds.
func (p *Peer) capacity() float64 {
	rate := p.now.Pace.PerSecond()
	for r := range p.reporters {
		rate = max(rate, r.Sending())
	}
	return rate
}

func (r *refusals) note(now time.Duration, keys []uint64, isNew bool) {
	if r.items == nil || now >= r.until {
		r.items = map[uint64]struct{}{}
	}
	for _, key := range keys[:min(len(keys), params.RefusalsRemembered-len(r.items))] {
		r.items[key] = struct{}{}
	}
	if r.until = now + params.PressedFor; !isNew {
		r.lineUntil = now + params.RelayTurn
	}
}

// stuffed says whether the peer keeps as much late mail as it may.
func (p *Peer) stuffed() bool {
	inMemory := len(p.undated.has)
	for r := range p.reporters {
		for epoch := range r.Epochs {
			if !p.now.Open(epoch) && !p.closed(epoch) { // No update bears the clock out.
				inMemory += r.Held(epoch)
			}
		}
	}
	return p.late.Len() >= params.MaxArrears || inMemory >= params.MaxUndated
}

// refusing says whether the peer has no room, or has just had none.
func (p *Peer) refusing() bool { return p.stuffed() || p.now.Mono < p.refusals.until }
