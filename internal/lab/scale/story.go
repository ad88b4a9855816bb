package scale

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/quota"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Story is a scenario for a network of which a third lies. Its numbers are the whole network's.
type Story struct {
	Focus Focus
	Peers int
	Epoch time.Duration
	// Epochs is how many have mail. The run watches for two more.
	Epochs int
	// Items is how many become popular in an epoch.
	Items int
	// Fakes is how many each liar claims in an epoch.
	Fakes int
}

// Focus is what a run is for, since no one run has room for everything.
type Focus string

const (
	// Whole gives the slice its true share of all the mail, and plays every failure.
	Whole Focus = "whole"
	// Courts crowds all of one panel's popular items into the slice, and has the other panels echo its findings.
	Courts Focus = "courts"
	// Margins crowds in as many items at exactly the popular share, and as many again just under the rare one.
	Margins Focus = "margins"
)

const (
	leastPeers   = 1000
	singleShare  = 0.8 // of the mail; the rest is campaigns
	restartShare = 0.05
	// maxMargins bounds each sort of marginal item in an epoch, where a panel has more.
	maxMargins = 1000
	// evasiveItems is how many the spammer sends across the first boundary.
	evasiveItems = 8
)

// Run plays a story. From epoch 2 on, liars flood and peers restart in the middle of each epoch.
func Run(ctx context.Context, s Story, o Options) (*Result, error) {
	if s.Peers < leastPeers || s.Epochs < 2 || s.Epoch < 2*warmUp {
		return nil, fmt.Errorf("a story takes at least %d peers, and 2 epochs of %v", leastPeers, 2*warmUp)
	}
	liars := rand.New(rand.NewPCG(o.Seed, math.MaxUint64)).Perm(s.Peers)[:s.Peers/3]
	w, err := newWorld(trace.Header{Nodes: s.Peers, Epoch: s.Epoch.Seconds(), Epochs: s.Epochs, Liars: liars}, o)
	if err != nil {
		return nil, err
	}
	own, panels := float64(s.Items)*w.share, float64(s.Items)/float64(max(1, w.genesis.Panels))
	switch w.focus = s.Focus; s.Focus {
	case Whole:
		w.singles = singleShare * quota.MeanPerSecond * float64(s.Peers) * w.share
		w.campaigns(own, w.popular)
		w.failures(s.Fakes)
		w.sharedMiB = w.weighShared(s.Items)
	case Courts:
		w.crowding, w.echoed = panels/own, map[slot]bool{}
		w.campaigns(panels, w.popular)
	case Margins:
		each := min(panels, maxMargins)
		w.crowding = 2 * each / own
		w.campaigns(each, w.marginal)
		w.campaigns(each, w.rare)
	default:
		return nil, fmt.Errorf("there is no focus %q; choose %s, %s or %s", s.Focus, Whole, Courts, Margins)
	}
	for epoch := uint64(2); epoch <= w.epochs(); epoch++ {
		w.restart(w.startOf(epoch)+s.Epoch/2, w.pickHonest(int(restartShare*float64(s.Peers))))
	}
	w.cue(w.mailEnd-time.Second, w.weighRoles)
	return w.run(ctx)
}

// failures aims epoch 2's flood at the committee of an item that half the network gets as the restarts come.
func (w *world) failures(fakes int) {
	hot, epoch := w.follow(makeUp(w.random), Hot), w.genesis.Epoch
	w.cue(w.startOf(2)+epoch/2-time.Second, func() { w.burst(hot, w.pickHonest(len(w.peers)/2)) })
	w.cue(w.startOf(2), func() { w.startFlood(fakes, w.juries[2].Committee(hot.name, 0)) })
	w.cue(w.startOf(3), func() { w.startFlood(fakes, -1) })
	w.cue(w.startOf(2)+epoch/4, w.turning)
	for range evasiveItems {
		w.evade(w.follow(makeUp(w.random), Evasive))
	}
}

// campaigns starts so many an epoch, evenly.
func (w *world) campaigns(perEpoch float64, start func()) {
	gap := time.Duration(float64(w.genesis.Epoch) / perEpoch)
	for at := w.startOf(1) + upTo(w.random, gap); at < w.mailEnd; at += gap {
		w.cue(at, start)
	}
}

// popular draws a size by Zipf's law, short of a hot item's. A quarter are just popular.
func (w *world) popular() {
	if w.random.IntN(4) == 0 {
		w.marginal()
		return
	}
	least, most := float64(w.holdersAt(w.genesis.PopularPPM)), float64(len(w.peers))/8
	size := least / (least/most + w.random.Float64()*(1-least/most))
	w.campaign(w.follow(makeUp(w.random), Popular), w.pickHonest(int(size)))
}

func (w *world) marginal() {
	w.campaign(w.follow(makeUp(w.random), Marginal), w.pickHonest(w.holdersAt(w.genesis.PopularPPM)))
}

// rare has liars report the item too, and as many as promise 2 allows.
func (w *world) rare() {
	honest := w.holdersAt(w.genesis.RarePPM) - 1
	liars := w.pick(w.juries[1].Threshold-1-honest, func(id roster.ID) bool { return w.peers[id].liar })
	w.campaign(w.follow(makeUp(w.random), Rare), append(w.pickHonest(honest), liars...))
}

// campaign delivers as the lab's workloads do: in a burst, or at a rate that grows over much of an epoch.
func (w *world) campaign(it *item, to []roster.ID) {
	const rampShare = 0.4
	if w.random.Float64() >= rampShare {
		w.burst(it, to)
		return
	}
	length := (0.2 + 0.7*w.random.Float64()) * float64(w.genesis.Epoch)
	for _, id := range to {
		w.deliver(it, id, w.clock.Now()+time.Duration(math.Sqrt(w.random.Float64())*length))
	}
}

func (w *world) burst(it *item, to []roster.ID) {
	for _, id := range to {
		w.deliver(it, id, w.clock.Now()+upTo(w.random, time.Second))
	}
}

// turning sends an item to just enough peers, and to half the network as soon as it is called.
func (w *world) turning() {
	it, to, first := w.follow(makeUp(w.random), Turning), w.pickHonest(len(w.peers)/2), w.holdersAt(w.genesis.PopularPPM)
	w.burst(it, to[:first])
	it.onCall = func() { w.burst(it, to[first:]) }
}

// evade delivers half of just enough on each side of a boundary, all to peers that the newest beacon does not sample.
func (w *world) evade(it *item) {
	var to []roster.ID
	for epoch, at := range []time.Duration{w.startOf(2) - w.genesis.Epoch/4, w.startOf(2) + w.genesis.Epoch/4} {
		j := w.juries[epoch+1]
		half := w.pick((w.holdersAt(w.genesis.PopularPPM)+1)/2, func(id roster.ID) bool {
			return !w.peers[id].liar && !(j.Sampled() && sampled(j, it.name, id)) && !slices.Contains(to, id)
		})
		to = append(to, half...)
		w.cue(at, func() { w.burst(it, half) })
	}
}
