package scale

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/lab/scale/lockstep"
	"tallyfold.org/tallyfold/internal/lab/scale/props"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// warmUp is how long before it is needed a node starts. So epoch 1 begins that far into the run.
const warmUp = 15 * time.Second

// watchEpochs is how long a run goes on after its last mail: to the last deadline of promise 1.
const watchEpochs = 2

var dawn = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// world is what shards share. During a step they only read it, but for their own peers' parts.
type world struct {
	Options
	genesis *genesis.Genesis
	founded *founding.Network
	rosters *roster.Chain
	network *sig.Network
	layout  *overlay.Layout
	slice   []int
	juries  []*jury.Jury // by epoch
	random  *rand.Rand

	peers  []presence
	honest int
	// carried is the bytes that have reached each peer in this epoch while it was no node.
	carried []atomic.Int64

	clock  *lockstep.Clock[event]
	shards [lockstep.Shards]*shard
	cues   map[time.Duration][]func()
	// mailEnd is when the last mail has come, and end when the last deadline has passed.
	mailEnd, end time.Duration
	newest       uint64 // the latest epoch whose beacon is out
	// changes counts the starts and stops of all peers, so that nodes know when to look at their links.
	changes int

	focus    Focus
	items    map[evidence.Item]*item
	singles  float64 // deliveries a second, in the slice, of items that one peer gets
	flood    flood
	spread   Spread
	editions []*edition
	bySlot   map[slot]*edition
	byID     map[pull.ID]*edition
	// echoed has the findings of the played panel, if the others are to make the like; else it is nil.
	echoed map[slot]bool

	// share is the part of all mail that is played, and crowding how many times its own part the slice gets.
	share, crowding float64
	prices          props.Prices
	sharedMiB       map[string]float64
	roleMiB         map[Role]float64
	books           []book // by epoch, from 0
}

// presence is one peer, however it is played.
type presence struct {
	distance   time.Duration
	liar, down bool
	changes    int32
	node       *node
	reporter   *reporter
}

func newWorld(h trace.Header, o Options) (*world, error) {
	const leastSlice = 3
	if o.Slice < leastSlice {
		return nil, fmt.Errorf("a slice of %d committees has no room for fallbacks; take %d or more", o.Slice, leastSlice)
	}
	w := &world{
		Options: o, random: rand.New(rand.NewPCG(o.Seed, 0)), crowding: 1,
		mailEnd: warmUp + h.Length(), end: warmUp + h.Length() + watchEpochs*time.Duration(h.Epoch*float64(time.Second)),
		peers: make([]presence, h.Nodes), carried: make([]atomic.Int64, h.Nodes), honest: h.Nodes - len(h.Liars),
		cues: map[time.Duration][]func(){}, items: map[evidence.Item]*item{}, bySlot: map[slot]*edition{}, byID: map[pull.ID]*edition{},
	}
	w.tell("founding a network of %d peers", h.Nodes)
	if err := w.found(h); err != nil {
		return nil, err
	}
	if err := w.drawJuries(h.Epochs + watchEpochs); err != nil {
		return nil, err
	}
	for i := range w.peers {
		w.peers[i].distance = upTo(w.random, o.Reach)
	}
	for _, id := range h.Liars {
		w.peers[id].liar = true
	}
	w.clock = lockstep.New[event](w.end)
	for i := range w.shards {
		w.shards[i] = newShard(w, i)
	}
	return w, nil
}

func (w *world) found(h trace.Header) (err error) {
	keys := rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "tallylab sim large %d", w.Seed)))
	if w.founded, err = founding.New(keys, h.Genesis(dawn.Add(warmUp)), h.Nodes, nil); err != nil {
		return err
	}
	f := w.founded
	w.genesis, w.network = f.Genesis, sig.NewNetworkWith(f.Genesis.ID(), new(props.Signer))
	for _, key := range f.Authorities { // Again, with the signatures that simulated peers check.
		if f.Roster, err = f.Roster.Sign(w.genesis, w.network, key); err != nil {
			return err
		}
	}
	whole := overlay.New(w.genesis, w.network.ID, f.Roster)
	w.slice = w.cut(whole.Committees())
	w.layout, w.share = whole.Narrow(w.slice), float64(len(w.slice))/float64(whole.Committees())
	w.rosters, err = roster.NewChain(w.genesis, w.network, f.Roster)
	return err
}

// cut picks the slice among the committees whose proofs go to the first panel.
func (w *world) cut(committees int) []int {
	slice := slices.DeleteFunc(w.random.Perm(committees), func(c int) bool { return c%max(1, w.genesis.Panels) != 0 })
	return slice[:min(w.Slice, len(slice))]
}

// drawJuries makes the real beacons, which no peer is shown before their time.
func (w *world) drawJuries(epochs int) error {
	r, kit := w.founded.Roster, &role.Kit{Genesis: w.genesis, Network: w.network, Rosters: w.rosters}
	w.juries = make([]*jury.Jury, epochs+1)
	for epoch := uint64(1); epoch <= uint64(epochs); epoch++ {
		shares := map[int][]byte{}
		for i, id := range r.Keepers[:r.Beacon.Threshold()] {
			shares[i] = beacon.BLS.Sign(w.founded.Shares(id)[0], w.network.ID, epoch)
		}
		value, err := beacon.BLS.Combine(r.Beacon, shares)
		if err != nil {
			return fmt.Errorf("making beacon %d: %w", epoch, err)
		}
		w.juries[epoch] = jury.Draw(role.NewView(kit, epoch, value, w.layout, nil))
	}
	return nil
}

func (w *world) epochs() uint64 { return uint64(len(w.juries) - 1) }

// mailEpochs returns how many have mail, and so a load worth telling.
func (w *world) mailEpochs() uint64 { return w.epochs() - watchEpochs }

func (w *world) startOf(epoch uint64) time.Duration { return w.genesis.StartOf(epoch).Sub(dawn) }

func (w *world) epochAt(t time.Duration) uint64 {
	return min(w.genesis.EpochAt(dawn.Add(t)), w.epochs())
}

// timeSince returns the time as a program that started then has it.
func (w *world) timeSince(started time.Duration) clock.Time {
	return clock.Time{Wall: dawn.Add(w.clock.Now()), Mono: w.clock.Now() - started}
}

func (w *world) latency(a, b roster.ID) time.Duration {
	return w.peers[a].distance + w.peers[b].distance
}

// serves says whether a peer does what it should, at the moment.
func (w *world) serves(id roster.ID) bool { return !w.peers[id].liar && !w.peers[id].down }

// holdersAt returns the fewest honest peers that are a share of them all.
func (w *world) holdersAt(ppm int) int { return int(math.Ceil(float64(w.honest) * float64(ppm) / 1e6)) }

func shardOf(id roster.ID) int { return int(id % lockstep.Shards) }

func upTo(random *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(most) + 1))
}
