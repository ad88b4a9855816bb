package scale

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/lab/scale/lockstep"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Kind is why an item is in a run.
type Kind string

// The kinds.
const (
	Popular  Kind = "popular"      // of any size from the threshold up
	Marginal Kind = "just popular" // with no holder to spare
	Hot      Kind = "hot"
	Turning  Kind = "turns hot"  // just after its call
	Evasive  Kind = "evasive"    // kept from sampled relays, across a boundary
	Rare     Kind = "just rare"  // with liars among its holders, up to one short of T
	Stray    Kind = "never sent" // to enough peers for any entry
)

// item is one whose entries are followed.
type item struct {
	name evidence.Item
	kind Kind
	// honest has the times of its deliveries to honest peers, and liars the number of the rest.
	honest  []time.Duration
	liars   int
	holders [lockstep.Shards][]roster.ID // so far
	entries []printed
	onCall  func()
}

func (it *item) isHot() bool { return it.kind == Hot || it.kind == Turning }

type printed struct {
	proof.Entry
	edition *edition
}

func makeUp(random *rand.Rand) evidence.Item {
	const fingerprintBytes = 32
	name := []byte{byte(evidence.Stamp)}
	for len(name) <= fingerprintBytes {
		name = binary.BigEndian.AppendUint64(name, random.Uint64())
	}
	return evidence.Item(name)
}

func (w *world) follow(name evidence.Item, kind Kind) *item {
	w.items[name] = &item{name: name, kind: kind}
	return w.items[name]
}

// deliver plans a delivery. No peer may get an item twice. A campaign that would outlast the mail is cut short.
func (w *world) deliver(it *item, to roster.ID, at time.Duration) {
	if at > w.mailEnd {
		return
	}
	if w.peers[to].liar {
		it.liars++
	} else {
		it.honest = append(it.honest, at)
	}
	w.clock.Post(shardOf(to), shardOf(to), at, event{what: mailComes, to: to, item: it})
}

// pick draws so many different peers of those that suit. There must be more of them than that.
func (w *world) pick(n int, suits func(roster.ID) bool) []roster.ID {
	picked, have := make([]roster.ID, 0, n), make(map[roster.ID]bool, n)
	for len(picked) < n {
		if id := roster.ID(w.random.IntN(len(w.peers))); !have[id] && suits(id) {
			picked, have[id] = append(picked, id), true
		}
	}
	return picked
}

func (w *world) pickHonest(n int) []roster.ID {
	return w.pick(n, func(id roster.ID) bool { return !w.peers[id].liar })
}

// deliverSingles delivers the mail that only one peer gets. It leaves out what
// its holder would never report, which costs a check and nothing on the network.
func (s *shard) deliverSingles() {
	w, epoch := s.w, s.w.epochAt(s.now())
	if epoch == 0 || epoch > w.mailEpochs() {
		return
	}
	juries := w.juries[epoch:min(epoch+uint64(w.genesis.Hold), w.epochs()+1)]
	for s.arrears += w.singles * lockstep.Step.Seconds() / lockstep.Shards; s.arrears >= 1; s.arrears-- {
		name, to := makeUp(s.random), roster.ID(s.random.IntN(len(w.peers)/lockstep.Shards)*lockstep.Shards+s.index)
		if w.serves(to) && slices.ContainsFunc(juries, func(j *jury.Jury) bool { return sampled(j, name, to) }) {
			s.reporter(to).observe(name, nil)
		}
	}
}

func sampled(j *jury.Jury, name evidence.Item, holder roster.ID) bool {
	return j.Ticket(j.Committee(name, 0), holder) <= j.BaseCutoff
}
