package workload

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
)

const third = 1.0 / 3

// A scenario is a built-in workload before it is given a size.
type scenario struct {
	name, about string
	epochs      int
	liars       float64
	script      func(*script)
	tune        func(*trace.Header) // Optional.
}

var scenarios = []scenario{
	{"steady", "uneven relays, a fifth of the mail in campaigns; no liars, no faults", 4, 0, func(*script) {}, nil},
	{"hot", "half the network gets one item within a second, in every epoch", 4, third, hot, nil},
	{"flood", "each liar claims 10,000 made-up items an epoch", 4, third, flood, nil},
	{"churn", "5% of the peers restart in the middle of every epoch", 4, third, churn, nil},
	{"frame", "liars claim rare items, with forged, borrowed and expired evidence", 4, third, frame, nil},
	{"partition", "a few peers are cut off; later the network splits in two", 5, third, partition, nil},
	{"eclipse", "liars withhold everything from victims, who then lose all other links", 4, third, eclipse, nil},
	{"hostile", "most attacks and every fault, in one run", 6, third, hostile, nil},
	{"siege", "liars bury half the campaigns, and flood; no faults", 4, third, siege, nil},
	{"cunning", "siege, with attacks on trust, seals, slides, the lead and the pace", 4, third, cunning, nil},
	{"peak", "siege, with churn's restarts and hot's items in the middle of each epoch", 4, third, peak, nil},
	{"junk", "siege, and each liar really receives 33 items a second that only liars hold", 4, third, junk, nil},
	{"junk-hoarded", "junk, kept back and reported at once in the middle of each epoch", 4, third, junkWith(hoarded), nil},
	{"junk-paced", "junk, at an honest relay's 14 items a second", 4, third, junkWith(paced), nil},
	{"junk-victims", "junk, with one of a few honest victims among each item's holders", 4, third, junkWith(withVictims), nil},
	{"junk-aimed", "junk, all of which belongs to one committee", 4, third, junkWith(aimed), nil},
	{"silent", "all liars are silent, and 5% of the honest peers are down", 4, third, silent, nil},
	{"rosters", "siege, while 5% of the peers join; later as many join and as many leave", 7, third, rosters, nil},
	{"sites", "siege; one site of three is cut off in the sixth epoch, and then the roster changes twice", 13, third, sites, nil},
	{"slow", "campaigns as long as the window (default: half the run), through rosters, restarts and wipes", 24, third, slow, halfTheRun},
	{"sampled", "thresholds so high that only a fifth of the holders report (from about 200 nodes)", 5, third, sampled, raiseThresholds},
}

// Names lists the built-in workloads.
func Names() []string {
	var names []string
	for _, s := range scenarios {
		names = append(names, s.name)
	}
	return names
}

// About describes a built-in workload in a line.
func About(name string) string { return scenarios[slices.Index(Names(), name)].about }

func hot(s *script) {
	s.eachEpoch(func(_ int, start float64) { s.hotItem(start + s.Epoch/2) })
}

func flood(s *script) {
	s.flood(0, floodCount)
	s.attack(trace.Line{T: s.end / 2, Attack: trace.Grind, Count: floodCount, By: s.crew(0, 3)})
}

func churn(s *script) {
	s.eachEpoch(func(epoch int, start float64) {
		back := trace.Restart
		if epoch%3 == 2 {
			back = trace.Wipe
		}
		s.outage(span{start + 0.45*s.Epoch, start + 0.55*s.Epoch}, trace.Kill, back, s.churners())
	})
}

// frame aims at many items, since each is another draw for a captured committee.
func frame(s *script) {
	const roundsAnEpoch = 20
	s.eachEpoch(func(_ int, start float64) {
		for round := range roundsAnEpoch {
			s.frameItems(start + s.Epoch*float64(round)/roundsAnEpoch)
		}
	})
	for range roundsAnEpoch {
		s.frameExpired()
	}
}

func partition(s *script) {
	s.cutOff(s.part(0.1, 0.3), s.fewHonest())
	s.cutOff(s.part(0.55, 0.7), pick(s.rng, s.everyone, s.Nodes/2))
}

func eclipse(s *script) {
	victims := s.fewHonest()
	s.attack(trace.Line{T: 0.1 * s.end, Attack: trace.Eclipse, Victims: victims, By: s.Liars})
	s.cutOff(s.part(0.5, 0.7), slices.Concat(victims, s.Liars))
}

func siege(s *script) {
	s.buried = 0.5
	s.flood(0, floodCount)
}

func peak(s *script) {
	siege(s)
	churn(s)
	hot(s)
}

// cunning has the attacks that hostile lacks. Those stay apart, so that older commits can play its traces.
func cunning(s *script) {
	siege(s)
	s.start(0, s.Liars, trace.Snub, trace.Dawdle, trace.Throttle)
	s.start(0.1*s.end, s.Liars, trace.Smuggle) // They have earned trust by then.
	s.start(0.25*s.end, s.Liars, trace.Muffle)
}

