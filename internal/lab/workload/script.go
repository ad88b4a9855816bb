package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

const (
	floodCount   = 10_000 // Fakes from each liar in an epoch, as in the brief.
	restartShare = 0.05   // Of all peers, as in the brief.

	// checkedPercent is a share of liars plus unreachable peers at which promise 1 is checked in a network of any size.
	checkedPercent = 38
)

// script is the vocabulary that scenarios are written in. Times are in seconds.
type script struct {
	*world
	rng    *rand.Rand
	due    *agenda
	buried float64   // The share of the steady load's campaigns that the liars bury.
	junk   *junkMail // Optional.
	fakes  int       // An epoch, from each liar. If set, it replaces the size of every flood.
	// fragile is for sizes too small to bear 38% of the peers out of play. Random faults take a few peers, or half.
	fragile bool
	// lastVersion is the epoch, from 0, in which the last roster version that is planned begins.
	lastVersion int
}

// span is a stretch of the run.
type span struct{ from, to float64 }

// part returns the stretch between two shares of the run.
func (s *script) part(from, to float64) span { return span{from * s.end, to * s.end} }

// eachEpoch calls do with each epoch's number, from 0, and start.
func (s *script) eachEpoch(do func(epoch int, start float64)) {
	for epoch := range s.Epochs {
		do(epoch, float64(epoch)*s.Epoch)
	}
}

// attack adds the line, unless there is nobody to carry it out.
func (s *script) attack(line trace.Line) {
	if len(line.By) > 0 {
		s.due.add(line)
	}
}

// start has those liars begin attacks that take no arguments.
func (s *script) start(t float64, by []int, attacks ...string) {
	for _, name := range attacks {
		s.attack(trace.Line{T: t, Attack: name, By: by})
	}
}

// crew returns the i-th of n interleaved groups of liars. If there are fewer
// liars than groups, some serve in several.
func (s *script) crew(i, n int) []int {
	var crew []int
	if n = min(n, len(s.Liars)); n > 0 {
		for at := i % n; at < len(s.Liars); at += n {
			crew = append(crew, s.Liars[at])
		}
	}
	return crew
}

// flood has half of the liars make up items of their own, and half the same ones.
func (s *script) flood(t float64, count int) {
	for i := range min(2, len(s.Liars)) {
		s.attack(trace.Line{T: t, Attack: trace.Flood, Count: cmp.Or(s.fakes, count), Shared: i == 0, By: s.crew(i, 2)})
	}
}

// send plans a campaign with a new item, and returns the item.
func (s *script) send(c campaign) string {
	c.item = fingerprint(s.rng)
	c.plan(s.rng, s.end, s.due)
	return c.item
}

// sendBuried plans a campaign that all liars bury.
func (s *script) sendBuried(c campaign) {
	s.attack(trace.Line{T: max(0, c.start-noticeSeconds), Attack: trace.Bury, Item: s.send(c), By: s.Liars})
}

// hotItem sends one item to half of the network within a second, or to more
// where the threshold is so high that half would not make it hot.
func (s *script) hotItem(t float64) {
	s.sendBuried(campaign{start: t, length: 1, to: pick(s.rng, s.everyone, max(s.Nodes/2, 2*s.popular))})
}

// frameItems has all liars claim items that must not be listed, one for each
// kind of evidence that they can come by.
func (s *script) frameItems(t float64) {
	short := max(1, s.threshold-1)
	someLiars := pick(s.rng, s.Liars, (short+1)/2)
	toForge := fingerprint(s.rng)
	toBorrow := s.send(campaign{start: t, to: pick(s.rng, s.honest, short)})
	toLend := s.send(campaign{start: t, to: slices.Concat(someLiars, pick(s.rng, s.honest, short-len(someLiars)))})
	for _, item := range []string{toForge, toBorrow, toLend} {
		s.attack(trace.Line{T: t, Attack: trace.Frame, Item: item, By: s.Liars})
	}
}

// frameExpired delivers an item to too few liars at the start, and to too few
// honest peers in the last epoch. Only expired evidence could add them up.
func (s *script) frameExpired() {
	short, late := max(1, s.threshold-1), s.end-0.9*s.Epoch
	if len(s.Liars) == 0 {
		return
	}
	item := s.send(campaign{start: 0.1 * s.Epoch, to: pick(s.rng, s.Liars, short)})
	s.due.add(trace.Line{T: late, Deliver: item, To: pick(s.rng, s.honest, short)})
	s.attack(trace.Line{T: late, Attack: trace.Frame, Item: item, By: s.Liars})
}

// fewHonest draws honest peers whose loss leaves promise 1 in force: 5% of the
// network or as many as can be spared, but always one.
func (s *script) fewHonest() []int {
	spare := s.Nodes*checkedPercent/100 - len(s.Liars)
	return pick(s.rng, s.honest, max(1, min(spare, s.fivePercent())))
}

// churners draws 5% of the network, all honest, beside a third that lie. Liars make up what
// is added by rounding, and stand in for honest peers where over a third lie.
func (s *script) churners() []int {
	spare := max(s.Nodes*checkedPercent/100, s.Nodes/3+int(restartShare*float64(s.Nodes))) - len(s.Liars)
	peers := pick(s.rng, s.honest, max(1, min(spare, s.fivePercent())))
	return slices.Concat(peers, pick(s.rng, s.Liars, s.fivePercent()-len(peers)))
}

func (s *script) fivePercent() int { return int(math.Ceil(restartShare * float64(s.Nodes))) }

// outage strikes the peers with one fault, and later with the one that ends it.
func (s *script) outage(during span, begin, end string, peers []int) {
	s.due.add(trace.Line{T: during.from, Fault: begin, Peers: peers})
	s.due.add(trace.Line{T: during.to, Fault: end, Peers: peers})
}

// cutOff partitions the peers from all others for a while.
func (s *script) cutOff(during span, peers []int) {
	side := slices.Sorted(slices.Values(peers))
	s.due.add(trace.Line{T: during.from, Fault: trace.Partition, Sides: [][]int{side, without(s.everyone, side)}})
	s.due.add(trace.Line{T: during.to, Fault: trace.Heal})
}
