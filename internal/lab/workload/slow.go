package workload

import (
	"cmp"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

// halfTheRun is the window of a workload that needs one, if the network can have that.
func halfTheRun(h *trace.Header) {
	h.Window = cmp.Or(h.Window, min(h.Epoch*float64(h.Epochs/2), h.Sizes().LongestWindow(h.Nodes).Seconds()))
}

// slow is for the counting window. Its "day" is a seventh of that, but at least eight epochs.
// Each day has a new roster, a restart and a wipe, so an old report's first keepers soon have all gone.
func slow(s *script) {
	window := max(s.Window, s.Epoch)
	day := max(window/7, 8*s.Epoch)
	s.start(0, s.crew(0, 2), trace.Vouch)
	s.start(0, s.crew(1, 2), trace.Drop)
	founders := s.honest
	for n, start := 0, 0.0; start+day <= s.end; n, start = n+1, start+day {
		var leave []int
		if n%2 == 1 && len(founders) > s.popular {
			leave = pick(s.rng, founders, 1)
		}
		for range 12 {
			s.slowCampaigns(start+between(s.rng, 0, day), window, founders)
		}
		founders = without(founders, leave)
		s.changeRoster(start+0.3*s.Epoch, len(leave), leave)
		few := len(s.fewHonest())
		s.outage(span{start + 0.3*day, start + 0.5*day}, trace.Kill, trace.Restart, pick(s.rng, founders, few))
		s.outage(span{start + 0.7*day, start + 0.75*day}, trace.Kill, trace.Wipe, pick(s.rng, founders, few))
	}
}

// slowCampaigns plans one that is just popular within the window, and two that must not be listed: the one
// reaches too few peers, many times each, and the other's first copies have expired when its last one comes.
func (s *script) slowCampaigns(start, window float64, honest []int) {
	s.sendBuried(campaign{start: start, length: between(s.rng, 0.3, 1) * window, to: pick(s.rng, honest, s.popular+s.rng.IntN(2))})
	few := pick(s.rng, honest, s.threshold-1)
	s.send(campaign{start: start, length: window, to: slices.Concat(few, few, few)})
	if late := start + window + 2*s.Epoch; late < s.end {
		early := slices.Concat(pick(s.rng, s.Liars, 1), few[1:])
		item := s.send(campaign{start: start, to: early})
		s.due.add(trace.Line{T: late, Deliver: item, To: few[:1]})
		s.attack(trace.Line{T: late, Attack: trace.Frame, Item: item, By: s.Liars})
	}
}