func hostile(s *script) {
	siege(s)
	frame(s)
	s.hotItem(0.25 * s.end)
	s.hotItem(0.9 * s.end)

	s.start(0, s.Liars, trace.Drop, trace.Lucky)
	s.start(0, s.crew(0, 2), trace.Inflate)
	s.start(0, s.crew(1, 2), trace.Deflate)
	s.start(0.2*s.end, s.Liars, trace.Equivocate, trace.Replay)
	s.attack(trace.Line{T: 0.3 * s.end, Attack: trace.Eclipse, Victims: s.fewHonest(), By: s.Liars})
	// These take a liar away from its other work, so each has only a small crew.
	const crews = 12
	s.start(0, s.crew(0, crews), trace.Sleeper)
	s.start(0.1*s.end, s.crew(1, crews), trace.Twins)
	s.attack(trace.Line{T: 0.3 * s.end, Attack: trace.Grind, Count: floodCount, By: s.crew(2, crews)})
	s.start(0.4*s.end, s.crew(3, crews), trace.Garbage)
	s.start(0.5*s.end, s.crew(4, crews), trace.Slow)
	s.start(0.6*s.end, s.crew(5, crews), trace.Silent)
	s.start(0, s.crew(6, crews), trace.Repeat)

	s.outage(s.part(0.08, 0.11), trace.Kill, trace.Restart, s.churners())
	s.outage(s.part(0.21, 0.29), trace.Pause, trace.Resume, s.fewHonest())
	s.outage(s.part(0.39, 0.41), trace.Kill, trace.Wipe, s.churners())
	s.cutOff(s.part(0.51, 0.59), s.fewHonest())
	s.cutOff(s.part(0.70, 0.78), pick(s.rng, s.everyone, s.Nodes/2)) // The one stretch beyond 38%.

	s.attack(trace.Line{T: 0.1 * s.end, Attack: trace.Jam, Victims: s.fewHonest(), By: s.Liars})
	s.attack(trace.Line{T: 0.1 * s.end, Attack: trace.Phantom, Victims: s.fewHonest(), By: s.Liars})
	s.start(0.8*s.end, s.Liars, trace.Pad) // Late, since jurors then ignore those liars' true proofs.

	s.start(0, s.crew(0, 2), trace.Stall, trace.Shout, trace.Creep)
	s.start(0, s.crew(1, 2), trace.Hurry, trace.Stuff, trace.Whisper)
	s.start(0, s.Liars, trace.Spoil, trace.Tease, trace.Usurp)
	s.start(0.35*s.end, s.Liars, trace.Vouch) // In time for the peers that are wiped.
	s.start(0, s.crew(7, crews), trace.Preempt)
	s.start(0.2*s.end, s.crew(8, crews), trace.Clog)
}

func silent(s *script) {
	s.start(0, s.Liars, trace.Silent)
	down := int(math.Round(restartShare * float64(len(s.honest))))
	s.due.add(trace.Line{Fault: trace.Kill, Peers: pick(s.rng, s.honest, down)})
}

// raiseThresholds has a fifth of the holders report, or as few as a small network can do
// with. It makes the sample one that a hot item outgrows. It leaves alone what the header has set.
func raiseThresholds(h *trace.Header) {
	const reportsOfPopular = 40 // if all peers were honest
	const fifth = roster.Million / 5
	h.Popular = cmp.Or(h.Popular, min(0.6, math.Ceil(1000*5*reportsOfPopular/float64(h.Nodes))/1000))
	all := roster.DefaultSizes(h.Nodes, h.Popular, h.Rare)
	sizes := all.WithRate(h.Nodes, cmp.Or(h.CustomSizes["rate_ppm"], fifth))
	for sizes.Need < 3 && sizes.RatePPM < roster.Million && h.CustomSizes["rate_ppm"] == 0 {
		sizes = all.WithRate(h.Nodes, sizes.RatePPM+fifth/2)
	}
	reporters := h.Nodes * sizes.RatePPM / roster.Million
	custom := map[string]int{"rate_ppm": sizes.RatePPM, "sample": max(sizes.Need, min(sizes.Sample, reporters*2/5))}
	maps.Copy(custom, h.CustomSizes)
	h.CustomSizes = custom
	// So small a sample cannot tell popular from two fifths of it.
	h.Rare = cmp.Or(h.Rare, math.Floor(1e6*0.4*float64(h.Sizes().Threshold())/float64(h.Nodes))/1e6)
}

func sampled(s *script) {
	s.start(0, s.Liars, trace.Lucky)
	s.eachEpoch(func(epoch int, start float64) {
		if epoch%2 == 1 {
			s.hotItem(start + s.Epoch/2)
		}
		if epoch == 0 {
			return
		}
		for _, size := range []int{s.threshold - 1, s.popular, s.popular * 3 / 2} {
			s.sendBuried(campaign{start: start - s.Epoch/4, length: s.Epoch / 2, to: pick(s.rng, s.honest, size)})
		}
	})
}
