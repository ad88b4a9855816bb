package scale

import (
	"math/rand/v2"
	"time"

	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/lab/scale/lockstep"
	"tallyfold.org/tallyfold/internal/lab/scale/props"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/peer"
	"tallyfold.org/tallyfold/internal/wire"
)

// event is something that happens to one peer.
type event struct {
	what     happening
	to, from roster.ID
	index    int32 // of one of the item's entries
	bytes    []byte
	item     *item
}

type happening uint8

const (
	frameComes happening = iota // to a node
	fakesCome                   // the same, of a flood
	replyComes                  // a parcel, to a reporter
	mailComes
	entryComes
	alarmRings
)

// shard is the peers that one thread plays at a time.
type shard struct {
	w      *world
	index  int
	random *rand.Rand
	nodes  []*node
	err    error

	// kit is what its reporters can share, and sums counts their signatures.
	kit  role.Kit
	sums props.Signer
	// source signs the stamps, which costs the network nothing.
	source *sig.Network

	parcels  map[consignment]int64 // bytes that have reached honest peers
	seen     []*wire.Notice        // editions that may be new
	told     int                   // editions that its reporters have been sent
	arrears  float64               // of single deliveries
	flooders []flooder
}

func newShard(w *world, index int) *shard {
	s := &shard{
		w: w, index: index, random: rand.New(rand.NewPCG(w.Seed, uint64(index+1))),
		source: sig.NewNetworkWith(w.network.ID, new(props.Signer)), parcels: map[consignment]int64{},
	}
	s.kit = role.Kit{
		Genesis: w.genesis, Network: sig.NewNetworkWith(w.network.ID, &s.sums), Rosters: w.rosters, Random: s.random,
		Office: post.NewOffice(), Disk: role.NewDisk(props.Sink{}), InTouch: true, Counters: map[string]uint64{},
	}
	return s
}

func (s *shard) now() time.Duration { return s.w.clock.Now() }

func (s *shard) post(at time.Duration, e event) { s.w.clock.Post(s.index, shardOf(e.to), at, e) }

func (s *shard) step(due []event) {
	s.tellReporters()
	for _, e := range due {
		s.happen(e)
	}
	s.deliverSingles()
	s.sendFakes()
	for _, n := range s.nodes {
		if !s.w.peers[n.id].down && ticksAt(n.id, s.now()) {
			n.tick()
		}
	}
}

// ticksAt says whether a step is one in which a peer ticks.
func ticksAt(id roster.ID, now time.Duration) bool {
	const phases = int(peer.TickEvery / lockstep.Step)
	return int(id)/lockstep.Shards%phases == int(now/lockstep.Step)%phases
}

func (s *shard) happen(e event) {
	switch p := &s.w.peers[e.to]; {
	case p.down && (e.what == mailComes || e.what == alarmRings):
		s.post(s.now()+time.Second, e) // A relay keeps its mail until the node is back.
	case p.down:
	case (e.what == frameComes || e.what == fakesCome) && p.node != nil:
		p.node.inbox = append(p.node.inbox, e)
	case e.what == mailComes:
		e.item.holders[s.index] = append(e.item.holders[s.index], e.to)
		s.reporter(e.to).observe(e.item.name, e.item)
	case e.what == replyComes && p.reporter != nil:
		p.reporter.takeReply(e.from, e.bytes)
	case e.what == entryComes:
		p.reporter.takeEntry(e.item.entries[e.index].Entry)
	case e.what == alarmRings:
		p.reporter.tick()
	}
}
