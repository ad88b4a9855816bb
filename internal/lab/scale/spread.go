package scale

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/lab/scale/lockstep"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/peer"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// sampleEditions is how many are gossiped among all honest peers, each by another author.
	sampleEditions = 3
	// spreadLimit ends the wait for one.
	spreadLimit = 10 * time.Second
	// listingShare is the part of the honest peers that promise 1 speaks of.
	listingShare = 0.95
)

// Spread is how long an edition takes to reach a share of the honest peers, in seconds.
type Spread struct {
	P50, P95, P99 float64
	// Reached is the share that it reached at all.
	Reached float64

	delays []time.Duration // ascending
}

func measureSpread(ctx context.Context, w *world) Spread {
	var delays []time.Duration
	for _, author := range w.pickHonest(sampleEditions) {
		delays = append(delays, spreadRumour(ctx, w, author)...)
	}
	slices.Sort(delays)
	all := sampleEditions * w.honest
	reached := float64(len(delays)) / float64(all)
	delays = append(delays, slices.Repeat([]time.Duration{w.end}, all-len(delays))...)
	return Spread{
		P50: rank(delays, 0.5).Seconds(), P95: rank(delays, listingShare).Seconds(), P99: rank(delays, 0.99).Seconds(),
		Reached: reached, delays: delays,
	}
}

// rumour is one edition, spread by the node's own gossip at every honest peer. Liars are silent.
type rumour struct {
	*world
	frames    *lockstep.Clock[event]
	gossipers []*gossiper
	// informed has the peers that had the edition before this step. Offers to them change nothing.
	informed []bool
	circles  [lockstep.Shards]circle
}

// circle is one shard's part of a rumour.
type circle struct {
	random   *rand.Rand
	counters map[string]uint64
	busy     []*gossiper
	informed []roster.ID // in this step
}

// gossiper is the gossip.Store of a peer that takes any edition.
type gossiper struct {
	*gossip.Spread
	edition *wire.Notice
	inbox   []event
	busy    bool
}

// spreadRumour returns how long the edition took to reach each peer that it did.
func spreadRumour(ctx context.Context, w *world, author roster.ID) (delays []time.Duration) {
	n := len(w.peers)
	r := &rumour{world: w, frames: lockstep.New[event](spreadLimit), gossipers: make([]*gossiper, n), informed: make([]bool, n)}
	for s := range r.circles {
		r.circles[s] = circle{random: rand.New(rand.NewPCG(w.random.Uint64(), 0)), counters: map[string]uint64{}}
	}
	edition := &wire.Notice{Epoch: 1, Topic: wire.Topic_TOPIC_EDITIONS, Author: uint32(author)}
	r.frames.Post(0, shardOf(author), 0, event{to: author, from: author, bytes: frameOf(&wire.Message_Notice{Notice: edition})})
	for now := r.frames.Now(); now < spreadLimit && len(delays) < w.honest && ctx.Err() == nil; now = r.frames.Now() {
		r.frames.Advance(r.step)
		for s := range r.circles {
			for _, id := range r.circles[s].informed {
				r.informed[id], delays = true, append(delays, now)
			}
			r.circles[s].informed = nil
		}
	}
	return delays
}

// newGossiper makes a peer when it first hears of the edition, with its links part of the way to their next pulse.
func (r *rumour) newGossiper(id roster.ID, c *circle) *gossiper {
	office := post.NewOffice()
	kit := &role.Kit{Self: id, Genesis: r.genesis, Network: r.network, Rosters: r.rosters, Random: c.random, Office: office, Counters: c.counters}
	office.Advance(r.frames.Now() - upTo(c.random, time.Duration(post.Lazy)))
	for _, neighbour := range r.layout.Neighbours(id) {
		office.LinkUp(neighbour)
	}
	office.Flush(&wire.Pulse{}, func(roster.ID, []byte) {})
	g := new(gossiper)
	g.Spread = gossip.New(role.NewView(kit, 1, nil, r.layout, post.NewRouter(office, r.layout, id)), wire.Topic_TOPIC_EDITIONS, g)
	return g
}

func (r *rumour) step(shard int, due []event) {
	c := &r.circles[shard]
	for _, e := range due {
		if r.gossipers[e.to] == nil {
			r.gossipers[e.to] = r.newGossiper(e.to, c)
		}
		g := r.gossipers[e.to]
		if g.edition != nil && wire.NewReader(e.bytes).Sized()[0] != askTag {
			continue
		}
		if g.inbox = append(g.inbox, e); !g.busy {
			g.busy, c.busy = true, append(c.busy, g)
		}
	}
	c.busy = slices.DeleteFunc(c.busy, func(g *gossiper) bool {
		if ticksAt(g.Self, r.frames.Now()) {
			r.tick(g, c)
		}
		return !g.busy
	})
}

// tick lets a peer that has got the edition send all its offers ahead of time. It then needs links only to those that ask.
func (r *rumour) tick(g *gossiper, c *circle) {
	now, had := r.frames.Now(), g.edition != nil
	g.Now.Mono = now
	g.Office.Advance(now)
	for _, e := range g.inbox {
		_ = wire.Each(e.bytes, func(k wire.Kind, _ []byte) error { // An honest peer made it.
			g.receive(e.from, k)
			return nil
		})
	}
	g.Pull.Tick()
	r.flush(g, now)
	if g.inbox, g.busy = nil, g.edition == nil; g.busy {
		return
	}
	if !had {
		c.informed = append(c.informed, g.Self)
		for at := now + peer.TickEvery; at <= now+time.Duration(post.Lazy); at += peer.TickEvery {
			r.flush(g, at)
		}
	}
	g.Office, g.Router = post.NewOffice(), nil
}

var (
	pulseTag = tagOf(&wire.Message_Pulse{Pulse: &wire.Pulse{}})
	askTag   = tagOf(&wire.Message_Ask{Ask: &wire.Offer{}})
)

func (r *rumour) flush(g *gossiper, at time.Duration) {
	g.Office.Advance(at)
	g.Office.Flush(&wire.Pulse{}, func(to roster.ID, frame []byte) {
		if r.serves(to) && (g.edition == nil || !r.informed[to]) && wire.NewReader(frame).Sized()[0] != pulseTag {
			r.frames.Post(shardOf(g.Self), shardOf(to), at+r.latency(g.Self, to), event{to: to, from: g.Self, bytes: slices.Clone(frame)})
		}
	})
}

func (g *gossiper) receive(from roster.ID, k wire.Kind) {
	switch m := k.(type) {
	case *wire.Message_Notice:
		g.Spread.Take(from, m.Notice)
	case *wire.Message_Offer:
		g.TakeOffer(from, m.Offer)
	case *wire.Message_Ask:
		g.Office.LinkUp(from)
		g.Pull.Owe(from, m.Ask)
	}
}

func (g *gossiper) Take(_ [32]byte, n *wire.Notice) gossip.Verdict {
	g.edition = n
	return gossip.Accepted
}

func (g *gossiper) Load(pull.ID) *wire.Notice { return g.edition }
func (g *gossiper) Reaches(roster.ID) bool    { return true }
func (g *gossiper) Slots() int                { return 1 }
