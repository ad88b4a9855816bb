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
	// sampleEditions is how many are gossiped among all honest peers, at once, by different authors.
	sampleEditions = 3
	// spreadLimit ends the wait for the last of them.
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

// rumour is a run of the node's own gossip alone, at every honest peer. Liars are silent.
type rumour struct {
	*world
	frames    *lockstep.Clock[event]
	gossipers []*gossiper
	circles   [lockstep.Shards]circle
}

// circle is one shard's part of a rumour.
type circle struct {
	random    *rand.Rand
	counters  map[string]uint64
	gossipers []*gossiper
	delays    []time.Duration
}

// gossiper is the gossip.Store of a peer that takes any edition.
type gossiper struct {
	*gossip.Spread
	circle *circle
	has    map[pull.ID]*wire.Notice
	inbox  []event
	// busyUntil is when it will have sent all that it has to say.
	busyUntil time.Duration
}

func measureSpread(ctx context.Context, w *world) Spread {
	r := &rumour{world: w, frames: lockstep.New[event](spreadLimit), gossipers: make([]*gossiper, len(w.peers))}
	for s := range r.circles {
		r.circles[s] = circle{random: rand.New(rand.NewPCG(w.Seed, uint64(s))), counters: map[string]uint64{}}
	}
	for i, author := range w.pickHonest(sampleEditions) {
		n := &wire.Notice{Epoch: 1, Topic: wire.Topic_TOPIC_EDITIONS, Slot: uint32(i), Author: uint32(author)}
		r.gossiper(author).Spread.Take(author, n)
	}
	var delays []time.Duration
	all := sampleEditions * w.honest
	for r.frames.Now() < spreadLimit && len(delays) < all && ctx.Err() == nil {
		r.frames.Advance(r.step)
		for s := range r.circles {
			delays, r.circles[s].delays = append(delays, r.circles[s].delays...), nil
		}
	}
	slices.Sort(delays)
	reached := float64(len(delays)) / float64(all)
	delays = append(delays, slices.Repeat([]time.Duration{w.end}, all-len(delays))...)
	return Spread{
		P50: rank(delays, 0.5).Seconds(), P95: rank(delays, listingShare).Seconds(), P99: rank(delays, 0.99).Seconds(),
		Reached: reached, delays: delays,
	}
}

// gossiper makes a peer when it first hears of an edition, with its links part of the way to their next pulse.
func (r *rumour) gossiper(id roster.ID) *gossiper {
	if g := r.gossipers[id]; g != nil {
		return g
	}
	c, office := &r.circles[shardOf(id)], post.NewOffice()
	kit := &role.Kit{Self: id, Genesis: r.genesis, Network: r.network, Rosters: r.rosters, Random: c.random, Office: office, Counters: c.counters}
	office.Advance(r.frames.Now() - upTo(c.random, time.Duration(post.Lazy)))
	for _, neighbour := range r.layout.Neighbours(id) {
		office.LinkUp(neighbour)
	}
	office.Flush(&wire.Pulse{}, func(roster.ID, []byte) {})
	g := &gossiper{circle: c, has: map[pull.ID]*wire.Notice{}}
	g.Spread = gossip.New(role.NewView(kit, 1, nil, r.layout, post.NewRouter(office, r.layout, id)), wire.Topic_TOPIC_EDITIONS, g)
	r.gossipers[id], c.gossipers = g, append(c.gossipers, g)
	return g
}

func (r *rumour) step(shard int, due []event) {
	for _, e := range due {
		g := r.gossiper(e.to)
		g.inbox = append(g.inbox, e)
	}
	const phases = int(peer.TickEvery / lockstep.Step)
	now := r.frames.Now()
	for _, g := range r.circles[shard].gossipers {
		if int(g.Self)/lockstep.Shards%phases == int(now/lockstep.Step)%phases {
			g.tick(now, func(to roster.ID, frame []byte) {
				if r.serves(to) && wire.NewReader(frame).Sized()[0] != pulseTag {
					r.frames.Post(shard, shardOf(to), now+r.latency(g.Self, to), event{to: to, from: g.Self, bytes: slices.Clone(frame)})
				}
			})
		}
	}
}

var pulseTag = wire.Encode(&wire.Message_Pulse{Pulse: &wire.Pulse{}})[0]

func (g *gossiper) tick(now time.Duration, send func(roster.ID, []byte)) {
	g.Now.Mono = now
	g.Office.Advance(now)
	for _, e := range g.inbox {
		_ = wire.Each(e.bytes, func(k wire.Kind, _ []byte) error { // An honest peer made it.
			switch m := k.(type) {
			case *wire.Message_Notice:
				g.Spread.Take(e.from, m.Notice)
			case *wire.Message_Offer:
				g.TakeOffer(e.from, m.Offer)
			case *wire.Message_Ask:
				g.Pull.Owe(e.from, m.Ask)
				g.busyUntil = max(g.busyUntil, now)
			}
			return nil
		})
	}
	if g.inbox = nil; len(g.has) < sampleEditions || now <= g.busyUntil {
		g.Pull.Tick()
		g.Office.Flush(&wire.Pulse{}, send)
	}
}

func (g *gossiper) Take(digest [32]byte, n *wire.Notice) gossip.Verdict {
	g.has[pull.ID(digest[:])], g.busyUntil = n, g.Now.Mono+time.Duration(post.Lazy)
	g.circle.delays = append(g.circle.delays, g.Now.Mono)
	return gossip.Accepted
}

func (g *gossiper) Load(id pull.ID) *wire.Notice { return g.has[id] }
func (g *gossiper) Reaches(roster.ID) bool       { return true }
func (g *gossiper) Slots() int                   { return sampleEditions }
