package workload

import (
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

const (
	// FirstSparseSeed is where Random turns to networks in which most peers are not neighbours, so that lanes are needed.
	FirstSparseSeed = 500_000_000
	// FirstSampledSeed is where it turns to sampled networks, which are larger and take longer.
	FirstSampledSeed = 1_000_000_000
	// FirstSignedSeed is where the seeds below FirstSampledSeed come again, with dkim for their evidence.
	FirstSignedSeed = 2_000_000_000
)

// Random returns a small, short workload with attacks and faults drawn from
// the seed, for the simulator's soak. Every fault ends before the trace does.
func Random(seed uint64) *Workload {
	if seed >= FirstSignedSeed && seed < FirstSignedSeed+FirstSampledSeed {
		w := Random(seed - FirstSignedSeed)
		w.Header.Schemes = []string{"dkim"}
		return w
	}
	if seed >= FirstSampledSeed {
		return randomSampled(seed)
	}
	if seed >= FirstSparseSeed {
		return randomSparse(seed)
	}
	rng := stream(seed, "size")
	s := scenario{name: "random", epochs: 3 + rng.IntN(2), liars: third, script: randomScript}
	if rng.IntN(4) == 0 {
		s.liars *= rng.Float64()
	}
	w, err := s.sized(Options{
		Nodes: 12 + rng.IntN(37), Epoch: time.Duration(10+rng.IntN(6)) * time.Second,
		Seed: seed, Rate: between(rng, 0.1, 0.5),
	})
	if err != nil {
		panic(err) // The options are ours, and in range.
	}
	w.Header.Hops = 1 + rng.IntN(3)
	return w
}

// randomSparse draws a network with one hop, as one of 1,000 has, whose peers link to under half of the others.
func randomSparse(seed uint64) *Workload {
	rng := stream(seed, "size")
	s := scenario{name: "random", epochs: 3, liars: third, script: randomScript}
	if rng.IntN(4) == 0 {
		s.liars *= rng.Float64()
	}
	nodes := 64 + rng.IntN(33)
	w, err := s.sized(Options{
		Nodes: nodes, Epoch: time.Duration(15+rng.IntN(6)) * time.Second, Seed: seed, Rate: between(rng, 0.05, 0.2),
	})
	if err != nil {
		panic(err) // The options are ours, and in range.
	}
	w.Header.Links = nodes/3 + rng.IntN(nodes/8)
	return w
}

// randomSampled draws one of the smallest networks that sample, half of them with panels.
func randomSampled(seed uint64) *Workload {
	rng := stream(seed, "size")
	s := scenario{name: "random", epochs: 3, liars: third, script: randomSampledScript}
	if rng.IntN(4) == 0 {
		s.liars *= rng.Float64()
	}
	nodes := 56 + rng.IntN(25)
	const sampledFrom = 50 // peers in the popular share of all
	w, err := s.sized(Options{
		Nodes: nodes, Epoch: time.Duration(20+rng.IntN(6)) * time.Second, Seed: seed, Rate: between(rng, 0.02, 0.1),
		Popular: math.Ceil(1000*between(rng, sampledFrom/float64(nodes), 0.95)) / 1000,
		Hops:    1 + rng.IntN(3), Panels: []int{0, 0, 2, 3}[rng.IntN(4)],
	})
	if err != nil {
		panic(err) // The options are ours, and in range.
	}
	// A smaller sample would be a quarter off by chance alone. With a larger one, no estimate could be.
	w.Header.Sample = nodes * 3 / 4
	return w
}

func randomSampledScript(s *script) {
	randomScript(s)
	s.pickRecipients(between(s.rng, 0, 0.8*s.end))
	s.hotItem(between(s.rng, 0, 0.8*s.end))
	for _, attack := range []string{trace.Lucky, trace.Repeat} {
		if s.rng.IntN(2) == 0 {
			s.start(0, s.Liars, attack)
		}
	}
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
		s.randomAttack()
	}
	// Faults of one kind take turns, but the two kinds overlap.
	s.randomSpans(func(during span) {
		pairs := [][2]string{{trace.Kill, trace.Restart}, {trace.Kill, trace.Wipe}, {trace.Pause, trace.Resume}}
		pair := pairs[s.rng.IntN(len(pairs))]
		s.outage(during, pair[0], pair[1], s.randomVictims())
	})
	s.randomSpans(func(during span) { s.cutOff(during, s.randomVictims()) })
}

func (s *script) randomAttack() {
	attacks := trace.Attacks()
	attacks = attacks[:slices.Index(attacks, trace.Repeat)] // One more would change what every known seed draws.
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
	return pick(s.rng, s.everyone, 1+s.rng.IntN(s.Nodes/2))
}
