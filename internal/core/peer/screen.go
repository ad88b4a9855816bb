//go:build !streams

package peer

// This file takes or refuses a batch of mail, and remembers what it has refused.

import (
	"math"
	"time"

	"github.com/samber/lo"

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
	line flow.Line
	// express has the keys of the new mail that has just been let in, and passes the backlog.
	express map[uint64]bool
	// passingRate is how much of that has lately come in a second, as of passedAt.
	passingRate float64
	passedAt    time.Duration
	// since is the time of the first refusal, and until a little after the last.
	since, until time.Duration
	dipped       bool // the first was for want of pace
	// newMail is overdrawn while that comes about as fast as the pace, or faster.
	newMail flow.Bucket
	// rereads is overdrawn while the relay sends refused mail again faster than a crowded peer should read it.
	rereads flow.Bucket
}

// Screen refuses a batch for which the peer has no room.
func (p *Peer) Screen(now clock.Time, batch []evidence.Item, waiting int) error {
	p.advance(now)
	r, t := &p.refusals, p.due()
	if now.Mono >= r.until || len(r.express) > params.RefusalsRemembered {
		r.line, r.express, r.since = flow.Line{}, map[uint64]bool{}, now.Mono
	}
	// These are places in the batch. A repeat takes no room.
	keys := lo.Map(batch, func(item evidence.Item, _ int) uint64 { return store.Key(item) })
	lacked := lo.Filter(lo.Range(len(batch)), func(i, _ int) bool { return batch[i] != "" && !(t.seated() && t.reporter.Has(batch[i], p.now.Epoch)) })
	uncounted := lo.Reject(lacked, func(i, _ int) bool { return r.line.Served(keys[i]) })
	news := lo.Reject(uncounted, func(i, _ int) bool { return r.line.Has(keys[i]) })
	passing := p.letPass(pick(keys, news))

	// What was spared in an earlier epoch may be reported again, so it is among what must fit.
	room := p.roomFor(keys, len(lacked), waiting)
	if room >= len(lacked) || passing && len(news) == len(lacked) || room > 0 && len(uncounted) == 0 {
		r.line.Leave(keys)
		return nil
	}
	spared := uncounted[:min(room, len(uncounted))]
	if passing {
		spared = lo.Union(spared, news)
	}
	p.counts.refusedMail++
	if now.Mono >= r.until {
		r.dipped = !p.holdsUp(false)
	}
	r.until = now.Mono + params.PressedFor
	r.line.Join(now.Mono, keys, pick(keys, spared))
	return &Refusal{Delay: p.delay(len(batch) - len(news)), spared: spared}
}

// letPass takes mail that comes for the first time. It says whether that is light enough to be sent ahead of any backlog.
func (p *Peer) letPass(keys []uint64) bool {
	r, now, rate := &p.refusals, p.now.Mono, params.LightShare*p.capacity()
	r.passingRate, r.passedAt = r.passingRate*math.Exp(-over(now-r.passedAt, params.PressedFor)), now
	r.newMail.Resize(now, rate, rate*params.RelayTurn.Seconds())
	r.newMail.Spend(now, float64(len(keys)))
	isLate := float64(p.unsent()) > p.capacity()*params.LongestWait(p.cfg.Genesis.Epoch).Seconds()
	if r.newMail.Tokens(now) < 0 || isLate || p.stuffed() || p.owesFirst(true) || p.holdsUp(true) {
		return false
	}
	if p.refusing() {
		r.passingRate += float64(len(keys)) / params.PressedFor.Seconds()
		for _, key := range keys {
			r.express[key] = true
		}
	}
	return true
}

// delay returns that for a refusal, of which so many have been refused before. Light new mail may be waiting
// behind the batch, so it is then short. Otherwise there is no use in another try before there is room.
func (p *Peer) delay(reread int) (delay time.Duration) {
	r, now := &p.refusals, p.now.Mono
	if !p.now.Crowded || reread <= MailPerTurn {
		return 0
	}
	timeToSend := func(reports float64) time.Duration {
		return time.Duration(reports / p.capacity() * float64(time.Second))
	}
	r.rereads.Resize(now, params.MailPerSecond, params.MailPerSecond*params.RelayTurn.Seconds())
	if r.rereads.Spend(now, float64(reread)); r.rereads.Tokens(now) < 0 {
		delay = max(params.RelayTurn/4, timeToSend(params.SpareShare*float64(reread)))
	}
	if r.newMail.Tokens(now) < 0 {
		delay = max(delay, timeToSend(float64(p.unsent()))-params.RelayTurn)
	}
	return min(delay, params.LongestDelay)
}

// passes says, once, whether an item is to go ahead of the backlog.
func (r *refusals) passes(item evidence.Item) bool {
	defer delete(r.express, store.Key(item))
	return r.express[store.Key(item)]
}
