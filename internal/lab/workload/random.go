package workload

import (
	"maps"
	"math/rand/v2"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Random returns a small, short workload for the simulator's soak. The seed draws the kind
// of network, its scheme, and attacks and faults. Every fault ends before the trace does.
func Random(seed uint64) *Workload { return random(seed, false) }

// Reckless is Random, but every wide network has 20 links and a third of liars. By luck those may
// then hold one of two juries, or be most of the neighbours of over 5% of the honest peers.
func Reckless(seed uint64) *Workload { return random(seed, true) }

func random(seed uint64, reckless bool) *Workload {
	rng := stream(seed, "kind")
	w := Basic(seed)
	switch rng.IntN(4) {
	case 0:
		w.sample(rng)
	case 1:
		w = randomWide(seed, reckless)
	}
	if rng.IntN(3) == 0 {
		w.Header.Schemes = []string{"claim"}
	}
	basic := w.script
	w.script = func(s *script) {
		basic(s)
		s.hotItem(between(s.rng, 0, 0.8*s.end))
		for range s.rng.IntN(3) {
			s.randomAttack(trace.Attacks())
		}
	}
	return w
}

// LikeInit gives a workload the claims and the trust of `tallyfold init`, and a window that outlasts it.
func (w *Workload) LikeInit() *Workload {
	h := &w.Header
	h.Schemes, h.Trust, h.Window = []string{"claim"}, trace.DefaultTrust, time.Hour.Seconds()
	return w
}

// Basic is what Random builds on: stamps, one jury, and so few peers that all report and are neighbours.
// Its traces never change, since tests name its seeds.
func Basic(seed uint64) *Workload {
	rng := stream(seed, "size")
	s := scenario{name: "random", epochs: 3 + rng.IntN(2), liars: third, script: randomScript}
	if rng.IntN(4) == 0 {
		s.liars *= rng.Float64()
	}
	w := s.mustSize(Options{
		Nodes: 12 + rng.IntN(37), Epoch: time.Duration(10+rng.IntN(6)) * time.Second,
		Seed: seed, Rate: between(rng, 0.1, 0.5),
	})
	w.Header.CustomSizes = map[string]int{"hops": 1 + rng.IntN(3)}
	return w
}

func (s scenario) mustSize(o Options) *Workload {
	w, err := s.sized(o)
	if err != nil {
		panic(err) // The options are ours, and in range.
	}
	return w
}

// sample has only some holders report. The odds of so small a sample are poor, but the checker judges by the tickets.
func (w *Workload) sample(rng *rand.Rand) {
	h := &w.Header
	need := 2 + rng.IntN(3)
	holders := need + 1 + rng.IntN(h.Nodes/2-need) // that a listing takes, on average
	h.Popular, h.Rare = min(1, 1.7*float64(holders)/float64(h.Nodes)), 0.5*float64(holders)/float64(h.Nodes)
	maps.Copy(h.CustomSizes, map[string]int{
		"rate_ppm": (need*roster.Million + holders - 1) / holders, "need": need, "sample": need + rng.IntN(2*need),
	})
}

// randomWide draws a network that is built as the largest are: many peers are not neighbours, paths have
// up to three hops, and there may be two juries. A third of its peers lie, and it has the fewest links that are safe then.
// But two juries are so small that a third would often capture one. With those it has a seventh at most, and still fewer links.
func randomWide(seed uint64, reckless bool) *Workload {
	const committee, mostLiars = 9, 6
	rng := stream(seed, "wide")
	nodes, juries := 4*committee+rng.IntN(2*committee+1), 1+rng.IntN(2)
	s := scenario{name: "random", epochs: 3, liars: third}
	links := roster.SafeLinks(nodes)
	if reckless {
		links = 20
	} else if juries > 1 {
		s.liars, links = min(1.0/7, mostLiars/float64(nodes)), 20
	}
	s.script = func(s *script) {
		s.fragile = true
		randomScript(s)
	}
	w := s.mustSize(Options{
		Nodes: nodes, Epoch: time.Duration(12+rng.IntN(6)) * time.Second, Seed: seed, Rate: between(rng, 0.05, 0.3),
		Sizes: map[string]int{
			"committee_size": committee, "links": links, "hops": 1 + rng.IntN(3), "paths": committee/2 + rng.IntN(committee/2+2),
			"juries": juries, "jury_size": 4 * committee / juries,
		},
	})
	if rng.IntN(3) == 0 {
		w.sample(rng)
	}
	return w
}

func randomScript(s *script) {
	// So little mail has few campaigns of its own. These give each promise a case.
	for range 4 {
		c := campaign{start: between(s.rng, 0, 0.8*s.end), length: between(s.rng, 0, 0.5*s.Epoch)}
		c.to = pick(s.rng, s.honest, s.popular+s.rng.IntN(2))
		s.sendBuried(c)
		s.frameItems(between(s.rng, 0, 0.8*s.end))
	}
	for range s.rng.IntN(5) {
		s.randomAttack(basicAttacks)
	}
	// Faults of one kind take turns, but the two kinds overlap.
	s.randomSpans(func(during span) {
		pairs := [][2]string{{trace.Kill, trace.Restart}, {trace.Kill, trace.Wipe}, {trace.Pause, trace.Resume}}
		pair := pairs[s.rng.IntN(len(pairs))]
		s.outage(during, pair[0], pair[1], s.randomVictims())
	})
	s.randomSpans(func(during span) { s.cutOff(during, s.randomVictims()) })
}

var basicAttacks = []string{
	trace.Frame, trace.Bury, trace.Flood, trace.Eclipse, trace.Silent, trace.Equivocate, trace.Garbage, trace.Drop,
	trace.Twins, trace.Replay, trace.Grind, trace.Lucky, trace.Inflate, trace.Deflate, trace.Slow, trace.Sleeper,
}

func (s *script) randomAttack(attacks []string) {
	line := trace.Line{T: between(s.rng, 0, s.end/2), Attack: attacks[s.rng.IntN(len(attacks))], By: s.Liars}
	if s.rng.IntN(2) == 0 {
		line.By = s.crew(0, 2)
	}
	switch line.Attack {
	case trace.Frame:
		s.frameExpired()
		return
	case trace.Bury:
		s.buried = 1
		return
	case trace.Flood, trace.Grind:
		line.Count, line.Shared = 10+s.rng.IntN(200), s.rng.IntN(2) == 0
	case trace.Repeat, trace.Jam, trace.Phantom, trace.Clog:
		line.Count = 1 + s.rng.IntN(20)
	case trace.Eclipse:
		line.Victims = s.fewHonest()
	}
	s.attack(line)
}

// randomSpans calls do with up to two stretches, one in each half of the run.
func (s *script) randomSpans(do func(span)) {
	for _, half := range []float64{0, 0.5} {
		if s.rng.IntN(5) < 2 {
			from := half + between(s.rng, 0.02, 0.2)
			do(s.part(from, from+between(s.rng, 0.01, 0.28)))
		}
	}
}

// randomVictims usually leaves promise 1 in force, but can take half the network.
func (s *script) randomVictims() []int {
	if s.rng.IntN(3) > 0 {
		return s.fewHonest()
	}
	if s.fragile {
		return pick(s.rng, s.everyone, s.Nodes/2)
	}
	return pick(s.rng, s.everyone, 1+s.rng.IntN(s.Nodes/2))
}
